// Unix domain sockets and their addresses.
#pragma once

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <filesystem>
#include <string>

#include "core/time.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

class UnixAddress {
 public:
  static constexpr socklen_t kSize = sizeof(sockaddr_un);
  static constexpr std::size_t kMaxPathLength = sizeof(sockaddr_un::sun_path) - 1;

  /// Throws std::system_error if `path` is longer than `kMaxPathLength`.
  explicit UnixAddress(const std::string& path) {
    if (path.size() > kMaxPathLength) {
      throw std::system_error(ENAMETOOLONG, std::generic_category(), path);
    }
    path.copy(address_.sun_path, path.size());
  }

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }

 private:
  sockaddr_un address_{.sun_family = AF_UNIX};
};

[[nodiscard]] inline FileDescriptor create_unix_socket(int type) {
  return FileDescriptor(
      check_system_call(socket(AF_UNIX, type | SOCK_CLOEXEC, 0), "cannot create a Unix socket"));
}

/// Returns a stream socket on which each system call blocks for at most `timeout`.
[[nodiscard]] inline FileDescriptor connect_unix_socket(const std::string& path, Duration timeout,
                                                        std::string_view description) {
  FileDescriptor connection = create_unix_socket(SOCK_STREAM);
  const timeval socket_timeout{timeout / 1s, timeout % 1s / 1us};
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    check_system_call(
        setsockopt(connection.get(), SOL_SOCKET, option, &socket_timeout, sizeof socket_timeout),
        "cannot set the socket timeout");
  }
  check_system_call(connect(connection.get(), UnixAddress(path).get(), UnixAddress::kSize),
                    description);
  return connection;
}

/// Returns a non-blocking socket at `path`, open to the user and group. Replaces the socket file of
/// a process that has exited. Throws std::system_error with `description` on failure.
[[nodiscard]] inline FileDescriptor bind_unix_socket(int type, const std::string& path,
                                                     std::string_view description) {
  constexpr mode_t kSocketMode = 0660;
  const UnixAddress address(path);
  const FileDescriptor probe = create_unix_socket(type | SOCK_NONBLOCK);
  if (connect(probe.get(), address.get(), UnixAddress::kSize) < 0 && errno == ECONNREFUSED &&
      std::filesystem::is_socket(path)) {
    unlink(path.c_str());
  }
  FileDescriptor bound = create_unix_socket(type | SOCK_NONBLOCK);
  check_system_call(bind(bound.get(), address.get(), UnixAddress::kSize), description);
  check_system_call(chmod(path.c_str(), kSocketMode), description);
  return bound;
}

}  // namespace synctree
