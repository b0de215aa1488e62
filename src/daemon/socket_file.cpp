#include "daemon/socket_file.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "daemon/control/unix_socket.hpp"
#include "daemon/event_log.hpp"
#include "daemon/service_manager.hpp"

namespace synctree {

SocketFile::SocketFile(EventLoop& loop, int type, std::string path, std::string_view description,
                       std::function<void()> replace_socket)
    : type_(type),
      path_(std::move(path)),
      failure_message_(fmt::format("cannot create the {} {}", description, path_)),
      replace_socket_(std::move(replace_socket)),
      timer_(loop, [this] { restore_file(); }) {
  constexpr Duration kCheckInterval = 1s;
  timer_.set_period(kCheckInterval);
}

FileDescriptor SocketFile::bind_socket() {
  // A rename leaves no instant without a socket. A longer path could exceed an address's limit.
  std::string bind_path = path_;
  if (is_same_file(file_, path_)) bind_path.back() = path_.back() == '~' ? '#' : '~';
  FileDescriptor socket = bind_unix_socket(type_, bind_path, failure_message_);
  std::filesystem::rename(bind_path, path_);
  file_ = open_file(path_, O_PATH);
  return socket;
}

void SocketFile::restore_file() {
  if (is_same_file(file_, path_)) return;
  try {
    replace_socket_();
    last_error_.clear();
    log_event(LogLevel::kWarning, "socket_restored", {{"path", path_}});
  } catch (const std::system_error& error) {
    if (std::exchange(last_error_, error.what()) != error.what())
      log_event(LogLevel::kWarning, "socket_lost", {{"path", path_}, {"error", last_error_}});
    require_runtime_directory();
  }
}

void SocketFile::remove_file() const {
  if (is_same_file(file_, path_)) unlink(path_.c_str());
}

}  // namespace synctree
