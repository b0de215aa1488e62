// Keeps a Unix socket at its path for as long as the daemon runs.
#pragma once

#include <functional>
#include <string>

#include "linux/loop/event_loop.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

class SocketFile {
 public:
  /// Calls `replace_socket` within 1 s after the file is deleted or replaced, and again each second
  /// while that throws std::system_error. `replace_socket` must call `bind_socket`.
  SocketFile(EventLoop& loop, int type, std::string path, std::string_view description,
             std::function<void()> replace_socket);
  SocketFile(const SocketFile&) = delete;
  SocketFile& operator=(const SocketFile&) = delete;
  ~SocketFile() { remove_file(); }

  /// Returns a new non-blocking socket at the path. Replaces this object's earlier socket, or one
  /// whose process has exited. Throws std::system_error if anything else is there.
  [[nodiscard]] FileDescriptor bind_socket();

 private:
  void restore_file();
  void remove_file() const;

  int type_;
  std::string path_;
  std::string failure_message_;
  std::function<void()> replace_socket_;
  FileDescriptor file_;  ///< Identifies the inode that `bind_socket` created.
  std::string last_error_;
  Timer timer_;
};

}  // namespace synctree
