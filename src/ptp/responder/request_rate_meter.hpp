// Estimates the rate at which a standard client sends Delay_Req.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "ptp/wire/message.hpp"

namespace synctree {

class RequestRateMeter {
 public:
  /// `previous_time` is that of the preceding request, or `MonotonicTime::min()`.
  void add_request(MonotonicTime now, MonotonicTime previous_time) {
    has_new_request_ = true;
    if (!std::exchange(has_started_, true)) return;
    duration_s_ +=
        static_cast<float>(to_seconds(now - std::max(previous_time, now - kMaxInterval)));
    if (++interval_count_ < kMaxIntervalCount) return;
    interval_count_ /= 2;
    duration_s_ /= 2;
  }

  /// Returns whether a request was added since the last call.
  [[nodiscard]] bool take_new_request() { return std::exchange(has_new_request_, false); }

  /// Returns the nearest power of two. ptp4l draws its intervals at random, so the base rate, which
  /// admission has reserved, applies until the count deviates significantly from it.
  [[nodiscard]] std::int8_t estimate_log_interval() const {
    const double base_rate_hz = get_base_rate_hz({});
    const double expected_count = base_rate_hz * duration_s_;
    const double count = interval_count_;
    const bool is_significant = std::abs(count - expected_count) >
                                kDeviationLimit * std::sqrt(std::max(count, expected_count));
    const double interval_s = is_significant ? duration_s_ / count : 1 / base_rate_hz;
    return static_cast<std::int8_t>(
        std::lround(std::max<double>(std::log2(interval_s), kMinTimingLogInterval)));
  }

 private:
  /// The period of the slowest implicit grant. It also limits the weight of an outage.
  static constexpr Duration kMaxInterval = 1s;
  static constexpr std::uint16_t kMaxIntervalCount = 1024;
  /// In standard deviations of a Poisson count. That of ptp4l's count is 0.58 of one.
  static constexpr double kDeviationLimit = 3;

  float duration_s_ = 0;
  std::uint16_t interval_count_ = 0;
  bool has_started_ = false;
  bool has_new_request_ = false;
};

}  // namespace synctree
