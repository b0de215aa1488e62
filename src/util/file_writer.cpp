#include "util/file_writer.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <cerrno>
#include <fstream>

#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

/// `path` is a file or a directory.
void flush_to_disk(const std::filesystem::path& path) {
  check_system_call(fsync(open_file(path, O_RDONLY).get()), "cannot flush " + path.string());
}

}  // namespace

void write_file(const std::filesystem::path& path, std::string_view contents) {
  stream_to_file(path, [&](std::ostream& file) { file << contents; });
}

void replace_file_durably(const std::filesystem::path& path, std::string_view contents) {
  generate_file_durably(path, [&](const std::filesystem::path&) { return std::string(contents); });
}

void generate_file_durably(
    const std::filesystem::path& path,
    const std::function<std::string(const std::filesystem::path&)>& make_contents) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  stream_to_file(temporary_path,
                 [&](std::ostream& file) { file << make_contents(temporary_path); });
  flush_to_disk(temporary_path);
  rename(temporary_path, path);
  flush_to_disk(absolute(path).parent_path());
}

void overwrite_file_durably(const std::filesystem::path& path, std::string_view contents) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_NONBLOCK | O_NOFOLLOW);
  errno = ENOSPC;  // A short write sets none.
  if (pwrite(file.get(), contents.data(), contents.size(), 0) != std::ssize(contents) ||
      ftruncate(file.get(), std::ssize(contents)) != 0 || fsync(file.get()) != 0) {
    throw fmt::system_error(errno, "cannot overwrite {}", path.string());
  }
}

void stream_to_file(const std::filesystem::path& path,
                    const std::function<void(std::ostream&)>& write_contents) {
  std::ofstream file(path, std::ios::binary);
  if (file) write_contents(file);
  file.close();
  if (!file) throw fmt::system_error(errno, "cannot write {}", path.string());
}

}  // namespace synctree
