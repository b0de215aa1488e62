// Connects the state file to a running node. A failure does not stop the node.
#pragma once

#include <functional>
#include <future>
#include <string>
#include <vector>

#include "daemon/alarm_set.hpp"
#include "daemon/config/daemon_config.hpp"
#include "linux/node_runtime.hpp"

namespace synctree {

/// Returns the whole state file, or the default state without a usable one.
[[nodiscard]] SavedState load_saved_state(const DaemonConfig& config);
[[nodiscard]] Declarations make_declarations(const DaemonConfig& config);

/// Saves the state as `SaveSchedule` requires. Each save runs on a thread of its own, so that a
/// slow disk does not delay the event loop.
class StateSaver {
 public:
  /// `config` must outlive the saver, and `stored_state` is what the file holds. Throws if another
  /// daemon saves its state to that file.
  StateSaver(EventLoop& loop, NodeRuntime& runtime, const DaemonConfig& config, AlarmSet& alarms,
             SavedState stored_state);
  StateSaver(const StateSaver&) = delete;
  StateSaver& operator=(const StateSaver&) = delete;
  ~StateSaver();

  /// Calls `callback` once the file holds nothing that the node has discarded, or a save has
  /// failed.
  void request_update(std::function<void()> callback);
  /// Does the same without the event loop, and blocks meanwhile.
  void flush_state();

 private:
  void poll_state();
  void start_save_if_due();
  /// Waits for the save, and returns whether it succeeded.
  bool finish_save();
  /// Runs on the save's thread. Returns false if the save must be repeated.
  bool replace_file(const SavedState& state, bool is_file_outdated);
  /// Returns whether the legacy file stays, because it has no room for `state` and holds nothing
  /// that `state` has discarded. It then gets a digest of the declarations.
  bool preserve_legacy_file(const SavedState& state);
  bool save_or_log_failure(const SavedState& state);

  NodeRuntime& runtime_;
  const DaemonConfig& config_;
  AlarmSet& alarms_;
  std::string path_;
  FileDescriptor lock_;
  std::string last_error_;
  std::optional<SavedState> overwritten_state_;  ///< The file, if it was last written in place.
  /// The measurements of a legacy file, until it is replaced.
  std::optional<SavedState> legacy_measurements_;
  SaveSchedule schedule_;
  CombinerEvidence evidence_;        ///< Of the newest checkpoint record.
  std::optional<EditRecord> edits_;  ///< Likewise.
  std::vector<std::function<void()>> callbacks_;
  std::future<bool> save_;  ///< Valid until `finish_save`. Its destructor waits for the thread.
  Timer timer_;
};

}  // namespace synctree
