#include "node/reference_follower.hpp"

#include <algorithm>
#include <utility>

#include "bound/compose.hpp"
#include "core/clock_accuracy.hpp"
#include "core/leap_second.hpp"

namespace synctree {
namespace {

/// A decision is served until the next tick, so it allows for a loss this early.
constexpr Duration kDecisionLifetime = 100ms;
/// After a longer time without a confirmation, the reference may have been lost and have returned.
constexpr Duration kMaxUnconfirmedDuration = 2s;
/// After two late renewals in a row, this many prompt ones restore the declared limits.
constexpr int kMinPromptRenewalCount = 60;
/// As large as a declared frequency limit can be.
constexpr double kMaxServoErrorPpb = 1e6;

Interval compute_rate_limits_ppb(double max_frequency_error_ppb) {
  return Interval{}.widen(compute_relative_limits({max_frequency_error_ppb}).max_offset_ppb);
}

TimeSet widen_set(const TimeSet& set, double error_ns, Interval rate_ppb) {
  const ReferenceTime origin = set.compute_midpoint().time;
  return {set.get_anchor(), origin, set.compute_error_ns(origin).widen(error_ns),
          set.get_rate_ppb().compute_hull(rate_ppb), set.get_limits()};
}

}  // namespace

LeaseChange ReferenceFollower::set_lease(Instant now, const ReferenceLease& lease) {
  subtract_suspended_time(now);
  if (lease.issue_time < jump_time_) return LeaseChange::kNone;
  const ReferenceTime time{now.oscillator.time_since_epoch() + lease.tai_offset};
  const int utc_offset_s = lease.time_properties.current_utc_offset;
  if (lease.duration > 0s)
    may_have_stepped_ = !is_possible_date(time) || !is_possible_utc_offset(utc_offset_s, time);
  measured_offset_ = lease.measured_offset;
  const bool was_healthy = lease.duration > 0s && record_renewal(now.monotonic);
  expiry_ = now.monotonic + (may_have_stepped_ ? 0s : lease.duration);
  if (expiry_ <= now.monotonic) return LeaseChange::kNone;
  confirmed_expiry_ = now.monotonic + std::min(lease.confirmed_duration, lease.duration);
  offset_sum_ns_ = {};
  servo_error_ppb_ = 0;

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

TimeState ReferenceFollower::decide_state(Instant now, const NodeConfig& config) {
  subtract_suspended_time(now);
  TimeState state;
  GrandmasterData& grandmaster = state.status.grandmaster;
  grandmaster.identity = config.port.identity;
  grandmaster.priority2 = config.priority2;
  grandmaster.time_properties = lease_.time_properties;
  state.status.served.withdrawal_count = withdrawal_count_;

  if (now.monotonic < expiry_) {
    last_healthy_time_ = compute_healthy_time(now, config);
    grandmaster.quality = make_locked_quality(config.max_reference_error_ns);
    state.condition = SourceCondition::kUsable;
    state.target.lock_expiry = now.oscillator + kLeaseDuration;
    state.status.chain_expiry =
        now.oscillator + lease_issuer_.issue_lease(now.monotonic, healthy_start_);
  } else if (config.holdover_budget_ns && last_healthy_time_ && !may_have_stepped_) {
    state.condition = SourceCondition::kGrandmasterHoldover;
  } else {
    state.condition =
        may_have_stepped_ ? SourceCondition::kImpossibleDate : SourceCondition::kReferenceLost;
  }
  cover_measured_offset(now, config);
  if (last_healthy_time_) describe_time(now, config, state);
  return state;
}

// A PHC can run through a suspend, in which the timer clock stops.
void ReferenceFollower::subtract_suspended_time(Instant now) {
  const Instant previous = std::exchange(update_time_, now);
  if (now.monotonic >= expiry_) return;
  const Duration suspended =
      (now.oscillator - previous.oscillator) - (now.monotonic - previous.monotonic);
  if (suspended <= kMaxUnnoticedPause) return;
  expiry_ -= suspended;
  confirmed_expiry_ -= suspended;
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

TimeSet ReferenceFollower::compute_healthy_time(Instant now, const NodeConfig& config) const {
  DisciplinedClock clock{config.oscillator, config.max_reference_error_ns, lease_.tai_offset};
  if (remaining_prompt_renewal_count_ > 0) clock.limits.max_wander_ppb += config.max_steering_ppb;
  const TimeSet set = clock.compute_set(now.oscillator, now.monotonic - healthy_start_);
  if (is_confirmed(now.monotonic)) return set;
  const double max_holdover_ppb = config.holdover_budget_ns ? config.oscillator.max_offset_ppb +
                                                                  config.oscillator.max_wander_ppb
                                                            : HUGE_VAL;
  const double growth_ppb =
      compute_rate_limits_ppb(std::min(config.max_steering_ppb, max_holdover_ppb)).high;
  const double unconfirmed_s = std::max(to_seconds(now.monotonic - confirmed_expiry_), 0.0);
  return widen_set(set, growth_ppb * unconfirmed_s,
                   compute_rate_limits_ppb(config.max_steering_ppb));
}

TimeSet ReferenceFollower::compute_holdover_time(Instant now, const NodeConfig& config) const {
  const TimeSet set = compute_holdover_set(last_healthy_time_.value(), config.oscillator);
  return widen_set(set, 0, set.get_rate_ppb() + compute_rate_limits_ppb(servo_error_ppb_))
      .extrapolate(now.oscillator);
}

// If the pulse is right, the error is its offset. If not, steering adds that offset to the error.
void ReferenceFollower::cover_measured_offset(Instant now, const NodeConfig& config) {
  const std::optional<Duration> offset = std::exchange(measured_offset_, {});
  if (!offset || !last_healthy_time_) return;
  const TimeSet set = compute_holdover_time(now, config);
  const double offset_ns = std::abs(to_nanoseconds(*offset));
  const bool is_covered = offset_ns + config.max_reference_error_ns / 2 <= set.get_radius_ns();
  last_healthy_time_ = widen_set(set, is_covered ? 0 : offset_ns, {});
  // A PI servo whose gains add up to at most 1 keeps this frequency if no further pulse arrives.
  offset_sum_ns_ = offset_sum_ns_.shift(to_nanoseconds(*offset));
  servo_error_ppb_ =
      std::min(std::max(offset_ns, offset_sum_ns_.get_magnitude()), kMaxServoErrorPpb);
}

std::pair<OscillatorTime, OscillatorTime> ReferenceFollower::compute_validity(Instant now) const {
  if (now.monotonic >= expiry_) return {OscillatorTime::min(), OscillatorTime::max()};
  // After a pause, a report of the loss may be queued behind the requests.
  const MonotonicTime end = is_confirmed(now.monotonic)
                                ? confirmed_expiry_
                                : std::min(expiry_, now.monotonic + kMaxUnnoticedPause);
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
