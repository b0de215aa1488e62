// Ownership of file descriptors, and error checking of system calls.
#pragma once

#include <fcntl.h>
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

}  // namespace synctree
