// Connects the state file to a running node. A failure is logged and has no other effect.
#pragma once

#include <future>
#include <string>

#include "daemon/config/daemon_config.hpp"
#include "linux/node_runtime.hpp"

namespace synctree {

/// Returns the default state without a usable state file.
[[nodiscard]] SavedState load_saved_state(const DaemonConfig& config);

/// Saves the state soon after the first lock, and then periodically while locked. Each save runs on
/// a thread of its own, so that a slow disk does not delay the event loop.
class StateSaver {
 public:
  /// Throws if another daemon saves its state to the file at `path`.
  StateSaver(EventLoop& loop, NodeRuntime& runtime, const std::string& path);

 private:
  void save_if_locked();
  void save_or_log_failure(const SavedState& state);

  NodeRuntime& runtime_;
  std::string path_;
  FileDescriptor lock_;
  SaveSchedule schedule_;
  std::future<void> last_save_;  ///< Its destructor waits for a save in progress.
  Timer timer_;
};

}  // namespace synctree
