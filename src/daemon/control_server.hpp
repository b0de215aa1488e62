// The daemon's side of the control socket. A request is one line.
#pragma once

#include "daemon/control/unix_socket.hpp"
#include "daemon/request_server.hpp"

namespace synctree {

class ControlServer : public RequestServer {
 public:
  /// Replaces a socket at `path` that nobody listens on. Throws if anything else is there.
  ControlServer(EventLoop& loop, const std::string& path, RequestHandler handler)
      // Nobody can connect before listen(), so the umask's mode is never exposed.
      : RequestServer(
            loop, bind_unix_socket(SOCK_STREAM, path, "cannot create the control socket " + path),
            "\n", std::move(handler)),
        path_(path) {}
  ~ControlServer() { unlink(path_.c_str()); }

 private:
  std::string path_;
};

}  // namespace synctree
