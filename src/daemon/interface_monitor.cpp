#include "daemon/interface_monitor.hpp"

#include <net/if.h>

namespace synctree {

InterfaceMonitor::InterfaceMonitor(EventLoop& loop, NodeRuntime& runtime,
                                   std::string interface_name)
    : runtime_(runtime),
      interface_name_(std::move(interface_name)),
      interface_index_(if_nametoindex(interface_name_.c_str())),
      timer_(loop, [this] { check_index(); }) {
  constexpr Duration kCheckInterval = 5s;  // Leaves most of the 30 s for the restart and the lock.
  timer_.set_period(kCheckInterval);
}

void InterfaceMonitor::check_index() {
  const unsigned index = if_nametoindex(interface_name_.c_str());
  if (index == 0 || index == interface_index_) return;
  interface_index_ = index;
  runtime_.replace_interface(interface_name_, index);
}

}  // namespace synctree
