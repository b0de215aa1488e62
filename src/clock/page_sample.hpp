// One oscillator reading with the parts of the clock page that apply to it, and their forecast.
#pragma once

#include <optional>

#include "clock/clock_page.hpp"

namespace synctree {

struct PageSample : ClockSample {
  // NOLINTNEXTLINE(modernize-use-equals-default): with the default, GCC zeroes all of `phc` too.
  PageSample() {}

  std::optional<PhcSample> phc;  ///< Set if the PHC is steered.
  double jump_error_ns = 0;      ///< Limit on a jump of the oscillator that `record` may lack.

  [[gnu::always_inline]] [[nodiscard]] ClockReading cover_jump(ClockReading reading) const {
    record.widen_reading(jump_error_ns, reading);
    return reading;
  }

  [[gnu::always_inline]] [[nodiscard]] ClockReading compute_reading() const {
    return cover_jump(phc ? phc->compute_reading(record) : record.compute_reading(oscillator_time));
  }

  /// Returns the reading of the clock itself, with any adjustments.
  [[nodiscard]] Duration get_device_time() const {
    return phc ? phc->time.time_since_epoch() : oscillator_time.time_since_epoch();
  }

  /// Returns the reading `delay` of device time later, if the page is not updated.
  [[nodiscard]] ClockReading predict_reading(Duration delay) const {
    if (!phc) return cover_jump(record.compute_reading(oscillator_time + delay));
    PhcSample later = *phc;
    later.time += delay;
    later.pending_error_ns += std::abs(later.pending_change_ppb * to_seconds(delay));
    return cover_jump(later.compute_reading(record));
  }

  /// Returns how long the bound stays within `budget_ns` if the page is not updated, rounded down
  /// by at most 0.1% or 1 us. It is `Duration::max()` from one year on.
  [[nodiscard]] Duration compute_time_to_budget(double budget_ns) const {
    const auto is_within_budget = [&](Duration delay) {
      return predict_reading(delay).bound_ns <= budget_ns;
    };
    if (!is_within_budget({})) return {};
    // The bound is convex before the end of the slew, and after it.
    Duration low{};
    Duration high = std::max(
        low, record.activation_time + from_seconds(record.slew_duration_s) - oscillator_time);
    for (; is_within_budget(high); high = 8 * high + 1s) {
      if (high >= std::chrono::years{1}) return Duration::max();
      low = high;
    }
    while (high - low > std::max<Duration>(1us, low / 1024)) {
      const Duration middle = low + (high - low) / 2;
      (is_within_budget(middle) ? low : high) = middle;
    }
    return low >= std::chrono::years{1} ? Duration::max() : low;
  }

  /// `reading` is that of this sample.
  [[nodiscard]] UnlockReason compute_reason(const ClockReading& reading) const {
    // A running daemon publishes about eight records a second.
    constexpr Duration kUpdateTimeout = 1s;
    if (reading.state == ClockState::kLocked) return UnlockReason::kNone;
    if (generation == 0) return UnlockReason::kUnknown;
    if (oscillator_time - record.activation_time > kUpdateTimeout) {
      return UnlockReason::kDaemonStopped;
    }
    if (record.unlock_reason != UnlockReason::kNone) return record.unlock_reason;
    const bool has_expired =
        record.lock_expiry != OscillatorTime::min() && record.lock_expiry <= oscillator_time;
    return has_expired ? UnlockReason::kStaleChain : UnlockReason::kBoundOverBudget;
  }
};

/// A monitor reads the page at least this often, and whenever the file's timestamps change.
inline constexpr Duration kMonitorInterval = 500ms;

/// Returns whether `record` can cause a change that a monitor cannot predict from `previous`.
[[nodiscard]] inline bool needs_notification(const ClockRecord& previous,
                                             const ClockRecord& record) {
  const auto is_locked = [&](const ClockRecord& version, Duration delay) {
    return version.compute_reading(record.activation_time + delay).state == ClockState::kLocked;
  };
  return previous.epoch != record.epoch || previous.has_locked != record.has_locked ||
         previous.grandmaster != record.grandmaster ||
         previous.unlock_reason != record.unlock_reason ||
         is_locked(previous, {}) != is_locked(record, {}) ||
         is_locked(record, kMonitorInterval) != is_locked(record, {});
}

}  // namespace synctree
