#include "node/reference_follower.hpp"

#include <algorithm>
#include <utility>

#include "core/clock_accuracy.hpp"
#include "core/disciplined_clock.hpp"

namespace synctree {
namespace {

/// ITU-T G.8275.2 offsetScaledLogVariance of a clock locked to a primary reference.
constexpr std::uint16_t kLockedVariance = 0x4E5D;
/// A loss of the reference is published late, or never if the daemon has stopped. So a healthy page
/// allows a frequency step, up to one that fills the phase budget in this time.
constexpr Duration kUnreportedLossHorizon = 2500ms;
/// A receiver that loses or regains its reference may steer the oscillator beyond its data sheet.
constexpr double kMaxSteeringPpb = 2000;

}  // namespace

bool ReferenceFollower::set_lease(MonotonicTime now, const ReferenceLease& lease) {
  const bool was_healthy = now < expiry_;
  expiry_ = now + lease.duration;
  if (lease.duration <= Duration{}) return false;
  const bool is_continuous = was_healthy && lease.tai_offset == lease_.tai_offset;
  if (!is_continuous) healthy_start_ = now;
  lease_ = lease;
  return !is_continuous;
}

// A shorter period of health could lie wholly within a client's pause, so it proves no chain.
Duration ReferenceFollower::issue_chain_lease(MonotonicTime now) {
  if (now > std::exchange(tick_time_, now) + kMaxUnnoticedPause) resume_time_ = now;
  if (now >= std::max(healthy_start_, resume_time_) + kMaxUnnoticedPause) {
    chain_expiry_ = now + kLeaseDuration;
  }
  return std::max(chain_expiry_, now) - now;
}

TimeState ReferenceFollower::decide_state(Instant now, const NodeConfig& config) {
  TimeState state;
  GrandmasterData& grandmaster = state.status.grandmaster;
  grandmaster.identity = config.port.identity;
  grandmaster.priority2 = config.priority2;
  grandmaster.time_properties = lease_.time_properties;

  if (now.monotonic < expiry_) {
    const DisciplinedClock clock{config.oscillator, config.max_reference_error_ns,
                                 lease_.tai_offset};
    last_healthy_time_ = clock.compute_map(now.oscillator, now.monotonic - healthy_start_);
    grandmaster.quality = {kClassLockedGrandmaster,
                           encode_clock_accuracy(config.max_reference_error_ns), kLockedVariance};
    state.condition = SourceCondition::kUsable;
    state.target.lock_expiry = now.oscillator + kLeaseDuration;
    state.status.chain_expiry = now.oscillator + issue_chain_lease(now.monotonic);
  } else {
    state.condition = SourceCondition::kReferenceLost;
  }
  if (last_healthy_time_) {
    state.status.time = *last_healthy_time_;
    state.status.label = {last_healthy_time_->estimate, 0};
    double max_rate_ppb = std::max(config.oscillator.max_offset_ppb, kMaxSteeringPpb);
    if (now.monotonic < expiry_) {
      max_rate_ppb =
          std::min(max_rate_ppb, config.phase_budget_ns / to_seconds(kUnreportedLossHorizon));
    }
    Interval& rate_ppb = state.target.time.emplace(*last_healthy_time_).slow_rate_ppb;
    rate_ppb = rate_ppb.compute_hull({-max_rate_ppb, max_rate_ppb});
  }
  return state;
}

}  // namespace synctree
