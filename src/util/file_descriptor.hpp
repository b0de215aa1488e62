// Ownership of file descriptors, and error checking of system calls.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

namespace synctree {

/// Returns `result`, or throws std::system_error with `errno` and `description` if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view description) {
  if (result >= 0) return result;
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(), std::string(description));
}

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) ::close(descriptor_);
  }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

/// Calls open(2) with O_CLOEXEC. Throws std::system_error, naming `path`, on failure.
inline FileDescriptor open_file(const std::string& path, int flags, mode_t mode = 0666) {
  return FileDescriptor(
      check_system_call(::open(path.c_str(), flags | O_CLOEXEC, mode), "cannot open " + path));
}

/// Returns whether `file` is open and `path` still names it.
[[nodiscard]] inline bool is_same_file(const FileDescriptor& file, const std::string& path) {
  struct stat by_descriptor {};
  struct stat by_path {};
  return file.is_open() && fstat(file.get(), &by_descriptor) == 0 &&
         stat(path.c_str(), &by_path) == 0 && by_descriptor.st_dev == by_path.st_dev &&
         by_descriptor.st_ino == by_path.st_ino;
}

}  // namespace synctree
