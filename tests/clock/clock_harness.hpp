// Drives a PublishedClock on a model oscillator, with an in-memory publisher.
#pragma once

#include "clock/published_clock.hpp"

namespace synctree {

struct ClockHarness : ClockPublisher {
  static constexpr double kBudgetNs = 5000;
  static constexpr Duration kUpdatePeriod = 62500us;
  static constexpr OscillatorLimits kTcxo{5000, 0.7, 1};
  static constexpr OscillatorTime kStartTime{1000s};

  bool publish_record(const ClockRecord& /*record*/) override { return accepts_records; }
  [[nodiscard]] double compute_output_error_ns(double /*rate_ppb*/) const override {
    return output_error_ns;
  }

  [[nodiscard]] ReferenceTime compute_true_time(OscillatorTime time) const {
    const Duration elapsed = time - kStartTime;
    return ReferenceTime{1'800'000'000s} + true_offset + elapsed +
           round_to_duration(true_rate_ppb * to_seconds(elapsed));
  }

  /// Returns a target with a lease, whose estimate is the true time.
  [[nodiscard]] ClockTarget make_target(double bound_ns = 500) const {
    const TimeEstimate truth{now, compute_true_time(now), true_rate_ppb};
    return make_target(truth, {-bound_ns, bound_ns}, {true_rate_ppb - 20, true_rate_ppb + 20},
                       limits);
  }

  [[nodiscard]] ClockTarget make_target(const TimeEstimate& estimate, Interval error_ns,
                                        Interval rate_ppb,
                                        const OscillatorLimits& set_limits) const {
    return {.time = SteeredTime{{now, estimate.time, error_ns, rate_ppb, set_limits}, estimate},
            .lock_expiry = now + 1500ms,
            .parent = 7,
            .parent_expiry = now + 1s,
            .grandmaster = 9,
            .has_shown_lock = clock.has_locked()};
  }

  /// Updates the clock, then advances `now` by one period.
  void apply_target(const ClockTarget& target) {
    clock.update(now, target);
    now += kUpdatePeriod;
  }

  /// Returns the time until the clock reads as locked, or `timeout`.
  Duration run_until_locked(Duration timeout, double bound_ns = 500) {
    const OscillatorTime start_time = now;
    do {
      apply_target(make_target(bound_ns));
    } while (read_clock().state != ClockState::kLocked && now - start_time < timeout);
    return now - start_time;
  }

  void restart_clock() { clock = PublishedClock{kBudgetNs, limits, clock.get_record(), *this}; }

  [[nodiscard]] ClockReading read_clock() const { return clock.get_record().compute_reading(now); }
  [[nodiscard]] double compute_error_ns() const {
    return to_nanoseconds(read_clock().time - compute_true_time(now));
  }

  OscillatorLimits limits = kTcxo;
  OscillatorTime now = kStartTime;
  Duration true_offset{};
  double true_rate_ppb = 3210.5;
  double output_error_ns = 0;
  bool accepts_records = true;
  PublishedClock clock{kBudgetNs, limits, std::nullopt, *this};
};

}  // namespace synctree
