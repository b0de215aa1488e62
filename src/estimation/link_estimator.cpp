#include "estimation/link_estimator.hpp"

#include <cmath>

namespace synctree {
namespace {

/// Up to this phase, about 3 hours, a double resolves 0.002 ns.
constexpr double kMaxPhaseNs = 1e13;

}  // namespace

void LinkEstimator::add_downstream_sample(RemoteTime transmit_time, OscillatorTime receive_time) {
  add_sample(estimation::kDownstream, receive_time, transmit_time);
}

void LinkEstimator::add_upstream_sample(OscillatorTime transmit_time, RemoteTime receive_time) {
  add_sample(estimation::kUpstream, transmit_time, receive_time);
}

std::optional<LinkMap> LinkEstimator::compute_map(OscillatorTime time) const {
  if (!origin_) return {};
  const Duration elapsed = time - origin_->local;
  const auto phase = tracker_.compute_phase(to_seconds(elapsed));
  if (!phase) return {};
  const Duration estimate = round_to_duration(phase->phase_ns);
  const OscillatorLimits& limits = tracker_.get_limits();
  return LinkMap{
      .anchor = time,
      .estimate = origin_->remote + elapsed + estimate,
      .rate_ppb = phase->rate_ppb,
      .error_ns = phase->box.phase_ns.shift(-to_nanoseconds(estimate)).compute_hull({0, 0}),
      .slow_rate_ppb = phase->box.rate_ppb,
      .max_drift_ppb_per_s = limits.max_drift_ppb_per_s,
      .max_wander_ppb = limits.max_wander_ppb};
}

void LinkEstimator::reset_phase() {
  origin_.reset();
  tracker_.reset_phase();
}

void LinkEstimator::add_sample(estimation::Direction direction, OscillatorTime local,
                               RemoteTime remote) {
  if (!origin_) origin_ = {local, remote};
  const Duration elapsed = local - origin_->local;
  const double offset_ns = to_nanoseconds(remote - origin_->remote - elapsed);
  const std::uint32_t fault_count = get_oscillator_fault_count();
  tracker_.add_sample(direction, {to_seconds(elapsed), get_sign(direction) * offset_ns});
  if (get_oscillator_fault_count() != fault_count && std::abs(offset_ns) > kMaxPhaseNs) {
    reset_phase();
  }
}

}  // namespace synctree
