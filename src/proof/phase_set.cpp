#include "proof/phase_set.hpp"

#include <utility>

namespace synctree {
namespace {

// Each constraint is relaxed by far more than the rounding error of the arithmetic. So the true
// point has an interior around it, and constraints that touch are no contradiction.
constexpr double kPhaseToleranceNs = 1e-3;
constexpr double kRateTolerancePpb = 1e-6;
/// A shallower cut is not worth its cost.
constexpr double kMinCutNs = 0.1;

template <typename TargetTime>
PhaseEnvelope make_envelope(const ClockSet<TargetTime>& box, TargetTime origin,
                            Direction direction) {
  const double sign = get_sign(direction);
  return {box.get_rate_ppb().scale(sign).widen(kRateTolerancePpb),
          box.compute_error_ns(origin).scale(sign).high + kPhaseToleranceNs};
}

}  // namespace

template <typename TargetTime>
PhaseSet<TargetTime>::PhaseSet(const ClockSet<TargetTime>& box)
    : anchor_(box.get_anchor()),
      origin_(box.compute_midpoint().time),
      limits_(box.get_limits()),
      assurance_(box.get_assurance()),
      envelopes_{make_envelope(box, origin_, kDownstream), make_envelope(box, origin_, kUpstream)} {
}

template <typename TargetTime>
double PhaseSet<TargetTime>::compute_phase_limit_ns(const Constraint& constraint) const {
  const Duration phase = (constraint.time - origin_) - (constraint.anchor - anchor_);
  return get_sign(constraint.direction) * to_nanoseconds(phase) + constraint.limit_ns +
         kPhaseToleranceNs;
}

template <typename TargetTime>
Interval PhaseSet<TargetTime>::compute_slack_ns(const Constraint& constraint) const {
  const double age_s = to_seconds(anchor_ - constraint.anchor);
  return Interval{-envelopes_[constraint.direction].compute_support_ns(age_s),
                  envelopes_[get_opposite(constraint.direction)].compute_support_ns(age_s)}
      .widen(compute_growth_ns(limits_, age_s))
      .shift(compute_phase_limit_ns(constraint));
}

template <typename TargetTime>
bool PhaseSet<TargetTime>::apply_constraint(const Constraint& constraint, Assurance assurance) {
  const Interval slack_ns = compute_slack_ns(constraint);
  if (slack_ns.high < 0) return false;
  if (slack_ns.low > -kMinCutNs) return true;
  assurance_ = std::min(assurance_, assurance);

  // The set ages toward a later constraint; an earlier constraint is relaxed instead.
  advance_to(constraint.anchor);
  const Duration age = anchor_ - constraint.anchor;
  // The origin follows the constraints, so that the phases stay small.
  const TargetTime previous_origin = std::exchange(origin_, constraint.time + age);
  for (const Direction direction : kDirections) {
    envelopes_[direction].shift_phase(get_sign(direction) *
                                      to_nanoseconds(previous_origin - origin_));
  }
  const double age_s = to_seconds(age);
  const double limit_ns = compute_phase_limit_ns(constraint) + compute_growth_ns(limits_, age_s);
  envelopes_[constraint.direction].clip_phase({limit_ns, age_s});
  const Direction opposite = get_opposite(constraint.direction);
  if (const auto rate_ppb = envelopes_[opposite].find_rates_above({-limit_ns, age_s})) {
    clip_rates(rate_ppb->scale(get_sign(opposite)));
  }
  return true;
}

template <typename TargetTime>
bool PhaseSet<TargetTime>::apply_box(const ClockSet<TargetTime>& box) {
  const OscillatorTime time = std::max(box.get_anchor(), anchor_);
  const Interval rate_ppb = box.extrapolate(time).get_rate_ppb();
  const Interval own_rate_ppb = compute_box(time).get_rate_ppb();
  if (!rate_ppb.overlaps(own_rate_ppb)) return false;
  if (!rate_ppb.covers(own_rate_ppb)) {
    assurance_ = std::min(assurance_, box.get_assurance());
    advance_to(time);
    clip_rates(rate_ppb);
  }
  const TargetTime origin = box.compute_midpoint().time;
  return std::ranges::all_of(kDirections, [&](Direction direction) {
    const double limit_ns = box.compute_error_ns(origin).scale(get_sign(direction)).high;
    return apply_constraint({direction, box.get_anchor(), origin, limit_ns}, box.get_assurance());
  });
}

template <typename TargetTime>
ClockSet<TargetTime> PhaseSet<TargetTime>::compute_box(OscillatorTime time) const {
  const double low_ns = -envelopes_[kDownstream].compute_support_ns(0);
  const double high_ns = envelopes_[kUpstream].compute_support_ns(0);
  return ClockSet<TargetTime>{anchor_,
                              origin_,
                              {std::min(low_ns, high_ns), high_ns},
                              envelopes_[kUpstream].get_rate_ppb(),
                              limits_,
                              assurance_}
      .extrapolate(time);
}

template <typename TargetTime>
void PhaseSet<TargetTime>::advance_to(OscillatorTime time) {
  if (time <= anchor_) return;
  const Duration elapsed = time - std::exchange(anchor_, time);
  origin_ += elapsed;
  for (PhaseEnvelope& envelope : envelopes_) envelope.advance_time(to_seconds(elapsed), limits_);
}

template <typename TargetTime>
void PhaseSet<TargetTime>::clip_rates(Interval rate_ppb) {
  for (const Direction direction : kDirections) {
    envelopes_[direction].clip_rates(rate_ppb.scale(get_sign(direction)).widen(kRateTolerancePpb));
  }
}

template class PhaseSet<RemoteTime>;
template class PhaseSet<ReferenceTime>;

}  // namespace synctree
