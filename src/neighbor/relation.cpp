#include "neighbor/relation.hpp"

#include "proof/compose.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree {
namespace {

double get_drift_ppb_per_s(const Relation& relation) {
  return relation.get_limits().max_drift_ppb_per_s;
}

OscillatorLimits make_drift_limits(double drift_ppb_per_s) { return {0, drift_ppb_per_s, 0}; }

double invert_rate_ppb(double rate_ppb) { return -rate_ppb / (1 + rate_ppb * 1e-9); }

/// Returns `relation` with the drift limit of `other`, and the lower assurance if `is_hull`.
Relation cover_limits(const Relation& relation, const Relation& other, bool is_hull) {
  return {relation.get_anchor(),
          relation.get_origin(),
          relation.compute_error_ns(relation.get_origin()),
          relation.get_rate_ppb(),
          make_drift_limits(std::max(get_drift_ppb_per_s(relation), get_drift_ppb_per_s(other))),
          is_hull ? std::min(relation.get_assurance(), other.get_assurance())
                  : relation.get_assurance()};
}

}  // namespace

std::optional<Relation> make_relation(OscillatorTime anchor, RemoteTime origin, Interval error_ns,
                                      Interval rate_ppb, double drift_ppb_per_s,
                                      Assurance assurance) {
  const Interval wire_times_ns{to_nanoseconds(kMinWireTime), to_nanoseconds(kMaxWireTime)};
  if (!(error_ns.get_width() <= 2 * kMaxRelationErrorNs &&
        rate_ppb.get_magnitude() + drift_ppb_per_s <= kMaxRelationRatePpb &&
        wire_times_ns.covers(error_ns.shift(to_nanoseconds(origin.time_since_epoch())))))
    return std::nullopt;
  const Duration shift = round_to_duration(error_ns.get_midpoint());
  return Relation{anchor,
                  origin + shift,
                  error_ns.shift(-to_nanoseconds(shift)),
                  rate_ppb,
                  make_drift_limits(drift_ppb_per_s),
                  assurance};
}

std::optional<Relation> compose_relations(const Relation& first, const Relation& second) {
  const std::optional<Relation> aged =
      make_relation(second.extrapolate(cast_time<OscillatorTime>(first.compute_midpoint().time)));
  if (!aged) return std::nullopt;
  const TimeSet result =
      compose_sets(first,
                   {aged->get_anchor(), cast_time<ReferenceTime>(aged->get_origin()),
                    aged->compute_error_ns(aged->get_origin()), aged->get_rate_ppb(),
                    aged->get_limits(), aged->get_assurance()},
                   {});
  return make_relation(
      result.get_anchor(), cast_time<RemoteTime>(result.get_origin()),
      result.compute_error_ns(result.get_origin()), result.get_rate_ppb(),
      kSecondOrderFactor * (get_drift_ppb_per_s(first) + get_drift_ppb_per_s(second)),
      result.get_assurance());
}

std::optional<Relation> invert_relation(const Relation& relation) {
  const Interval error_ns = relation.compute_error_ns(relation.get_origin());
  // y reads the origin within this time of the anchor.
  const double max_age_s = kSecondOrderFactor * error_ns.get_magnitude() * 1e-9;
  const Interval rate_ppb =
      relation.get_rate_ppb().widen(get_drift_ppb_per_s(relation) * max_age_s);
  const Interval inverse_ppb{invert_rate_ppb(rate_ppb.high), invert_rate_ppb(rate_ppb.low)};
  return make_relation(cast_time<OscillatorTime>(relation.get_origin()),
                       cast_time<RemoteTime>(relation.get_anchor()),
                       error_ns.scale(-1).widen(inverse_ppb.get_magnitude() * max_age_s),
                       inverse_ppb, kSecondOrderFactor * get_drift_ppb_per_s(relation),
                       relation.get_assurance());
}

void RelationCombiner::add_relation(const Relation& relation) {
  hull_ = cover_limits(hull_, relation, true).compute_hull(relation);
  if (intersection_)
    intersection_ = cover_limits(*intersection_, relation, false).intersect(relation);
}

}  // namespace synctree
