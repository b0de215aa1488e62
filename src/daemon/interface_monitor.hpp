// Detects that the bound interface was deleted and created again, as a VLAN is by ifup.
#pragma once

#include <string>

#include "linux/event_loop.hpp"

namespace synctree {

/// The sockets stay bound to the old interface index, so the event loop then throws
/// std::runtime_error. The service manager's restart binds them again and continues the clock.
class InterfaceMonitor {
 public:
  InterfaceMonitor(EventLoop& loop, std::string interface_name);

 private:
  void check_index() const;

  std::string interface_name_;
  unsigned interface_index_;
  Timer timer_;
};

}  // namespace synctree
