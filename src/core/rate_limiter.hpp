// A token bucket in one time value (the generic cell rate algorithm).
#pragma once

#include <algorithm>

#include "core/time.hpp"

namespace synctree {

class RateLimiter {
 public:
  /// Allows one event for each `period`, in bursts of up to `burst_count`.
  [[nodiscard]] bool try_acquire(MonotonicTime now, Duration period, int burst_count) {
    if (refill_time_ > now + period * (burst_count - 1)) return false;
    refill_time_ = std::max(refill_time_, now) + period;
    return true;
  }

 private:
  MonotonicTime refill_time_ = MonotonicTime::min();
};

}  // namespace synctree
