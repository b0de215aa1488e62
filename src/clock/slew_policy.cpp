#include "clock/slew_policy.hpp"

#include <algorithm>
#include <cmath>

#include "clock/transmit_centering.hpp"
#include "core/transmit_limits.hpp"

namespace synctree {
namespace {

// 100 ppm, less a margin for the difference between oscillator seconds and true seconds.
constexpr double kMaxErrorRatePpb = 99'950;

// A silent fault upstream can make the target's rate interval wrong, so it is widened by a margin.
// The maximum covers the whole declared range of an oscillator within 15 ppm. The margin shrinks
// for long slews, so that it costs `kMarginCostS` for each factor of e in the offset.
constexpr double kMaxRateMarginPpb = 30'000;
constexpr double kMarginCostS = 2;

// The slew limit and the threshold below scale with the budget, as the estimate's noise does.
constexpr double kNominalBudgetNs = 5000;
// A locked clock's offset decays with this time constant, at a rate that leaves 12 ppb of a radio's
// 50 ppb limit for the error of the estimated frequency.
constexpr double kTrackingTimeConstantS = 16;
constexpr double kMaxTrackingSlewPpb = 38;
// An error of the estimated rate adds a time error of the time constant times that error, so small
// offsets decay faster.
constexpr double kFineTimeConstantS = 4;
constexpr double kMaxFineSlewPpb = 10;
constexpr double kUrgentTimeConstantS = 0.5;
constexpr double kFastSlewThresholdNs = 250;
// A wide rate interval can leave no safe slew at all, so a clock within its budget does not wait
// for a longer one. See journal/independent-check.md.
constexpr double kShortSlewDurationS = 1;

// Covers the fine correction of a steered PHC, and the growth of the bound until the next update.
constexpr double kTransmitMarginPpb = 8;

// A slew toward the middle of the rates takes the clock away from its estimate. After it has
// reached the maximum offset, the clock returns most of the way, so that the radio does not flap.
constexpr double kMaxCenteringOffsetNs = 250;
constexpr double kMaxStartOffsetNs = 100;
/// That slew moves the time, and must leave room for the next loss of packets.
constexpr double kMaxRateCenteringBoundNs = kCenteredBoundNs - 60;
/// Covers the growth of the bound until the next update. A wider margin reaches the offset sooner.
constexpr double kCenteringMarginPpb = 1;

/// The estimated rate is rarely off by more than a third of its interval's radius. A slew that only
/// keeps a radio on the air takes what that leaves of the carrier's limit.
double compute_max_centering_ppb(const ClockRecord& record) {
  constexpr double kCarrierLimitPpb = 50;
  return std::min(std::fdim(kCarrierLimitPpb, record.slow_rate_ppb.get_width() / 6),
                  kMaxTrackingSlewPpb);
}

double compute_rate_margin_ppb(double offset_ns) {
  const double slew_duration_s = std::max(std::abs(offset_ns) / kMaxErrorRatePpb, kMarginCostS);
  return std::min(kMaxRateMarginPpb, kMaxErrorRatePpb * kMarginCostS / slew_duration_s);
}

}  // namespace

Interval compute_safe_rates_ppb(Interval slow_rate_ppb, const OscillatorLimits& oscillator,
                                double offset_ns, double present_rate_ppb) {
  const Interval declared_ppb = Interval{}.widen(oscillator.max_offset_ppb);
  const double margin_ppb =
      compute_rate_margin_ppb(offset_ns) + oscillator.max_drift_ppb_per_s * kMaxSlewDurationS;
  Interval true_rate_ppb = declared_ppb.clamp(slow_rate_ppb).widen(margin_ppb);
  // A set that reaches the declared limit may have been cut off by a false one.
  if (declared_ppb.covers(slow_rate_ppb)) true_rate_ppb = declared_ppb.clamp(true_rate_ppb);
  // Either the source or the oscillator has then left its limits.
  if (!declared_ppb.overlaps(slow_rate_ppb)) {
    true_rate_ppb =
        true_rate_ppb.compute_hull(declared_ppb.widen(kMaxRateMarginPpb).clamp(slow_rate_ppb));
  }
  // The present rate is an earlier measurement, which shows the same after the set has lost it.
  const Interval present_ppb{present_rate_ppb, present_rate_ppb};
  if (!declared_ppb.contains(present_rate_ppb))
    true_rate_ppb = true_rate_ppb.compute_hull(present_ppb);
  true_rate_ppb = true_rate_ppb.widen(oscillator.max_wander_ppb);
  // Holding the present rate is no slew: a stopped daemon does that too.
  if (true_rate_ppb.get_width() > 2 * kMaxErrorRatePpb) return present_ppb;
  const double center_ppb = true_rate_ppb.get_midpoint();
  return Interval{center_ppb, center_ppb}
      .widen(kMaxErrorRatePpb - true_rate_ppb.get_width() / 2)
      .compute_hull(present_ppb);
}

bool can_transmit(const ClockReading& reading) {
  return reading.bound_ns <= kMaxTransmitBoundNs &&
         reading.frequency_bound_ppb <= kMaxTransmitFrequencyPpb;
}

// The estimated rate stays within the set, which a transmitting radio has within its limit.
Interval compute_transmit_rates_ppb(const ClockRecord& record, Duration duration) {
  const double scale = std::max(1.0, record.phase_budget_ns / kNominalBudgetNs);
  const Interval estimate_ppb = Interval{}
                                    .widen(scale * kMaxTransmitFrequencyPpb)
                                    .shift(record.rate_ppb)
                                    .clamp(record.slow_rate_ppb);
  return estimate_ppb.widen(scale * kMaxTrackingSlewPpb + kTransmitMarginPpb +
                            record.max_drift_ppb_per_s * to_seconds(duration));
}

double compute_slew_headroom_ppb(const ClockRecord& record, double offset_ns) {
  const Interval error_ppb =
      record.slow_rate_ppb.shift(-record.rate_ppb).widen(record.max_wander_ppb);
  return std::max(0.0, kMaxTransmitFrequencyPpb - kTransmitMarginPpb -
                           (offset_ns > 0 ? -error_ppb.low : error_ppb.high));
}

double compute_centering_slew_ppb(const ClockRecord& record, double offset_ns, double bound_ns,
                                  bool is_transmitting) {
  const Interval error_ppb =
      record.slow_rate_ppb.shift(-record.rate_ppb).widen(record.max_wander_ppb);
  const double excess_ppb =
      error_ppb.get_magnitude() - (kMaxTransmitFrequencyPpb - kCenteringMarginPpb);
  const double max_slew_ppb =
      std::min(std::abs(error_ppb.get_midpoint()), compute_max_centering_ppb(record));
  const double direction = std::copysign(1.0, error_ppb.get_midpoint());
  if (excess_ppb <= -kTransmitMarginPpb || excess_ppb > max_slew_ppb + kCenteringMarginPpb / 2)
    return 0;
  const double lead_ns = -direction * offset_ns;
  const double return_ppb = std::clamp(lead_ns / kCenteringDurationS, 0.0, kMaxTrackingSlewPpb);
  if (excess_ppb <= 0)
    return lead_ns > kMaxStartOffsetNs / 2 ? -direction * std::min(return_ppb, -excess_ppb) : 0;
  if (bound_ns <= kMaxRateCenteringBoundNs &&
      lead_ns <= (is_transmitting ? kMaxCenteringOffsetNs : kMaxStartOffsetNs))
    return direction * std::min(excess_ppb, max_slew_ppb);
  // The radio is muted until the clock has returned, so that takes the highest tracking rate.
  return -direction * return_ppb;
}

double compute_tracking_slew_ppb(double offset_ns, double phase_budget_ns) {
  const double scale = std::max(1.0, phase_budget_ns / kNominalBudgetNs);
  const double fine_slew_ppb = std::min(std::abs(offset_ns) / kFineTimeConstantS, kMaxFineSlewPpb);
  return std::clamp(std::abs(offset_ns) / kTrackingTimeConstantS, fine_slew_ppb,
                    kMaxTrackingSlewPpb * scale);
}

double compute_urgent_slew_ppb(const ClockRecord& record, double excess_ns) {
  return std::min(excess_ns / kUrgentTimeConstantS, compute_max_centering_ppb(record));
}

bool needs_fast_slew(double offset_ns, double phase_budget_ns) {
  return std::abs(offset_ns) > kFastSlewThresholdNs * phase_budget_ns / kNominalBudgetNs;
}

bool is_short_slew(double offset_ns, Interval safe_rates_ppb) {
  return std::abs(offset_ns) <= kShortSlewDurationS * safe_rates_ppb.get_width() / 2;
}

}  // namespace synctree
