// Distinguishes a parent that has stopped answering from a link that loses packets.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/time.hpp"

namespace synctree {

class LossMonitor {
 public:
  void add_request() { unanswered_count_ = std::min(unanswered_count_ + 1, kMaxUnansweredCount); }

  /// A server that has cancelled the grant gets no requests, so none would show its silence.
  void add_cancellation() { unanswered_count_ = kMaxUnansweredCount; }

  void add_reply(MonotonicTime now) {
    // For independent losses, the share of replies that follow a loss equals the loss ratio.
    loss_ratio_ += kFilterGain * ((unanswered_count_ > 1 ? 1 : 0) - loss_ratio_);
    if (loss_ratio_ < kFalseSilenceProbability) loss_ratio_ = 0;  // Avoids subnormal arithmetic.
    unanswered_count_ = 0;
    starvation_time_ = now + kStarvationTimeout;
  }

  /// Returns the number of requests sent since the last reply arrived.
  [[nodiscard]] int get_unanswered_count() const { return unanswered_count_; }

  /// Returns whether more requests are unanswered than the link's usual loss explains.
  /// `rate_ratio` is the request rate over the configured one.
  /// The replies to the last `in_flight_count` requests are not due yet.
  [[nodiscard]] bool is_silent(double rate_ratio = 1, double in_flight_count = 0) const {
    const double overdue_count = unanswered_count_ - in_flight_count;
    return overdue_count >= kMinSilentRequestCount * rate_ratio &&
           std::pow(loss_ratio_, overdue_count) < kFalseSilenceProbability;
  }

  /// Returns whether the server may have lost the grant, or hold a slower one than the client does.
  [[nodiscard]] bool is_starved(MonotonicTime now) const {
    return (now >= starvation_time_ && unanswered_count_ >= kMinSilentRequestCount) ||
           loss_ratio_ > kStarvedLossRatio;
  }

 private:
  static constexpr int kMinSilentRequestCount = 4;
  static constexpr int kMaxUnansweredCount = 1 << 16;
  static constexpr double kFalseSilenceProbability = 1e-6;
  static constexpr double kFilterGain = 1.0 / 64;
  static constexpr double kStarvedLossRatio = 0.5;
  static constexpr Duration kStarvationTimeout = 1s;

  double loss_ratio_ = 0;
  MonotonicTime starvation_time_ = MonotonicTime::min();
  int unanswered_count_ = 0;
};

}  // namespace synctree
