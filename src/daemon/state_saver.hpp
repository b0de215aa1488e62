// Connects the state file to a running node. A failure is logged and has no other effect.
#pragma once

#include <string>

#include "config/daemon_config.hpp"
#include "linux/node_runtime.hpp"

namespace synctree {

/// Returns 0 without a usable state file.
[[nodiscard]] double load_frequency_hint_ppb(const DaemonConfig& config);

/// Saves the frequency soon after the first lock, and then periodically while locked.
class StateSaver {
 public:
  StateSaver(EventLoop& loop, const NodeRuntime& runtime, std::string path);

 private:
  void save_if_locked();

  const NodeRuntime& runtime_;
  std::string path_;
  Timer timer_;
};

}  // namespace synctree
