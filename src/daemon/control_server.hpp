// The daemon's side of the control socket. No client can block the event loop.
#pragma once

#include <functional>
#include <list>
#include <string>
#include <string_view>

#include "linux/event_loop.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

class ControlServer {
 public:
  /// Returns the next chunk of a reply, or an empty string at its end. The loop runs between
  /// calls, so a long reply does not delay packets.
  using ReplyGenerator = std::function<std::string()>;
  using RequestHandler = std::function<ReplyGenerator(std::string_view request_line)>;

  /// A longer request line closes its connection.
  static constexpr std::size_t kMaxRequestSize = 4096;
  /// One more connection closes the least recently active one, so idle clients lock nobody out.
  static constexpr std::size_t kMaxConnectionCount = 32;

  /// Replaces a socket at `path` that nobody listens on. Throws if anything else is there.
  ControlServer(EventLoop& loop, std::string path, RequestHandler handler);
  ControlServer(const ControlServer&) = delete;
  ControlServer& operator=(const ControlServer&) = delete;
  ~ControlServer();

 private:
  struct Connection {
    FileDescriptor socket;
    std::string buffer;  ///< The request so far, and then the unsent part of a reply chunk.
    ReplyGenerator generate_reply;
  };
  using ConnectionIterator = std::list<Connection>::iterator;

  void accept_connection();
  void watch_connection(ConnectionIterator connection, std::int16_t events);
  void close_connection(ConnectionIterator connection);
  // These return false if the connection is finished.
  bool receive_request(ConnectionIterator connection);
  static bool send_reply(Connection& connection);

  EventLoop& loop_;
  std::string path_;
  RequestHandler handler_;
  FileDescriptor listener_;
  std::list<Connection> connections_;  ///< Least recently active first.
};

}  // namespace synctree
