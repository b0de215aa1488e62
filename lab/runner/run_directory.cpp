#include "lab/runner/run_directory.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <random>

#include "lab/runner/child_process.hpp"

namespace synctree::lab {
namespace {

[[noreturn]] void remove_at_end_of_file(int descriptor, const std::filesystem::path& path) {
  ::prctl(PR_SET_NAME, "lab-cleanup");
  char byte = 0;
  while (::read(descriptor, &byte, 1) != 0) {
  }
  std::error_code error;
  std::filesystem::remove_all(path, error);
  std::_Exit(error ? EXIT_FAILURE : EXIT_SUCCESS);
}

}  // namespace

// The directory is in memory, because on a disk each write-back of a clock page stalls its writer.
RunDirectory::RunDirectory(const Scenario& scenario)
    : scenario_(scenario),
      path_(fmt::format("/dev/shm/synctree-{}-{:08x}", ::getpid(), std::random_device()())) {
  Pipe pipe = create_pipe(0);
  lifetime_pipe_ = std::move(pipe.write_end);
  cleanup_pid_ = check_system_call(::fork(), "cannot start the cleanup process");
  if (cleanup_pid_ == 0) {
    lifetime_pipe_ = {};
    remove_at_end_of_file(pipe.read_end.get(), path_);
  }
  // In its own process group, the cleanup process survives a signal to the lab's group.
  ::setpgid(cleanup_pid_, cleanup_pid_);
  check_system_call(::mkdir(path_.c_str(), S_IRWXU), "cannot create " + path_.string());
}

RunDirectory::~RunDirectory() {
  lifetime_pipe_ = {};
  TEMP_FAILURE_RETRY(::waitpid(cleanup_pid_, nullptr, 0));
}

}  // namespace synctree::lab
