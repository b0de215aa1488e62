// The transmit times of a periodic message.
#pragma once

#include "core/time.hpp"

namespace synctree {

/// Returns whether `next_time` is due, and if so advances it past `now`. After a stall, the
/// missed messages are skipped and the phase is kept.
inline bool advance_schedule(MonotonicTime& next_time, MonotonicTime now, Duration period) {
  if (next_time > now) return false;
  next_time += period * ((now - next_time) / period + 1);
  return true;
}

}  // namespace synctree
