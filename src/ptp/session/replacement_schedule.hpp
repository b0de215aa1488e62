// Decides when a client sends an extra request to replace a lost exchange.
#pragma once

#include <algorithm>

#include "core/rate_limiter.hpp"

namespace synctree {

/// Only a later reply proves a loss, so a silent parent gets no extra requests.
class ReplacementSchedule {
 public:
  /// Call for each reply. `sequence_step` is its sequenceId minus that of the newest earlier reply;
  /// it is negative for a late reply, which was counted as lost.
  void add_reply(int sequence_step) {
    if (sequence_step > kMaxLostCount + 1) return;  // An outage is not replaced.
    lost_count_ = std::clamp(lost_count_ + std::max(sequence_step, 0) - 1, 0, kMaxLostCount);
  }

  /// Call for each regular request. A replacement follows it after half of `request_period`,
  /// because the server needs the transmit timestamp of one reply before it sends the next.
  void add_request(MonotonicTime now, Duration request_period) {
    if (lost_count_ > 0 &&
        limiter_.try_acquire(now, request_period * kRequestsPerReplacement, kMaxLostCount)) {
      --lost_count_;
      due_time_ = now + request_period / 2;
    }
  }

  /// Returns true, once, if a replacement is due.
  [[nodiscard]] bool take_due_replacement(MonotonicTime now) {
    if (now < due_time_) return false;
    due_time_ = MonotonicTime::max();
    return true;
  }

  [[nodiscard]] MonotonicTime get_due_time() const { return due_time_; }

 private:
  static constexpr int kMaxLostCount = 4;
  /// A server that drops requests because it is overloaded gets at most 1/16 more.
  static constexpr int kRequestsPerReplacement = 16;

  MonotonicTime due_time_ = MonotonicTime::max();
  RateLimiter limiter_;
  int lost_count_ = 0;
};

}  // namespace synctree
