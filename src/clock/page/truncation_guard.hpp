// Keeps the truncation of a clock page's file from killing the processes that map it. A SIGBUS
// handler replaces the mapping with zeros, and passes every other SIGBUS to the previous handler.
#pragma once

#include "clock/clock_page.hpp"

namespace synctree {

/// Guards the first 1024 mappings of a process. The first call installs the handler. Thread-safe.
void guard_mapping(ClockPage* page);
void unguard_mapping(ClockPage* page);

/// Unblocks SIGBUS in its thread, because the kernel kills a process that faults with it blocked.
/// Async-signal-safe.
class BusErrorScope {
 public:
  BusErrorScope();
  BusErrorScope(const BusErrorScope&) = delete;
  BusErrorScope& operator=(const BusErrorScope&) = delete;
  ~BusErrorScope();

 private:
  bool was_blocked_;
};

}  // namespace synctree
