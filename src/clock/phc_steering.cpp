#include "clock/phc_steering.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "clock/slew_policy.hpp"

namespace synctree {
namespace {

constexpr double kUpdateIntervalS = to_seconds(PhcSteering::kUpdateInterval);
// Above the error of a driver's step, so that one step is enough. The slew takes up to 3 s.
constexpr double kStepThresholdNs = 200'000;
// A NIC delivers a timestamp from before a step within this many updates.
constexpr int kSettlingUpdateCount = 2;
// At the first lock, the PHC must stay aligned for this long even if the next update is late.
constexpr double kAlignmentHorizonS = 0.25;
// Removes a small deviation without disturbing a radio's carrier.
constexpr double kMaxFineCorrectionPpb = 4;

double compute_raw_fraction_ns(const PhcSample& sample) {
  return std::remainder(sample.segment.compute_correction_ns(sample.time), 1.0);
}

/// Returns the time of `target` minus the PHC. Rounding it would add 16 ppb of frequency noise.
double compute_deviation_ns(const ClockRecord& target, const PhcSample& sample) {
  const Duration elapsed = sample.compute_raw_time() - target.activation_time;
  const Duration whole =
      (target.base_time + elapsed).time_since_epoch() - sample.time.time_since_epoch();
  return to_nanoseconds(whole) + target.compute_correction_ns(to_seconds(elapsed)) +
         compute_raw_fraction_ns(sample);
}

}  // namespace

double PhcSteering::compute_error_burst_ns(const PhcLimits& limits) {
  // Covers the start and the end of one slew at 100 ppm, with a latency 25% above the typical one.
  constexpr double kCoveredSlewPpb = 125'000;
  return std::max(kErrorBurstNs, kCoveredSlewPpb * to_seconds(limits.adjustment_latency));
}

PhcSteering::PhcSteering(PhcDevice& device, AdjustmentWriter log,
                         const OscillatorLimits& oscillator, const ClockRecord& published,
                         const PhcLimits& limits)
    : device_(device),
      log_(log),
      history_(log.get_newest_segment()),
      oscillator_(oscillator),
      lifetime_(limits.lifetime),
      max_adjustment_ppb_(limits.max_adjustment_ppb - PhcDevice::kFrequencyUnitPpb),
      error_burst_ns_(compute_error_burst_ns(limits)),
      error_allowance_ns_(error_burst_ns_) {
  log_.begin_adjustment();
  const PhcTime now = device_.read_time();
  const PhcTime earliest = published.has_locked ? log_.get_newest_segment().start : now;
  log_.commit_adjustment(
      history_.add_segment(build_segment(published, device_.read_adjustment_ppb(), earliest, now)));
}

bool PhcSteering::accept_record(const ClockRecord& published, const ClockRecord& candidate) {
  if (published.has_locked || !candidate.has_locked) return true;
  first_lock_ = candidate;
  const PhcSample sample = read_sample();
  const double rate_error_ppb = sample.segment.adjustment_ppb - candidate.rate_ppb;
  const double max_deviation_ns = std::abs(compute_deviation_ns(candidate, sample)) +
                                  std::abs(rate_error_ppb) * kAlignmentHorizonS;
  return settling_update_count_ == 0 &&
         !needs_fast_slew(max_deviation_ns, candidate.phase_budget_ns);
}

SteeringResult PhcSteering::update(const ClockRecord& published) {
  error_allowance_ns_ = std::min(
      error_burst_ns_, error_allowance_ns_ + error_burst_ns_ * kUpdateIntervalS / kErrorRefillS);
  if (published.has_locked && first_lock_) {
    first_lock_.reset();
    was_coarse_ = false;  // `accept_record` has found the PHC aligned, and a radio may transmit.
  }
  const ClockRecord& target = first_lock_ ? *first_lock_ : published;

  double adjustment_ppb = target.rate_ppb;
  Duration step{};
  if (settling_update_count_ > 0) {
    --settling_update_count_;
  } else if (target.has_locked) {
    const PhcSample sample = read_sample();
    const double deviation_ns = compute_deviation_ns(target, sample);
    if (first_lock_ && std::abs(deviation_ns) > kStepThresholdNs + target.error_ns.get_width()) {
      step = round_to_duration(deviation_ns);
    } else {
      adjustment_ppb = compute_adjustment_ppb(target, sample);
    }
  }
  requested_adjustment_ppb_ = adjustment_ppb;
  if (!published.has_locked) commitments_.clear();
  if (!commitments_.is_empty())
    adjustment_ppb =
        commitments_.restrict_rate_ppb(read_sample().compute_raw_time(), adjustment_ppb);
  SteeringResult result = apply_adjustment(published, adjustment_ppb, step);
  if (std::abs(target.rate_ppb) > max_adjustment_ppb_) {
    result.error = std::make_error_code(std::errc::result_out_of_range);
  }
  return result;
}

void PhcSteering::hold_frequency(const ClockRecord& published) {
  apply_adjustment(published, published.rate_ppb, {});
}

void PhcSteering::commit_output(ClockCommitment& commitment) {
  const PhcSegment segment = log_.get_newest_segment();
  const Duration elapsed = commitment.time - segment.raw_start;
  const double offset_ns = to_nanoseconds((segment.start + elapsed).time_since_epoch() -
                                          commitment.clock_time.time_since_epoch()) +
                           segment.adjustment_ppb * to_seconds(elapsed);
  const double error_ns =
      ClockRecord::kRoundingMarginNs + segment.get_clearable_ppb() * std::abs(to_seconds(elapsed));
  commitment.offset_ns =
      commitment.offset_ns.compute_hull(Interval{}.widen(error_ns).shift(offset_ns));
  const double present_ppb = segment.adjustment_ppb;
  for (const double rate_ppb : {present_ppb, requested_adjustment_ppb_.value_or(present_ppb),
                                lifetime_ == AdjustmentLifetime::kClearable ? 0 : present_ppb})
    commitment.rates_ppb = commitment.rates_ppb.compute_hull({rate_ppb, rate_ppb});
  commitments_.add_commitment(commitment);
}

void PhcSteering::resume_commitments(const ClockRecord& published) {
  if (!published.has_locked) return;
  ClockCommitment commitment = infer_commitment(published);
  const double present_ppb = log_.get_newest_segment().adjustment_ppb;
  commitment.rates_ppb = commitment.rates_ppb.compute_hull({present_ppb, present_ppb});
  commitments_.add_commitment(commitment);
}

PhcSample PhcSteering::read_sample() const {
  return {device_.read_time(), log_.get_newest_segment()};
}

double PhcSteering::compute_adjustment_ppb(const ClockRecord& target, const PhcSample& sample) {
  const double elapsed_s = to_seconds(sample.compute_raw_time() - target.activation_time);
  const auto compute_slew_ahead_ns = [&](double duration_s) {
    return target.compute_slew_ns(elapsed_s + duration_s) - target.compute_slew_ns(elapsed_s);
  };
  const double deviation_ns = compute_deviation_ns(target, sample);
  const double slew_ppb = compute_slew_ahead_ns(kUpdateIntervalS) / kUpdateIntervalS;
  double correction_ppb = deviation_ns / kUpdateIntervalS;
  // A coarse correction gets one more update, to remove what a late timer left of it.
  const bool is_coarse = first_lock_ || (needs_fast_slew(deviation_ns, target.phase_budget_ns) &&
                                         !can_transmit(sample.compute_reading(target)));
  if (!std::exchange(was_coarse_, is_coarse) && !is_coarse) {
    const double tracking_ppb =
        std::min(compute_tracking_slew_ppb(deviation_ns, target.phase_budget_ns),
                 compute_slew_headroom_ppb(target, deviation_ns));
    const double limit_ppb = std::max(kMaxFineCorrectionPpb, tracking_ppb - std::abs(slew_ppb));
    correction_ppb = std::clamp(correction_ppb, -limit_ppb, limit_ppb);
  }

  const double remaining_ns = deviation_ns + compute_slew_ahead_ns(target.slew_duration_s);
  const TimeSet time = target.get_time_set().extrapolate(sample.compute_raw_time());
  return compute_safe_rates_ppb(time.get_rate_ppb(), oscillator_, remaining_ns, target.rate_ppb)
      .clamp(target.rate_ppb + slew_ppb + correction_ppb);
}

SteeringResult PhcSteering::apply_adjustment(const ClockRecord& published, double adjustment_ppb,
                                             Duration step) {
  adjustment_ppb =
      std::copysign(std::min(std::abs(adjustment_ppb), max_adjustment_ppb_), adjustment_ppb);
  adjustment_ppb -= std::remainder(adjustment_ppb, PhcDevice::kFrequencyUnitPpb);
  const PhcSegment previous = log_.get_newest_segment();
  SteeringResult result;
  const auto try_change = [&](auto change) {
    try {
      change();
      return true;
    } catch (const std::system_error& error) {
      result.error = error.code();
      return false;
    }
  };
  const PhcTime earliest = device_.read_time();
  if (step == Duration{}) {
    log_.begin_frequency_change(earliest, adjustment_ppb);
  } else {
    log_.begin_adjustment();
  }
  if (!try_change([&] { device_.set_adjustment(adjustment_ppb); })) {
    adjustment_ppb = previous.adjustment_ppb;
  }
  PhcSegment segment = build_segment(published, adjustment_ppb, earliest, device_.read_time());
  if (step != Duration{} && try_change([&] { device_.step_time(step); })) {
    result.has_stepped = true;
    settling_update_count_ = kSettlingUpdateCount;
    segment.start += step;
    segment.rejects_timestamps = true;
  }
  log_.commit_adjustment(history_.add_segment(segment));
  result.max_jump_ns = segment.get_jump_error_ns(published) - previous.get_jump_error_ns(published);
  return result;
}

PhcSegment PhcSteering::build_segment(const ClockRecord& published, double adjustment_ppb,
                                      PhcTime earliest, PhcTime latest) {
  const PhcSample midpoint{earliest + (latest - earliest) / 2, log_.get_newest_segment()};
  double error_ns = std::abs((adjustment_ppb - midpoint.segment.adjustment_ppb) *
                             to_seconds(latest - midpoint.time));
  const bool may_have_missed_flap = lifetime_ == AdjustmentLifetime::kClearable &&
                                    latest - midpoint.segment.start > kMinLinkFlapDuration;
  const bool has_link_change = std::exchange(is_adjustment_uncertain_, false);
  if (has_link_change) error_ns += uncovered_error_ns_;
  uncovered_error_ns_ = midpoint.segment.compute_clearing_error_ns(latest);
  if (has_link_change || may_have_missed_flap || uncertain_duration_ > 0ns) {
    error_ns += std::exchange(uncovered_error_ns_, 0);
  }
  uncertain_duration_ =
      has_link_change ? kUpdateInterval / 2
                      : std::max(0ns, uncertain_duration_ - abs(latest - midpoint.segment.start));
  const bool is_jump = error_ns > error_allowance_ns_;
  if (!is_jump) error_allowance_ns_ -= error_ns;
  // Until `published` is active, readers use its predecessor, which may lack an earlier jump.
  const PhcSegment& previous = midpoint.segment;
  const double earlier_error_ns = midpoint.compute_raw_time() < published.activation_time
                                      ? previous.jump_error_ns
                                      : previous.get_jump_error_ns(published);
  return {.start = midpoint.time,
          .raw_start = midpoint.compute_raw_time(),
          .raw_fraction_ns = compute_raw_fraction_ns(midpoint),
          .adjustment_ppb = adjustment_ppb,
          .jump_error_ns = earlier_error_ns + (is_jump ? error_ns : 0),
          .last_unaware_activation =
              is_jump ? published.activation_time : previous.last_unaware_activation,
          .rejects_timestamps = is_jump || settling_update_count_ > 0,
          .lifetime = lifetime_};
}

}  // namespace synctree
