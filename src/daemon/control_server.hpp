// The daemon's side of the control socket. A request is one line.
#pragma once

#include <sys/socket.h>

#include "daemon/request_server.hpp"
#include "daemon/socket_file.hpp"

namespace synctree {

class ControlServer {
 public:
  /// Replaces a socket at `path` that nobody listens on. Throws if anything else is there.
  ControlServer(EventLoop& loop, const std::string& path, RequestServer::RequestHandler handler)
      : file_(loop, SOCK_STREAM, path, "control socket",
              [this] { server_.replace_listener(file_.bind_socket()); }),
        server_(loop, file_.bind_socket(), "\n", std::move(handler)) {}

  void resume_replies() { server_.resume_replies(); }

 private:
  SocketFile file_;
  RequestServer server_;
};

}  // namespace synctree
