// Serves one request and one reply on each connection of a stream socket. No client can block the
// event loop or another client.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "linux/loop/event_loop.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

/// Returns the next chunk of a reply, an empty string at its end, or nothing if the chunk is not
/// ready. The loop runs between calls, so a long reply does not delay packets.
using ReplyGenerator = std::function<std::optional<std::string>()>;

[[nodiscard]] ReplyGenerator make_reply_generator(std::string reply);

class RequestServer {
 public:
  /// Receives the request without its terminator.
  using RequestHandler = std::function<ReplyGenerator(std::string_view request)>;

  /// A longer request closes its connection.
  static constexpr std::size_t kMaxRequestSize = 16384;
  /// One more connection closes the least recently active one, so idle clients lock nobody out.
  static constexpr std::size_t kMaxConnectionCount = 32;

  /// Listens on `bound_socket`, which is non-blocking. A request ends with `terminator`.
  RequestServer(EventLoop& loop, FileDescriptor bound_socket, std::string terminator,
                RequestHandler handler);
  RequestServer(const RequestServer&) = delete;
  RequestServer& operator=(const RequestServer&) = delete;
  ~RequestServer();

  /// Listens on `bound_socket` instead. Accepted connections stay open.
  void replace_listener(FileDescriptor bound_socket);
  /// Calls the generators whose chunks were not ready again.
  void resume_replies();

 private:
  struct Connection {
    FileDescriptor socket;
    std::string buffer;  ///< The request so far, and then the unsent part of a reply chunk.
    ReplyGenerator generate_reply;
  };
  using ConnectionIterator = std::list<Connection>::iterator;

  void watch_listener();
  void accept_connection();
  void retry_accept();
  void watch_connection(ConnectionIterator connection, std::int16_t events);
  void close_connection(ConnectionIterator connection);
  // These return false if the connection is finished.
  bool receive_request(ConnectionIterator connection);
  bool send_reply(Connection& connection);

  EventLoop& loop_;
  FileDescriptor listener_;
  std::string terminator_;
  RequestHandler handler_;
  Timer accept_retry_timer_;
  std::list<Connection> connections_;  ///< Least recently active first.
};

}  // namespace synctree
