#include "node/reference_follower.hpp"

#include <algorithm>
#include <utility>

#include "bound/compose.hpp"
#include "core/clock_accuracy.hpp"
#include "core/leap_second.hpp"

namespace synctree {

LeaseChange ReferenceFollower::set_lease(Instant now, const ReferenceLease& lease) {
  const ReferenceTime time{now.oscillator.time_since_epoch() + lease.tai_offset};
  const int utc_offset_s = lease.time_properties.current_utc_offset;
  is_date_impossible_ = lease.duration > 0s &&
                        !(is_possible_date(time) && is_possible_utc_offset(utc_offset_s, time));
  if (lease.duration > 0s) may_have_stepped_ = is_date_impossible_;
  const bool was_healthy = now.monotonic < expiry_;
  expiry_ = now.monotonic + (is_date_impossible_ ? 0s : lease.duration);
  if (expiry_ <= now.monotonic) return LeaseChange::kNone;

  const ReferenceLease previous = std::exchange(lease_, lease);
  const Duration step = lease.tai_offset - previous.tai_offset;
  if (was_healthy && step == 0s) return LeaseChange::kNone;
  healthy_start_ = now.monotonic;
  // At a leap second, the UTC offset changes and TAI does not step.
  const Duration offset_change = (utc_offset_s - previous.time_properties.current_utc_offset) * 1s;
  if (!last_healthy_time_ || step == 0s || step != offset_change) return LeaseChange::kRestart;
  ++withdrawal_count_;
  return LeaseChange::kCorrection;
}

TimeState ReferenceFollower::decide_state(Instant now, const NodeConfig& config) {
  TimeState state;
  GrandmasterData& grandmaster = state.status.grandmaster;
  grandmaster.identity = config.port.identity;
  grandmaster.priority2 = config.priority2;
  grandmaster.time_properties = lease_.time_properties;
  state.status.served.withdrawal_count = withdrawal_count_;

  if (now.monotonic < expiry_) {
    const DisciplinedClock clock{config.oscillator, config.max_reference_error_ns,
                                 lease_.tai_offset};
    last_healthy_time_ = clock.compute_set(now.oscillator, now.monotonic - healthy_start_);
    grandmaster.quality = make_locked_quality(config.max_reference_error_ns);
    state.condition = SourceCondition::kUsable;
    state.target.lock_expiry = now.oscillator + kLeaseDuration;
    state.status.chain_expiry =
        now.oscillator + lease_issuer_.issue_lease(now.monotonic, healthy_start_);
  } else if (config.holdover_budget_ns && last_healthy_time_ && !may_have_stepped_) {
    state.condition = SourceCondition::kGrandmasterHoldover;
  } else {
    state.condition =
        is_date_impossible_ ? SourceCondition::kImpossibleDate : SourceCondition::kReferenceLost;
  }
  if (last_healthy_time_) describe_time(now, config, state);
  return state;
}

void ReferenceFollower::describe_time(Instant now, const NodeConfig& config,
                                      TimeState& state) const {
  TimeSet& time = state.status.served.time = last_healthy_time_.value();
  if (state.condition == SourceCondition::kGrandmasterHoldover) {
    time = compute_holdover_set(time, config.oscillator).extrapolate(now.oscillator);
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
  const double max_rate_ppb =
      compute_relative_limits({std::max(max_offset_ppb, config.max_steering_ppb)}).max_offset_ppb;
  state.target.time = {
      {time.get_anchor(), estimate.time, time.compute_error_ns(estimate.time),
       time.get_rate_ppb().compute_hull({-max_rate_ppb, max_rate_ppb}), time.get_limits()},
      estimate};
}

void ReferenceFollower::restore_time(const ClockRecord& record, const NodeConfig& config) {
  if (!config.holdover_budget_ns || record.grandmaster != config.port.identity) return;
  last_healthy_time_ = compute_holdover_set(record.get_time_set(), config.oscillator);
  lease_.time_properties = record.time_properties;
  const TimeEstimate midpoint = last_healthy_time_->compute_midpoint();
  lease_.tai_offset = midpoint.time.time_since_epoch() - midpoint.anchor.time_since_epoch();
}

void ReferenceFollower::handle_oscillator_jump(double max_jump_ns) {
  if (last_healthy_time_) last_healthy_time_ = last_healthy_time_->cover_jump(max_jump_ns);
}

}  // namespace synctree
