#include "daemon/interface_monitor.hpp"

#include <fmt/format.h>
#include <net/if.h>

#include <stdexcept>

namespace synctree {

InterfaceMonitor::InterfaceMonitor(EventLoop& loop, std::string interface_name)
    : interface_name_(std::move(interface_name)),
      interface_index_(if_nametoindex(interface_name_.c_str())),
      timer_(loop, [this] { check_index(); }) {
  constexpr Duration kCheckInterval = 5s;  // Leaves most of the 30 s for the restart and the lock.
  timer_.set_period(kCheckInterval);
}

void InterfaceMonitor::check_index() const {
  const unsigned index = if_nametoindex(interface_name_.c_str());
  if (index == 0 || index == interface_index_) return;
  throw std::runtime_error(
      fmt::format("the index of interface {:?} changed from {} to {}, which requires a restart",
                  interface_name_, interface_index_, index));
}

}  // namespace synctree
