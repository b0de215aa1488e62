#include "daemon/request_server.hpp"

#include <sys/socket.h>

#include <array>

namespace synctree {

ReplyGenerator make_reply_generator(std::string reply) {
  return [reply = std::move(reply)]() mutable { return std::exchange(reply, {}); };
}

RequestServer::RequestServer(EventLoop& loop, FileDescriptor bound_socket, std::string terminator,
                             RequestHandler handler)
    : loop_(loop),
      terminator_(std::move(terminator)),
      handler_(std::move(handler)),
      accept_retry_timer_(loop, [this] { retry_accept(); }) {
  replace_listener(std::move(bound_socket));
}

RequestServer::~RequestServer() {
  while (!connections_.empty()) close_connection(connections_.begin());
  loop_.unwatch_descriptor(listener_.get());
}

void RequestServer::replace_listener(FileDescriptor bound_socket) {
  check_system_call(listen(bound_socket.get(), SOMAXCONN), "listen");
  if (listener_.is_open()) loop_.unwatch_descriptor(listener_.get());
  listener_ = std::move(bound_socket);
  watch_listener();
}

void RequestServer::resume_replies() {
  for (auto connection = connections_.begin(); connection != connections_.end(); ++connection) {
    if (connection->generate_reply) watch_connection(connection, POLLOUT);
  }
}

void RequestServer::watch_listener() {
  loop_.watch_descriptor(listener_.get(), [this] { accept_connection(); });
}

void RequestServer::accept_connection() {
  constexpr Duration kRetryInterval = 100ms;
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.is_open()) {
    if (connections_.size() == kMaxConnectionCount) close_connection(connections_.begin());
    watch_connection(connections_.insert(connections_.end(), {std::move(socket)}), POLLIN);
  } else if (errno != EAGAIN && errno != ECONNABORTED) {
    // Without descriptors or memory, the connection stays queued and the listener readable.
    loop_.unwatch_descriptor(listener_.get());
    accept_retry_timer_.set_deadline(read_monotonic_time() + kRetryInterval);
  }
}

void RequestServer::retry_accept() {
  if (!connections_.empty()) close_connection(connections_.begin());
  watch_listener();
}

void RequestServer::watch_connection(ConnectionIterator connection, std::int16_t events) {
  const auto handle_event = [this, connection] {
    connections_.splice(connections_.end(), connections_, connection);
    const bool is_open =
        connection->generate_reply ? send_reply(*connection) : receive_request(connection);
    if (!is_open) close_connection(connection);
  };
  loop_.watch_descriptor(connection->socket.get(), handle_event, events);
}

void RequestServer::close_connection(ConnectionIterator connection) {
  loop_.unwatch_descriptor(connection->socket.get());
  connections_.erase(connection);
}

bool RequestServer::receive_request(ConnectionIterator connection) {
  std::string& request = connection->buffer;
  std::array<char, kMaxRequestSize> chunk{};
  const ssize_t size =
      recv(connection->socket.get(), chunk.data(), chunk.size() - request.size(), 0);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  request.append(chunk.data(), size);
  const std::size_t request_size = request.find(terminator_);
  if (request_size == std::string::npos) return request.size() < kMaxRequestSize;

  // A client that timed out has reported a failure, so its command must not take effect later.
  pollfd peer_state{connection->socket.get(), 0, 0};
  if (poll(&peer_state, 1, 0) > 0) return false;

  connection->generate_reply = handler_(std::string_view(request).substr(0, request_size));
  request.clear();
  watch_connection(connection, POLLOUT);
  return true;
}

bool RequestServer::send_reply(Connection& connection) {
  std::string& unsent = connection.buffer;
  if (unsent.empty()) {
    std::optional<std::string> chunk = connection.generate_reply();
    if (!chunk) {
      loop_.unwatch_descriptor(connection.socket.get());
      return true;
    }
    unsent = *std::move(chunk);
  }
  if (unsent.empty()) return false;
  const ssize_t size = send(connection.socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN;
  unsent.erase(0, size);
  return true;
}

}  // namespace synctree
