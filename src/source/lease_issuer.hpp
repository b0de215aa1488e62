// The leases that the root of a tree gives to its clients.
#pragma once

#include <algorithm>
#include <utility>

#include "ptp/wire/source_status.hpp"

namespace synctree {

class LeaseIssuer {
 public:
  /// Returns the remaining duration of the newest lease. Call it at each tick while healthy.
  /// A shorter period of health could lie wholly within a client's pause, so it proves no chain.
  [[nodiscard]] Duration issue_lease(MonotonicTime now, MonotonicTime healthy_start) {
    if (now > std::exchange(tick_time_, now) + kMaxUnnoticedPause) resume_time_ = now;
    if (now >= std::max(healthy_start, resume_time_) + kMaxUnnoticedPause)
      expiry_ = now + kLeaseDuration;
    return std::max(expiry_, now) - now;
  }

 private:
  MonotonicTime tick_time_ = MonotonicTime::min();
  MonotonicTime resume_time_;  ///< The end of the last noticed pause.
  MonotonicTime expiry_ = MonotonicTime::min();
};

}  // namespace synctree
