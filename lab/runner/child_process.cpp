#include "lab/runner/child_process.hpp"

#include <fmt/format.h>
#include <linux/capability.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>

namespace synctree::lab {
namespace {

struct SpawnRequest {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  int input_descriptor;
  int log_descriptor;
  pid_t parent_pid;
  int error_number = 0;  ///< Set by the child.
};

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

/// With no_new_privs, execve(2) cannot restore the capability, even for root.
bool drop_clock_capability() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (::syscall(SYS_capget, &header, sets.data()) < 0) return false;
  __user_cap_data_struct& set = sets[CAP_TO_INDEX(CAP_SYS_TIME)];
  for (__u32* mask : {&set.effective, &set.permitted, &set.inheritable}) {
    *mask &= ~CAP_TO_MASK(CAP_SYS_TIME);
  }
  return ::syscall(SYS_capset, &header, sets.data()) == 0 &&
         ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0;
}

/// Runs in the child, which shares the parent's memory until execve(2).
[[gnu::no_sanitize_address]] int execute_request(void* argument) {
  SpawnRequest& request = *static_cast<SpawnRequest*>(argument);
  // A reload can be due before the daemon watches the signal, which would end it.
  sigset_t blocked_signals;
  ::sigemptyset(&blocked_signals);
  ::sigaddset(&blocked_signals, SIGHUP);
  // The parent may have died before the prctl call.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == request.parent_pid &&
      ::setpgid(0, 0) == 0 && drop_clock_capability() &&
      ::dup2(request.input_descriptor, STDIN_FILENO) >= 0 &&
      ::dup2(request.log_descriptor, STDOUT_FILENO) >= 0 &&
      ::dup2(request.log_descriptor, STDERR_FILENO) >= 0 &&
      ::sigprocmask(SIG_SETMASK, &blocked_signals, nullptr) == 0) {
    ::execve(request.arguments[0], request.arguments.data(), request.environment.data());
  }
  request.error_number = errno;
  return EXIT_FAILURE;
}

// posix_spawn cannot set the parent-death signal, and fork would copy a mapping for every clock
// page while it blocks the sampler threads.
pid_t spawn_process(const Command& command, int input_descriptor, int log_descriptor) {
  SpawnRequest request{make_pointer_array(command.arguments),
                       make_pointer_array(command.environment), input_descriptor, log_descriptor,
                       ::getpid()};
  alignas(std::max_align_t) std::array<std::byte, 65'536> stack;
  const std::string description = "cannot start " + command.arguments[0];
  const pid_t pid = check_system_call(
      ::clone(execute_request, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, &request),
      description);
  if (request.error_number == 0) return pid;
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  throw std::system_error(request.error_number, std::generic_category(), description);
}

}  // namespace

Pipe create_pipe(int flags) {
  std::array<int, 2> descriptors{};
  check_system_call(::pipe2(descriptors.data(), flags), "cannot create a pipe");
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

ChildProcess::ChildProcess(const Command& command, int input_descriptor, int log_descriptor)
    : pid_(spawn_process(command, input_descriptor, log_descriptor)) {}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

void ChildProcess::send_signal(int signal_number) const { ::kill(pid_, signal_number); }

void ChildProcess::wait_for_exit(Duration timeout) const {
  const FileDescriptor process(
      static_cast<int>(check_system_call(::syscall(SYS_pidfd_open, pid_, 0), "pidfd_open")));
  pollfd exit{process.get(), POLLIN};
  ::poll(&exit, 1, static_cast<int>(timeout / 1ms));
}

std::string ChildProcess::describe_exit() const {
  // WNOWAIT keeps the zombie, so that `pid_` cannot be reused before the destructor.
  siginfo_t status{};
  ::waitid(P_PID, pid_, &status, WEXITED | WNOHANG | WNOWAIT);
  if (status.si_pid == 0) return {};
  if (status.si_code == CLD_EXITED) return fmt::format("exited with status {}", status.si_status);
  return fmt::format("was ended by signal {} ({})", status.si_status,
                     ::strsignal(status.si_status));
}

}  // namespace synctree::lab
