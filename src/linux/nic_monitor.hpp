// Watches a NIC for a change of its PHC, and for timestamps that have stopped.
#pragma once

#include <functional>

#include "linux/event_loop.hpp"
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
  /// Returns why the interfaces cannot timestamp, or an empty string.
  std::string check_interfaces();
  void check_counters();

  std::vector<std::string> interface_names_;
  PhcAttachment attachment_;
  Callbacks callbacks_;
  RuntimeCounters counters_;
  bool has_warned_ = false;
  Timer bond_timer_;
  Timer counter_timer_;
};

}  // namespace synctree
