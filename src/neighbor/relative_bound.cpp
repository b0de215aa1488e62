#include "neighbor/relative_bound.hpp"

#include <algorithm>

namespace synctree {
namespace {

/// The neighbour's oscillator against the local one.
struct OscillatorRelations {
  std::optional<RelationCombiner> by_relays;
  std::optional<Relation> by_true_time;
};

OscillatorRelations relate_oscillators(std::span<const Anchor> own_anchors,
                                       std::span<const Anchor> neighbor_anchors) {
  OscillatorRelations result;
  for (const Anchor& own : own_anchors) {
    const auto other = std::ranges::find(neighbor_anchors, own.id, &Anchor::id);
    if (other == neighbor_anchors.end()) continue;
    const std::optional<Relation> inverse = invert_relation(other->relation);
    const auto relation = inverse ? compose_relations(own.relation, *inverse) : std::nullopt;
    if (!relation) continue;
    if (own.id == AnchorId{}) {
      result.by_true_time = relation;
    } else if (result.by_relays) {
      result.by_relays->add_relation(*relation);
    } else {
      result.by_relays.emplace(*relation);
    }
  }
  return result;
}

/// Returns the earliest local time at which the neighbour's oscillator can read `expiry`.
OscillatorTime convert_expiry(const Relation& oscillator, OscillatorTime expiry) {
  const double remaining_ns = -oscillator.compute_error_ns(cast_time<RemoteTime>(expiry)).high;
  return oscillator.get_anchor() + round_to_duration(std::min(remaining_ns / kSecondOrderFactor,
                                                              remaining_ns * kSecondOrderFactor));
}

}  // namespace

NeighborRecord derive_neighbor_record(std::span<const Anchor> own_anchors,
                                      const RelationItem& item) {
  const ClockCommitment& commitment = item.commitment;
  NeighborRecord record{.commit_time = commitment.clock_time,
                        .neighbor_epoch = item.page_epoch,
                        .condition = NeighborCondition::kNoRelation};
  const auto [by_relays, by_true_time] = relate_oscillators(own_anchors, item.anchors);
  // The two are never intersected, so a wrong grandmaster cannot cut a set of the relays.
  record.needs_true_time =
      by_true_time &&
      (!by_relays || by_true_time->get_radius_ns() < by_relays->get_result().get_radius_ns());
  if (!by_relays && !by_true_time) return record;
  const Relation& oscillator = record.needs_true_time ? *by_true_time : by_relays->get_result();
  const std::optional<Relation> envelope =
      make_relation(commitment.time, cast_time<RemoteTime>(commitment.clock_time),
                    commitment.offset_ns, commitment.rates_ppb, 0, Assurance::kProven);
  const auto clock = envelope ? compose_relations(oscillator, *envelope) : std::nullopt;
  if (!clock) return record;
  record.clock = {clock->get_anchor(),
                  cast_time<ReferenceTime>(clock->get_origin()),
                  clock->compute_error_ns(clock->get_origin()),
                  clock->get_rate_ppb(),
                  clock->get_limits(),
                  clock->get_assurance()};
  record.expiry = convert_expiry(oscillator, commitment.expiry);
  record.condition = NeighborCondition::kCommitted;
  return record;
}

}  // namespace synctree
