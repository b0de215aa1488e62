// Selects a server's packet path at the start, and then drops the capabilities that this needs.
#pragma once

#include <memory>

#include "daemon/config/daemon_config.hpp"
#include "linux/loop/event_loop.hpp"

namespace synctree {

class FastPath;

class FastPathManager {
 public:
  /// Construct it before any thread starts, because each thread has its own capabilities. Logs one
  /// line if the kernel refuses the fast path, or throws if `config` requires it.
  FastPathManager(EventLoop& loop, const DaemonConfig& config);
  ~FastPathManager();

  /// Call once the ports are bound. Replaces or removes the filter of a process that was killed.
  void take_over_filter();
  /// Null if the daemon uses only UDP.
  [[nodiscard]] FastPath* get_fast_path() const { return fast_path_.get(); }

 private:
  RuntimeConfig config_;
  bool supports_filter_ = false;
  std::unique_ptr<FastPath> fast_path_;
  Timer timer_;
};

}  // namespace synctree
