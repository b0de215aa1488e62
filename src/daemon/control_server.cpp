#include "daemon/control_server.hpp"

#include <sys/socket.h>

#include <array>

#include "daemon/control/unix_socket.hpp"

namespace synctree {
namespace {

FileDescriptor create_listener(const std::string& path) {
  const std::string description = "cannot create the control socket " + path;
  FileDescriptor listener = bind_unix_socket(SOCK_STREAM, path, description);
  // Nobody can connect before listen(), so the umask's mode is never exposed.
  check_system_call(listen(listener.get(), SOMAXCONN), description);
  return listener;
}

}  // namespace

ControlServer::ControlServer(EventLoop& loop, std::string path, RequestHandler handler)
    : loop_(loop),
      path_(std::move(path)),
      handler_(std::move(handler)),
      listener_(create_listener(path_)) {
  loop_.watch_descriptor(listener_.get(), [this] { accept_connection(); });
}

ControlServer::~ControlServer() {
  while (!connections_.empty()) close_connection(connections_.begin());
  loop_.unwatch_descriptor(listener_.get());
  unlink(path_.c_str());
}

void ControlServer::accept_connection() {
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) return;
  if (connections_.size() == kMaxConnectionCount) close_connection(connections_.begin());
  watch_connection(connections_.insert(connections_.end(), {std::move(socket)}), POLLIN);
}

void ControlServer::watch_connection(ConnectionIterator connection, std::int16_t events) {
  const auto handle_event = [this, connection] {
    connections_.splice(connections_.end(), connections_, connection);
    const bool is_open =
        connection->generate_reply ? send_reply(*connection) : receive_request(connection);
    if (!is_open) close_connection(connection);
  };
  loop_.watch_descriptor(connection->socket.get(), handle_event, events);
}

void ControlServer::close_connection(ConnectionIterator connection) {
  loop_.unwatch_descriptor(connection->socket.get());
  connections_.erase(connection);
}

bool ControlServer::receive_request(ConnectionIterator connection) {
  std::string& request = connection->buffer;
  std::array<char, kMaxRequestSize> chunk{};
  const ssize_t size =
      recv(connection->socket.get(), chunk.data(), chunk.size() - request.size(), 0);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  request.append(chunk.data(), size);
  const std::size_t line_length = request.find('\n');
  if (line_length == std::string::npos) return request.size() < kMaxRequestSize;

  // A client that timed out has reported a failure, so its command must not take effect later.
  pollfd peer_state{connection->socket.get(), 0, 0};
  if (poll(&peer_state, 1, 0) > 0) return false;

  connection->generate_reply = handler_(std::string_view(request).substr(0, line_length));
  request.clear();
  watch_connection(connection, POLLOUT);
  return true;
}

bool ControlServer::send_reply(Connection& connection) {
  std::string& unsent = connection.buffer;
  if (unsent.empty()) unsent = connection.generate_reply();
  if (unsent.empty()) return false;
  const ssize_t size = send(connection.socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN;
  unsent.erase(0, size);
  return true;
}

}  // namespace synctree
