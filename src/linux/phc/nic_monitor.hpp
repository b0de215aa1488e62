// Watches a NIC for a change of its PHC, and for timestamps that have stopped.
#pragma once

#include <functional>

#include "linux/loop/event_loop.hpp"
#include "linux/network_interface.hpp"
#include "linux/runtime_config.hpp"

namespace synctree {

class NicMonitor {
 public:
  struct Callbacks {
    std::function<RuntimeCounters()> get_counters;
    /// Moves the node to the interfaces' present PHC, and returns that.
    std::function<PhcAttachment()> change_phc;
    WarningCallback report_warning;
  };

  NicMonitor(EventLoop& loop, std::vector<std::string> interface_names, PhcAttachment attachment,
             Callbacks callbacks);

 private:
  /// The event messages of one direction.
  struct MessageCounts {
    std::uint64_t stamped_count = 0;
    std::uint64_t total_count = 0;

    /// Adds those of one interval, and returns the sum. A sum that is mostly without timestamps,
    /// but too small to judge, carries over to the next interval.
    MessageCounts add_interval(MessageCounts increase);
    [[nodiscard]] bool is_mostly_missing() const;
  };

  /// Returns why the interfaces cannot timestamp, or an empty string.
  std::string check_interfaces(bool repeats_request = false);
  void check_counters();

  std::vector<std::string> interface_names_;
  PhcAttachment attachment_;
  Callbacks callbacks_;
  RuntimeCounters counters_;
  MessageCounts sent_;
  MessageCounts received_;
  bool has_warned_ = false;
  MonotonicTime next_request_time_;
  Timer bond_timer_;
  Timer counter_timer_;
};

}  // namespace synctree
