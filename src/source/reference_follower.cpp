#include "source/reference_follower.hpp"

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

#include "core/clock_accuracy.hpp"
#include "core/leap_second.hpp"
#include "proof/compose.hpp"

namespace synctree {
namespace {

/// A decision is served until the next tick, so it allows for a loss this early.
constexpr Duration kDecisionLifetime = 100ms;
/// A tick is 31 ms, and up to a quarter late. A longer time between decisions is a pause.
constexpr Duration kMaxDecisionInterval = 45ms;
/// The timer slack and the wake-up of a process that is not paused.
constexpr Duration kMaxTickLatency = 150us;
/// After a pause, the daemon reads the queued reports of its reference within this time.
constexpr Duration kReportDelay = 50ms;
/// The first of them usually takes less.
constexpr Duration kServiceDelay = 2ms;
/// Assumption 1 of docs/error-bound.md. A higher rate leaves no lock within 1,500 ns at 1 Hz.
constexpr double kMaxGrowthBetweenPulsesPpb = 1000;
/// After a longer time without a confirmation, the reference may have been lost and have returned.
constexpr Duration kMaxUnconfirmedDuration = 2s;
/// After two late renewals in a row, this many prompt ones restore the declared limits.
constexpr int kMinPromptRenewalCount = 60;
/// As large as a declared frequency limit can be.
constexpr double kMaxServoErrorPpb = 1e6;

Interval compute_rate_limits_ppb(double max_frequency_error_ppb) {
  return Interval{}.widen(compute_relative_limits({max_frequency_error_ppb}).max_offset_ppb);
}

/// Returns the limit on the frequency error after a loss of the reference.
double compute_growth_ppb(const NodeConfig& config) {
  if (!config.holdover_budget_ns) return config.max_steering_ppb;
  return std::min(config.max_steering_ppb,
                  config.oscillator.max_offset_ppb + config.oscillator.max_wander_ppb);
}

TimeSet widen_set(const TimeSet& set, double error_ns, Interval rate_ppb) {
  const ReferenceTime origin = set.compute_midpoint().time;
  return {set.get_anchor(), origin, set.compute_error_ns(origin).widen(error_ns),
          set.get_rate_ppb().compute_hull(rate_ppb), set.get_limits()};
}

}  // namespace

LeaseChange ReferenceFollower::set_lease(Instant now, const ReferenceLease& lease) {
  advance_time(now);
  if (lease.issue_time < jump_time_) return LeaseChange::kNone;
  const ReferenceTime time{now.oscillator.time_since_epoch() + lease.tai_offset};
  const int utc_offset_s = lease.time_properties.current_utc_offset;
  if (lease.duration > 0s)
    may_have_stepped_ = !is_possible_date(time) || !is_possible_utc_offset(utc_offset_s, time);
  measured_offset_ = lease.measured_offset;
  missed_offset_ = lease.missed_offset;
  offset_time_ = std::min(now.monotonic, lease.measurement_time);
  const bool was_healthy = lease.duration > 0s && record_renewal(now.monotonic);
  expiry_ = now.monotonic + (may_have_stepped_ ? 0s : lease.duration);
  if (expiry_ <= now.monotonic) return LeaseChange::kNone;
  confirmed_expiry_ = now.monotonic + std::min(lease.confirmed_duration, lease.duration);
  offset_sum_ns_ = {};
  unconfirmed_jump_ns_ = 0;
  servo_error_ppb_ = 0;
  pause_start_ = std::max(pause_start_, std::min(lease.measurement_time, now.monotonic));
  unobserved_duration_ = now.monotonic < report_deadline_ ? report_deadline_ - pause_start_ : 0s;

  const ReferenceLease previous = std::exchange(lease_, lease);
  const Duration step = lease.tai_offset - previous.tai_offset;
  if (was_healthy && step == 0s) return LeaseChange::kNone;
  healthy_start_ = now.monotonic;
  // At a leap second, the UTC offset changes and TAI does not step.
  const Duration offset_change = (utc_offset_s - previous.time_properties.current_utc_offset) * 1s;
  if (!last_healthy_time_ || offset_change == 0s ||
      std::chrono::round<std::chrono::seconds>(step) != offset_change)
    return LeaseChange::kRestart;
  ++withdrawal_count_;
  return LeaseChange::kCorrection;
}

TimeState ReferenceFollower::decide_state(Instant now, const NodeConfig& config,
                                          MonotonicTime tick_time, bool has_locked) {
  advance_time(now);
  TimeState state;
  GrandmasterData& grandmaster = state.status.grandmaster;
  grandmaster.identity = config.port.identity;
  grandmaster.priority2 = config.priority2;
  grandmaster.time_properties = lease_.time_properties;
  state.status.served.withdrawal_count = withdrawal_count_;

  if (now.monotonic < expiry_) {
    std::tie(last_healthy_time_, state.status.served.confirmed_radius_ns) =
        compute_healthy_time(now, config, tick_time);
    grandmaster.quality = make_locked_quality(config.max_reference_error_ns);
    describe_health(now, state);
  } else if (config.holdover_budget_ns && last_healthy_time_ && !may_have_stepped_) {
    state.condition = SourceCondition::kGrandmasterHoldover;
  } else {
    state.condition =
        may_have_stepped_ ? SourceCondition::kImpossibleDate : SourceCondition::kReferenceLost;
  }
  cover_measured_offset(now, config);
  if (last_healthy_time_) describe_time(now, config, state);
  if (state.condition != SourceCondition::kGrandmasterHoldover) return state;
  // A holdover only continues a lock: after a reset, the set is that of the oscillator before it.
  // The limit must hold until the last lease ends. The steering rate in the set after a pause lasts
  // only until its reports are read.
  state.status.has_healthy_holdover =
      has_locked && config.healthy_holdover_ns > 0 &&
      extrapolate_holdover(state.status.served.time, now.oscillator + kLeaseDuration, config)
              .get_radius_ns() <= config.healthy_holdover_ns;
  if (state.status.has_healthy_holdover) {
    describe_health(now, state);
  } else {
    healthy_start_ = now.monotonic;
  }
  return state;
}

void ReferenceFollower::describe_health(Instant now, TimeState& state) {
  state.condition = SourceCondition::kUsable;
  state.target.lock_expiry = now.oscillator + kLeaseDuration -
                             (now.monotonic < report_deadline_ ? now.monotonic - pause_start_ : 0s);
  state.status.chain_expiry =
      now.oscillator + lease_issuer_.issue_lease(now.monotonic, healthy_start_);
}

bool ReferenceFollower::was_paused(MonotonicTime now) const {
  return update_time_ && now - update_time_->monotonic > kMaxDecisionInterval;
}

void ReferenceFollower::advance_time(Instant now) {
  const std::optional<Instant> previous = std::exchange(update_time_, now);
  Duration interval{};
  if (previous) {
    interval = now.monotonic - previous->monotonic;
    // A PHC can run through a suspend, in which the timer clock stops.
    const Duration suspended = now.oscillator - previous->oscillator - interval;
    if (now.monotonic < expiry_ && suspended > kMaxUnnoticedPause) {
      expiry_ -= suspended;
      confirmed_expiry_ -= suspended;
    }
  } else if (last_healthy_time_) {
    interval = now.oscillator - last_healthy_time_->get_anchor();
  }
  if (interval <= kMaxDecisionInterval) return;
  const MonotonicTime start = now.monotonic - interval;
  // Under a CPU quota the pauses never end, but two periods suffice to read a report.
  const MonotonicTime previous_start = std::exchange(last_pause_start_, start);
  pause_start_ = start >= report_deadline_ ? start : std::max(pause_start_, previous_start);
  if (interval > kMaxUnnoticedPause) holdover_start_ = now.monotonic + kReportDelay;
  service_time_ = now.monotonic + kServiceDelay;
  report_deadline_ = now.monotonic + kReportDelay;
  unobserved_duration_ += interval + kReportDelay;
}

// Clients restart their links at each change, so regular late renewals get limits that allow for
// steering at any time.
bool ReferenceFollower::record_renewal(MonotonicTime now) {
  const bool is_late = now < expiry_ && now >= confirmed_expiry_ + kMaxUnconfirmedDuration;
  const bool was_late = std::exchange(was_renewal_late_, is_late);
  if (now >= expiry_) return false;
  const bool covers_steering = remaining_prompt_renewal_count_ > 0;
  if (!is_late) return !covers_steering || --remaining_prompt_renewal_count_ > 0;
  if (was_late || covers_steering) remaining_prompt_renewal_count_ = kMinPromptRenewalCount;
  return covers_steering;
}

bool ReferenceFollower::is_confirmed(MonotonicTime now) const {
  return now + kDecisionLifetime <= confirmed_expiry_;
}

std::pair<TimeSet, double> ReferenceFollower::compute_healthy_time(Instant now,
                                                                   const NodeConfig& config,
                                                                   MonotonicTime tick_time) const {
  DisciplinedClock clock{config.oscillator, unconfirmed_jump_ns_ + config.max_reference_error_ns,
                         lease_.tai_offset};
  if (remaining_prompt_renewal_count_ > 0) clock.limits.max_wander_ppb += config.max_steering_ppb;
  const TimeSet set = clock.compute_set(now.oscillator, now.monotonic - healthy_start_);
  const double growth_ppb = compute_growth_ppb(config);
  MonotonicTime drift_start = confirmed_expiry_;
  double max_rate_ppb = 0;
  if (growth_ppb <= kMaxGrowthBetweenPulsesPpb && lease_.measurement_time < confirmed_expiry_) {
    drift_start = std::min(drift_start, lease_.measurement_time);
    max_rate_ppb = growth_ppb;
  } else if (config.holdover_budget_ns && lease_.measurement_time < confirmed_expiry_) {
    // At such a rate, even a pause within `kMaxDecisionInterval` must not hide a reported loss.
    if (now.monotonic - kMaxTickLatency > tick_time)
      drift_start = std::min(drift_start, tick_time - kMaxDecisionInterval);
    max_rate_ppb = growth_ppb;
  }
  const bool has_unread_reports = now.monotonic < report_deadline_;
  if (has_unread_reports) drift_start = std::min(drift_start, pause_start_);
  if (has_unread_reports || !is_confirmed(now.monotonic)) max_rate_ppb = config.max_steering_ppb;
  const double error_ns = compute_rate_limits_ppb(growth_ppb).high *
                          std::max(to_seconds(now.monotonic - drift_start), 0.0);
  const TimeSet time = widen_set(set, error_ns, compute_rate_limits_ppb(max_rate_ppb));
  // With `holdover_budget_ns`, the oscillator's limits also hold for a loss between two pulses.
  const Duration remaining =
      (config.holdover_budget_ns ? confirmed_expiry_ : drift_start) - now.monotonic;
  const TimeSet confirmed = remaining > 0s ? time.extrapolate(now.oscillator + remaining) : set;
  // A radius of 0 would mean that the clock never leaves its limits.
  return {time, std::max(confirmed.get_radius_ns(), std::numeric_limits<double>::min())};
}

TimeSet ReferenceFollower::cover_unread_reports(MonotonicTime now, const TimeSet& set,
                                                const NodeConfig& config) const {
  if (now >= report_deadline_) return set;
  const double excess_ppb = config.max_steering_ppb - compute_growth_ppb(config);
  return widen_set(set, compute_rate_limits_ppb(excess_ppb).high * to_seconds(now - pause_start_),
                   compute_rate_limits_ppb(config.max_steering_ppb));
}

TimeSet ReferenceFollower::compute_holdover_time(Instant now, const NodeConfig& config) const {
  return extrapolate_holdover(last_healthy_time_.value(), now.oscillator, config);
}

TimeSet ReferenceFollower::extrapolate_holdover(const TimeSet& start, OscillatorTime time,
                                                const NodeConfig& config) const {
  const TimeSet set = compute_holdover_set(start, config.oscillator);
  return widen_set(set, 0, set.get_rate_ppb() + compute_rate_limits_ppb(servo_error_ppb_))
      .extrapolate(time);
}

// If the pulse is right, the error is its offset. If not, steering adds that offset to the error.
void ReferenceFollower::cover_measured_offset(Instant now, const NodeConfig& config) {
  const std::optional<Duration> offset = std::exchange(measured_offset_, {});
  const double missed_ns = to_nanoseconds(std::exchange(missed_offset_, {}));
  if ((!offset && missed_ns == 0) || !last_healthy_time_) return;
  const TimeSet set = compute_holdover_time(now, config);
  const double signed_offset_ns = to_nanoseconds(offset.value_or(0s));
  const double offset_ns = std::max(std::abs(signed_offset_ns), missed_ns);
  const bool is_covered = offset_ns + config.max_reference_error_ns / 2 <= set.get_radius_ns();
  // A PI servo whose gains add up to at most 1 keeps this frequency if no further pulse arrives.
  offset_sum_ns_ = offset_sum_ns_.shift(signed_offset_ns).widen(missed_ns);
  const double previous_error_ppb = std::exchange(
      servo_error_ppb_,
      std::min(std::max(offset_ns, offset_sum_ns_.get_magnitude()), kMaxServoErrorPpb));
  const bool is_late = missed_ns > 0 || now.monotonic < report_deadline_ + kMaxUnconfirmedDuration;
  const Duration age = std::max(now.monotonic - offset_time_, is_late ? unobserved_duration_ : 0s);
  const double late_error_ns = std::fdim(servo_error_ppb_, previous_error_ppb) * to_seconds(age);
  last_healthy_time_ = widen_set(set, late_error_ns + (is_covered ? 0 : offset_ns), {});
}

std::pair<OscillatorTime, OscillatorTime> ReferenceFollower::compute_validity(Instant now) const {
  if (!last_healthy_time_) return {OscillatorTime::min(), OscillatorTime::max()};
  // After a pause, a report of a loss or of a wrong pulse may be queued behind the requests.
  if (now.monotonic >= expiry_) {
    // Until then the set is so wide that clients would prefer their own holdover.
    return {now.monotonic < holdover_start_ ? OscillatorTime::max() : OscillatorTime::min(),
            now.oscillator + kMaxUnnoticedPause};
  }
  const MonotonicTime end = std::min(is_confirmed(now.monotonic) ? confirmed_expiry_ : expiry_,
                                     now.monotonic + kMaxUnnoticedPause);
  return {now.oscillator - std::min(now.monotonic - healthy_start_, kLeaseDuration),
          now.oscillator + (end - now.monotonic)};
}

void ReferenceFollower::describe_time(Instant now, const NodeConfig& config,
                                      TimeState& state) const {
  TimeSet& time = state.status.served.time = last_healthy_time_.value();
  if (state.condition == SourceCondition::kGrandmasterHoldover) {
    time = compute_holdover_time(now, config);
    state.status.served.max_steering_ppb = round_steering_ppb(config.max_steering_ppb);
    state.status.grandmaster.quality = {time.get_radius_ns() <= config.holdover_budget_ns
                                            ? kClassGrandmasterHoldover
                                            : kClassGrandmasterOutOfSpecification};
  }
  time = cover_unread_reports(now.monotonic, time, config);
  const TimeEstimate& estimate = state.status.estimate = time.compute_midpoint();
  state.status.label = {estimate.time, 0};
  // A loss of the reference is published late, or never if the daemon has stopped. So even a
  // healthy page allows for it.
  const double max_offset_ppb = now.monotonic < expiry_ ? 0 : config.oscillator.max_offset_ppb;
  // The page has the servo's error as wander, from which `restore_time` recovers it.
  OscillatorLimits limits = compute_relative_limits(config.oscillator);
  limits.max_drift_ppb_per_s = time.get_limits().max_drift_ppb_per_s;
  limits.max_wander_ppb += servo_error_ppb_;
  state.target.time = {
      widen_set(time.change_limits(limits, time.get_anchor()), 0,
                compute_rate_limits_ppb(std::max(max_offset_ppb, config.max_steering_ppb))),
      estimate};
}

void ReferenceFollower::restore_time(const ClockRecord& record, const NodeConfig& config) {
  // Each correction starts an epoch, so the count differs from every one before the last
  // correction.
  withdrawal_count_ = static_cast<std::uint8_t>(record.epoch);
  // The identity may have changed. Only a grandmaster publishes exactly its oscillator's rate.
  if (!record.has_locked || record.parent != 0 || record.rate_ppb != 0) return;
  may_have_stepped_ = record.unlock_reason == to_unlock_reason(SourceCondition::kImpossibleDate);
  last_healthy_time_ = compute_holdover_set(record.get_time_set(), config.oscillator);
  servo_error_ppb_ =
      std::min(std::fdim(record.max_wander_ppb, last_healthy_time_->get_limits().max_wander_ppb),
               kMaxServoErrorPpb);
  offset_sum_ns_ = Interval{}.widen(servo_error_ppb_);
  lease_.time_properties = record.time_properties;
  const TimeEstimate midpoint = last_healthy_time_->compute_midpoint();
  lease_.tai_offset = midpoint.time.time_since_epoch() - midpoint.anchor.time_since_epoch();
}

void ReferenceFollower::handle_oscillator_jump(MonotonicTime now, double max_jump_ns) {
  jump_time_ = now;
  if (last_healthy_time_) last_healthy_time_ = last_healthy_time_->cover_jump(max_jump_ns);
}

}  // namespace synctree
