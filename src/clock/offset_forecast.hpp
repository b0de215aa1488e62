// The expected offset of the oscillator from the host clock. It is part of the clock page, and
// shows jumps that are too small, or too old, for `ResetDetector`. It never narrows a bound.
#pragma once

#include <optional>

#include "clock/reset_detector.hpp"

namespace synctree {

struct OscillatorCheck {
  bool is_reset = false;
  double max_jump_ns = 0;  ///< If positive, the bound must grow by this much.
  /// The measurement was so slow that it could hide a jump, and should be repeated.
  bool is_inconclusive = false;
  /// `max_jump_ns` arose under a stopped daemon, and the drift of the two clocks can explain it.
  bool may_be_drift = false;
};

/// The locked clock that a reset ended, until the next lock.
struct LostClock {
  Duration host_time{};  ///< No read of that clock succeeded later. Zero if there is none.
  double bound_ns = 0;
};

/// The deviations from the forecast that always count as a jump, and beyond all drift as a reset.
struct JumpThresholds {
  std::uint16_t jump_us = 5;
  std::uint16_t reset_us = 5;

  [[nodiscard]] bool is_for_grandmaster() const {
    return reset_us * 1us > ResetDetector::kThreshold;
  }
};

/// A driver's reset moves a PHC that runs on TAI by seconds, and a free one only by its drift.
/// The rate of a steered PHC can change unseen, so a smaller deviation need not be a step. The PHC
/// of a grandmaster follows its reference, so its resets are left to `ResetDetector`.
[[nodiscard]] constexpr JumpThresholds select_jump_thresholds(Role role, bool is_phc_steered) {
  constexpr std::uint16_t kCoarseUs = ResetDetector::kThreshold / 1us;
  if (role == Role::kGrandmaster) return {.reset_us = 2 * kCoarseUs};
  return is_phc_steered ? JumpThresholds{.reset_us = kCoarseUs} : JumpThresholds{};
}

struct OffsetForecast {
  /// How two uncompensated crystals of one host can diverge from their measured rate.
  static constexpr OscillatorLimits kRateLimits{.max_drift_ppb_per_s = 40, .max_wander_ppb = 1000};
  static constexpr double kMaxCheckIntervalS = 1;  ///< Of a running daemon.
  static constexpr double kMaxUsualCheckIntervalS = 0.25;

  Duration host_time{};  ///< Of the measurement of `offset`. Zero if there is no forecast.
  Duration offset{};
  float offset_error_ns = 0;
  float rate_ppb = 0;
  float rate_error_ppb = 0;
  JumpThresholds thresholds;

  [[nodiscard]] Duration predict_offset(Duration time) const {
    return offset + round_to_duration(rate_ppb * to_seconds(time - host_time));
  }

  [[nodiscard]] double compute_deviation_ns(const HostOffset& measured) const {
    return to_nanoseconds(abs(measured.get_midpoint() - predict_offset(measured.host_time)));
  }

  /// Covers the skew of the host clock between processors.
  [[nodiscard]] double get_noise_ns() const { return thresholds.jump_us * 1e3 / 10; }

  void set_offset(const HostOffset& measured) {
    host_time = measured.host_time;
    offset = measured.get_midpoint();
    offset_error_ns = static_cast<float>(measured.get_radius_ns());
  }

  /// Returns whether the daemon has missed its checks between this forecast and `measured`.
  [[nodiscard]] bool is_outdated(const HostOffset& measured) const {
    return to_seconds(abs(measured.host_time - host_time)) > kMaxUsualCheckIntervalS;
  }

  /// Returns whether `measured` took much longer than the measurements behind this forecast. The
  /// limit is lower if no later check of a running daemon reveals what `measured` hides.
  [[nodiscard]] bool is_slow(const HostOffset& measured) const {
    const double margin_ns = is_outdated(measured) ? get_noise_ns() : thresholds.jump_us * 1e3;
    return host_time != Duration{} &&
           measured.get_radius_ns() > 2 * offset_error_ns + margin_ns / 2;
  }

  /// Returns the largest deviation at `time` that an exact measurement would not call a reset.
  [[nodiscard]] double compute_max_deviation_ns(Duration time, const ClockRecord& record,
                                                double clearable_ppb) const {
    const double age_s = std::abs(to_seconds(time - host_time));
    double margin_ns = thresholds.reset_us * 1e3;
    // Before the first lock, the PHC can be stepped, and slewed at any rate.
    if (record.has_locked && !thresholds.is_for_grandmaster()) {
      const double jump_ns = thresholds.jump_us * 1e3;
      margin_ns = (age_s <= kMaxCheckIntervalS ? get_noise_ns() : jump_ns) +
                  std::min(margin_ns - jump_ns, ResetDetector::kMaxDivergenceRatio * 1e9 * age_s);
    }
    return compute_error_ns(age_s) + compute_growth_ns(record.get_limits(), age_s) +
           compute_drift_ns(age_s, record, clearable_ppb) + margin_ns;
  }

  /// `record` is in force. A deviation that no drift explains is a reset. Any other may be a jump
  /// at every age, so it joins the bound, and the daemon measures no rate across it.
  /// `clearable_ppb` is the adjustment that a driver may have cleared, which is drift too.
  [[nodiscard]] OscillatorCheck check_offset(const HostOffset& measured, const ClockRecord& record,
                                             double clearable_ppb = 0) const {
    if (host_time == Duration{}) return {};
    const double age_s = std::abs(to_seconds(measured.host_time - host_time));
    const double deviation_ns = compute_deviation_ns(measured);
    const double error_ns = measured.get_radius_ns() + compute_error_ns(age_s);
    // Under a stopped daemon, the drift that is possible would hide a jump of any size.
    const bool was_stopped = is_outdated(measured);
    const double drift_ns = compute_drift_ns(age_s, record, clearable_ppb);
    const double tolerance_ns = get_noise_ns() + (was_stopped ? 0 : drift_ns);
    if (deviation_ns - error_ns <= std::min(thresholds.jump_us * 1e3, tolerance_ns)) {
      if (!is_slow(measured)) return {};
      return {.max_jump_ns = deviation_ns + error_ns,
              .is_inconclusive = !was_stopped,
              .may_be_drift = was_stopped};
    }
    if (deviation_ns - measured.get_radius_ns() >
        compute_max_deviation_ns(measured.host_time, record, clearable_ppb)) {
      return {.is_reset = true};
    }
    // The oscillator's drift, and its wander within the measured rate, can hide a part of the jump.
    return {.max_jump_ns = deviation_ns + error_ns + rate_error_ppb * age_s +
                           2 * compute_growth_ns(record.get_limits(), age_s),
            .may_be_drift = was_stopped && deviation_ns - error_ns <= get_noise_ns() + drift_ns};
  }

  [[nodiscard]] double compute_error_ns(double age_s) const {
    return offset_error_ns + rate_error_ppb * std::min(age_s, kMaxCheckIntervalS);
  }

  /// Returns how far both clocks can drift apart from the forecast.
  [[nodiscard]] double compute_drift_ns(double age_s, const ClockRecord& record,
                                        double clearable_ppb) const {
    return compute_growth_ns(kRateLimits, age_s) + compute_growth_ns(record.get_limits(), age_s) +
           (clearable_ppb + rate_error_ppb + record.slow_rate_ppb.get_width()) * age_s;
  }

  [[nodiscard]] std::uint64_t compute_checksum() const {
    return compute_field_checksum(host_time, offset, offset_error_ns, rate_ppb, rate_error_ppb,
                                  thresholds);
  }
};

/// A reader's check of `sample`. `forecast` was loaded before its record.
[[nodiscard]] inline OscillatorCheck check_reading(const ResetDetector& detector,
                                                   const OffsetForecast& forecast,
                                                   const HostOffset& offset,
                                                   const ClockSample& sample,
                                                   double clearable_ppb = 0) {
  if (!detector.accepts_reading(offset, sample)) return {.is_reset = true};
  return sample.record.has_locked ? forecast.check_offset(offset, sample.record, clearable_ppb)
                                  : OscillatorCheck{};
}

/// One writer, and any number of readers that do not wait for it.
class ForecastBuffer {
 public:
  void store_forecast(const OffsetForecast& forecast) {
    const std::uint64_t index = ~selector_.load(std::memory_order_relaxed) % 2;
    std::atomic_thread_fence(std::memory_order_release);
    slots_[index] = forecast;
    selector_.store(2 * forecast.compute_checksum() + index, std::memory_order_release);
  }

  /// Empty if the buffer is damaged.
  [[nodiscard]] std::optional<OffsetForecast> load_forecast() const {
    while (true) {
      const std::uint64_t selector = selector_.load(std::memory_order_acquire);
      const OffsetForecast forecast = slots_[selector % 2];
      if (selector == 2 * forecast.compute_checksum() + selector % 2) return forecast;
      std::atomic_thread_fence(std::memory_order_acquire);
      if (selector == selector_.load(std::memory_order_relaxed)) return std::nullopt;
    }
  }

 private:
  std::array<OffsetForecast, 2> slots_{};
  std::atomic<std::uint64_t> selector_{0};  ///< Twice the current slot's checksum, plus its index.
};

}  // namespace synctree
