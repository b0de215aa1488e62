#include "path/route_tracker.hpp"

namespace synctree {

void RouteTracker::add_sample(const Sample& sample) {
  pending_[sample.direction].push_back(sample);
}

RouteTracker::VerifiedSamples RouteTracker::add_proof(Direction direction, Proof proof,
                                                      const Criteria& criteria) {
  const auto is_renewed = [&, proven_ns = proof.min_delay_ns](double min_delay_ns) {
    return proven_ns >= min_delay_ns - criteria.tolerance_ns;
  };
  std::optional<Proof>& limit = limits_[direction];
  if (limit && (proof.time < limit->time || !is_renewed(limit->min_delay_ns))) return {};

  if (criteria.calibrated_delay_ns && is_renewed(*criteria.calibrated_delay_ns))
    proof.min_delay_ns = std::max(proof.min_delay_ns, *criteria.calibrated_delay_ns);
  VerifiedSamples verified;
  if (limit) {
    verified.min_delay_ns = limit->min_delay_ns;
    proof.min_delay_ns = std::max(proof.min_delay_ns, limit->min_delay_ns);
  }
  Samples& pending = pending_[direction];
  for (; !pending.empty() && pending.front().local_time <= proof.time; pending.pop_front()) {
    if (limit && pending.front().local_time >= limit->time)
      verified.samples.push_back(pending.front());
  }
  limit = proof;
  return verified;
}

void RouteTracker::expire_limits(OscillatorTime now, const OscillatorLimits& rate_limits,
                                 double tolerance_ns) {
  for (std::optional<Proof>& limit : limits_) {
    if (!limit) continue;
    const Duration age = std::chrono::abs(now - limit->time);
    // The unknown rate adds about as much again.
    if (age > kHorizon || 2 * compute_growth_ns(rate_limits, to_seconds(age)) > tolerance_ns)
      limit.reset();
  }
}

}  // namespace synctree
