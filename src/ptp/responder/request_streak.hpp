// Measures for how long grant requests of one kind have kept arriving.
#pragma once

#include "core/time.hpp"

namespace synctree {

class RequestStreak {
 public:
  /// A radio without a parent retries at least once per second. This allows for one lost request.
  static constexpr Duration kTimeout = 2s;

  void add_request(MonotonicTime now) {
    if (has_expired(now)) first_time_ = now;
    last_time_ = now;
  }

  /// Returns the time from the first to the last request of the current streak, or zero.
  [[nodiscard]] Duration get_duration(MonotonicTime now) const {
    return has_expired(now) ? Duration{} : last_time_ - first_time_;
  }
  [[nodiscard]] bool has_expired(MonotonicTime now) const { return now >= last_time_ + kTimeout; }

 private:
  MonotonicTime first_time_ = MonotonicTime::min();
  MonotonicTime last_time_ = MonotonicTime::min();
};

}  // namespace synctree
