// Detects that an interface was deleted and created again, as a VLAN is by ifup.
#pragma once

#include <string>

#include "linux/node_runtime.hpp"

namespace synctree {

/// Calls `NodeRuntime::replace_interface`, whose exceptions end the event loop.
class InterfaceMonitor {
 public:
  InterfaceMonitor(EventLoop& loop, NodeRuntime& runtime, std::string interface_name);

 private:
  void check_index();

  NodeRuntime& runtime_;
  std::string interface_name_;
  unsigned interface_index_;
  Timer timer_;
};

}  // namespace synctree
