#include "source/local_reference.hpp"

#include "core/clock_accuracy.hpp"
#include "core/leap_second.hpp"
#include "node/configured_limits.hpp"
#include "proof/compose.hpp"

namespace synctree {
namespace {

/// Outlasts one missing pulse at 1 Hz.
constexpr Duration kPulseTimeout = 2500ms;
/// No lease lasts until 2 s after the first missing pulse.
constexpr Duration kMaxLeaseAfterPulse = 2950ms;
/// One period at 1 Hz, and the delay of a pulse's report.
constexpr Duration kPulseDueInterval = 1500ms;
/// The pulses of this time give a first rate, and keep a flapping receiver from moving the root.
constexpr Duration kQualificationDuration = 4s;

}  // namespace

LocalReference::LocalReference(const NodeConfig& config)
    : config_(config), bound_(kSourceKey, config.oscillator) {}

void LocalReference::add_pulse(Instant now, const ReferencePulse& pulse) {
  const Duration age = now.oscillator - pulse.local_time;
  const bool is_healthy = now.monotonic < expiry_;
  if (now.monotonic < pulse_start_ || age < 0s || age >= kPulseTimeout ||
      !is_possible_date(pulse.time) ||
      !is_possible_utc_offset(pulse.time_properties.current_utc_offset, pulse.time) ||
      (is_healthy && pulse.local_time <= filter_.value().get_estimate().anchor)) {
    return;
  }
  const TimeSet set = make_pulse_set(pulse.local_time, pulse.time,
                                     config_.max_reference_error_ns + pulse.conversion_error_ns,
                                     config_.oscillator);
  // Rule 1 of integrity/README.md.
  if (is_healthy && bound_.is_truechimer() && !set.overlaps(bound_.get_set().value()) &&
      now.monotonic >= drop_time_ + kHorizon) {
    drop_time_ = now.monotonic;
    return;
  }
  bound_.add_pulse(now, set, config_.port.identity);
  if (!is_healthy || bound_.get_suspicion_time() == now.monotonic) {
    filter_.emplace(set);
    healthy_start_ = now.monotonic;
  } else {
    filter_.value().add_pulse(set);
  }
  expiry_ = now.monotonic - age + kPulseTimeout;
  time_properties_ = pulse.time_properties;
}

SourceLimits LocalReference::make_limits(const NodeConfig& config) const {
  return make_reference_limits(config);
}

void LocalReference::update_time(Instant now) {
  pulse_start_ = std::min(pulse_start_, now.monotonic + kPulseTimeout);
  bound_.set_answering(now.monotonic < expiry_);
}

bool LocalReference::is_usable(MonotonicTime now) const {
  // Only the time up to the next due pulse counts, so that a stopped receiver does not qualify.
  return get_healthy_duration(now) >= kQualificationDuration &&
         expiry_ > healthy_start_ + kQualificationDuration - kPulseDueInterval + kPulseTimeout;
}

SourceEstimate LocalReference::compute_estimate(OscillatorTime now) const {
  return {.estimate = filter_.value().get_estimate().extrapolate(now),
          .set = bound_.get_set().value().extrapolate(now),
          .deviations = filter_.value().compute_deviations(),
          .radius_ns = bound_.get_set().value().get_radius_ns()};
}

void LocalReference::describe_route(Instant now, const ClockRecord& record,
                                    GrandmasterData& grandmaster, TimeState& state) {
  TimeProperties properties = time_properties_;
  properties.time_traceable = properties.frequency_traceable = true;
  properties.time_source = kTimeSourceGnss;
  // The node can take a parent again, so the reference counts as a step and the loop rule applies.
  grandmaster = {.identity = config_.port.identity,
                 .quality = make_locked_quality(config_.max_reference_error_ns),
                 .priority2 = config_.priority2,
                 .steps_removed = 1,
                 .time_properties = properties};
  if (record.parent != 0 || record.grandmaster != grandmaster.identity) {
    root_start_ = now.monotonic + kActivationDelay;
    // Clients are still told the page's grandmaster, for which an earlier lease proves nothing.
    lease_issuer_ = {};
  }
  state.condition = SourceCondition::kUsable;
  const Duration pulse_age = now.monotonic - (expiry_ - kPulseTimeout);
  const Duration lease = std::min(lease_issuer_.issue_lease(now.monotonic, root_start_),
                                  kMaxLeaseAfterPulse - pulse_age);
  if (lease > 0s) state.status.chain_expiry = now.oscillator + lease;
  // Just after a pause, a loss may be unread, so only a pulse extends the lock.
  state.target.lock_expiry = now.oscillator + std::max(lease, kLeaseDuration - pulse_age);
}

ReferenceStatus LocalReference::get_status(Instant now, const ClockReading& clock) const {
  ReferenceStatus status{.falseticker_reason = bound_.get_falseticker_reason()};
  if (!bound_.is_current()) return status;
  status.condition =
      is_usable(now.monotonic) ? SourceCondition::kUsable : SourceCondition::kCheckingFrequency;
  if (bound_.is_suspect()) status.condition = SourceCondition::kDisputed;
  status.offset_ns = to_nanoseconds(compute_estimate(now.oscillator).estimate.time - clock.time);
  return status;
}

}  // namespace synctree
