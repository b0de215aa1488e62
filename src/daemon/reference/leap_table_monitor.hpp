// Keeps the node's leap table equal to the file, and warns before a node that needs it outlives it.
#pragma once

#include <future>

#include "daemon/alarm_set.hpp"
#include "daemon/config/daemon_config.hpp"
#include "linux/node_runtime.hpp"

namespace synctree {

class LeapTableMonitor {
 public:
  /// Changes `config.node.leap_table`, first during this call, which precedes the construction of
  /// `runtime`.
  LeapTableMonitor(EventLoop& loop, NodeRuntime& runtime, DaemonConfig& config, AlarmSet& alarms);

  /// Reads the file on another thread. Otherwise that happens every minute.
  void request_update();
  /// States whether the node's reference supplies no present UTC offset.
  void set_needed_by_reference(bool is_needed);

 private:
  void poll_file();
  /// Moves `pending_table_` to the configuration. Returns whether that has changed.
  bool take_table();
  void update_alarm();

  NodeRuntime& runtime_;
  DaemonConfig& config_;
  AlarmSet& alarms_;
  bool is_needed_by_reference_ = false;
  bool needs_another_read_ = false;
  std::string error_;  ///< Of the last read.
  std::future<LeapTable> pending_table_;
  Timer timer_;
};

}  // namespace synctree
