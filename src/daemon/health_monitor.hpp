// Periodic checks of a running node, which raise and clear alarms.
#pragma once

#include "daemon/alarm_set.hpp"
#include "linux/node_runtime.hpp"

namespace synctree {

class HealthMonitor {
 public:
  HealthMonitor(EventLoop& loop, NodeRuntime& runtime, AlarmSet& alarms);

  void run_checks();

 private:
  void check_page();
  void check_preemptions(const ServerCounters& counters);
  void check_identities(const NodeStatus& status);

  NodeRuntime& runtime_;
  AlarmSet& alarms_;
  MonotonicTime next_client_check_time_;
  std::optional<std::string> duplicate_client_message_;
  std::uint64_t preemption_count_ = 0;
  MonotonicTime preemption_alarm_end_;
  Timer timer_;
};

}  // namespace synctree
