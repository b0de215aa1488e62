// Reads the configuration on a thread of its own, so that a stalled disk does not stop the node.
#pragma once

#include <deque>
#include <future>

#include "daemon/config/daemon_config.hpp"
#include "linux/loop/event_loop.hpp"

namespace synctree {

class ConfigReloader {
 public:
  /// The future is ready, and holds an exception if the file is invalid or the read timed out.
  using Callback = std::function<void(std::future<DaemonConfig>)>;

  ConfigReloader(EventLoop& loop, std::string path);

  /// Calls `callback` on the loop's thread within 4 s, in the order of the requests.
  void request_config(Callback callback);

 private:
  struct Request {
    std::future<DaemonConfig> config;
    MonotonicTime deadline;
    Callback callback;
  };

  void complete_requests();

  std::string path_;
  std::deque<Request> requests_;
  Timer timer_;
};

}  // namespace synctree
