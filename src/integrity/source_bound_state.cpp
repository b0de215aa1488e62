// The transitions between a source's states. Rule 3 of integrity/README.md.
#include <utility>

#include "integrity/source_bound.hpp"

namespace synctree {

void SourceBound::note_contradiction(MonotonicTime now) {
  is_newly_suspect_ |= !is_suspect();
  suspicion_time_ = now;
  agreement_start_ = MonotonicTime::max();
}

void SourceBound::handle_empty_set(MonotonicTime now) {
  has_link_fault_ = true;
  if (polygon_) emptied_set_ = record_.set;
  note_contradiction(now);
  if (!is_suspect()) record_.state = Suspect{};
  if (auto* const suspect = record_.find_state<Suspect>();
      suspect != nullptr && !suspect->expected_set && polygon_) {
    const TimeSet& set = record_.set.value();
    suspect->expected_set = set.extrapolate(set.get_anchor() - kHorizon);
  }
  withdraw_set();
}

Refusal& SourceBound::refuse_set(MonotonicTime now, const std::optional<TimeSet>& trusted,
                                 bool is_outvoted) {
  note_contradiction(now);
  if (record_.find_state<Refused>() == nullptr)
    record_.state = Refused{{.has_jumped = is_suspect()}, is_outvoted};
  auto& refused = std::get<Refused>(record_.state);
  refused.is_outvoted &= is_outvoted;
  if (trusted) refused.refusal.record_offset(record_.set.value(), compute_margin_ns(), *trusted);
  return refused.refusal;
}

bool SourceBound::review_margin() {
  Refusal* const refusal = record_.find_refusal();
  // A survey in progress and a parent in holdover widen the margin only for a while.
  if (refusal == nullptr || !has_lease_ || is_surveying() ||
      !std::exchange(refusal->has_new_margin, false) ||
      !refusal->is_explained_by(compute_margin_ns()))
    return false;
  end_refusal();
  return true;
}

// A refusal rests on the limits of the source and of what contradicted it: the conflicting
// truechimers, or else the sources of the checkpoint.
void SourceBound::review_edit(std::uint64_t edited_key, double shift_ns, bool was_used) {
  Refusal* const refusal = record_.find_refusal();
  if (refusal == nullptr) return;
  std::set<std::uint64_t>& keys = refusal->conflicting_keys;
  const bool is_own_edit = edited_key == record_.key;
  if (!is_own_edit &&
      (refusal->has_jumped || !(keys.empty() ? was_used : keys.contains(edited_key))))
    return;
  refusal->explained_ns += shift_ns;
  if (refusal->explained_ns < std::abs(refusal->get_gap_ns())) return;
  keys.erase(edited_key);
  if (!is_own_edit && !keys.empty()) return;
  if (refusal->has_jumped) return end_refusal();
  clear_suspicion();
  if (record_.is_revoked) record_.set.reset();
}

bool SourceBound::has_repaired_rate() const {
  const TimeSet& set = record_.set.value();
  const Interval rate_ppb = set.get_rate_ppb();
  const auto* const refused = record_.find_state<Refused>();
  const auto compute_distance_ppb = [&](Interval rates_ppb) {
    return checkpoint_rate_ppb_ ? std::abs(rates_ppb.get_midpoint() - *checkpoint_rate_ppb_) : 0;
  };
  const auto has_improved_on = [&](const std::optional<TimeSet>& earlier) {
    if (!earlier || (!checkpoint_rate_ppb_ && (refused == nullptr || !refused->is_outvoted)))
      return false;
    const Interval earlier_ppb = earlier->extrapolate(set.get_anchor()).get_rate_ppb();
    return !rate_ppb.overlaps(earlier_ppb) &&
           compute_distance_ppb(rate_ppb) <= compute_distance_ppb(earlier_ppb);
  };
  if (has_improved_on(record_.get_expected_set())) return true;
  if (refused == nullptr) return false;
  const std::optional<DisputedRates>& rates = refused->disputed_rates;
  return has_improved_on(refused->refused_set) ||
         (rates && rates->checkpoint_ppb.overlaps(rate_ppb) &&
          !rates->refused_ppb.overlaps(rate_ppb));
}

bool SourceBound::has_remaining_offset() const {
  const auto* const refused = record_.find_state<Refused>();
  if (refused == nullptr || !emptied_set_) return false;
  const TimeSet& set = record_.set.value();
  if (refused->refusal.is_reverted_by(-emptied_set_->compute_offset_ns(set).clamp(0))) return false;
  const double slew_ppb =
      emptied_set_->get_rate_ppb().get_midpoint() - set.get_rate_ppb().get_midpoint();
  return slew_ppb * refused->refusal.get_gap_ns() > 0 ||
         (has_expected_rate(set) && !set.overlaps(refused->expected_set.value_or(set)));
}

bool SourceBound::has_expected_rate(const TimeSet& set) const {
  return set.get_rate_ppb().overlaps(
      record_.get_expected_set().value_or(set).extrapolate(set.get_anchor()).get_rate_ppb());
}

void SourceBound::handle_repaired_rate() {
  detector_.cancel_measurement();
  if (!has_remaining_offset()) return end_refusal();
  std::get<Refused>(record_.state).refused_set.reset();
  // An expected set that stems from the slew would count as another change of rate.
  if (has_repaired_rate()) record_.discard_expected_set();
}

// A step back ends the refusal at once, but its size shows only as the new set narrows.
void SourceBound::review_repair(MonotonicTime now) {
  if (const auto* const suspect = record_.find_state<Suspect>();
      !is_suspect() || (suspect != nullptr && !suspect->reverted_refusal))
    return;
  const TimeSet& set = record_.set.value();
  if (has_repaired_rate()) return handle_repaired_rate();
  bool has_stepped = false;
  if (auto* const refused = record_.find_state<Refused>();
      refused != nullptr && refused->refused_set) {
    const double step_ns = set.compute_offset_ns(*refused->refused_set).clamp(0);
    const std::optional<TimeSet> repaired_set =
        refused->refusal.compute_repaired_set(*refused->refused_set, record_.floor_ns);
    has_stepped = step_ns != 0;
    if (refused->refusal.is_reverted_by(step_ns)) {
      if (refused->is_outvoted) return end_refusal();
      record_.state = Suspect{repaired_set, refused->refusal};
    } else if (has_stepped && has_expected_rate(*refused->refused_set)) {
      refused->expected_set = repaired_set;
    }
  }
  const std::optional<TimeSet> expected_set = record_.get_expected_set();
  if (!expected_set || set.overlaps(*expected_set)) return;
  if (const auto* const suspect = record_.find_state<Suspect>()) {
    record_.state =
        Refused{.refusal = suspect->reverted_refusal.value(), .expected_set = expected_set};
    note_contradiction(now);
    has_stepped = true;
  }
  auto& refused = std::get<Refused>(record_.state);
  if (has_stepped) {
    refused.refusal.offset_ns.reset();
    refused.refused_set.reset();
  }
  refused.refusal.record_offset(set, compute_margin_ns(), *expected_set);
}

// An exchange after the set is link-only, so `served_` may describe an earlier oscillator epoch.
TimeSet SourceBound::compute_unaged_set() const {
  const bool has_matching_link = link_ && polygon_ && !record_.followed_set &&
                                 link_->get_exchange_time() <= record_.set.value().get_anchor();
  const std::optional<LinkSet> link_set =
      has_matching_link ? link_->compute_set(link_->get_exchange_time()) : std::nullopt;
  return link_set ? compose_link(*link_set) : record_.followed_set.value_or(record_.set.value());
}

// Rule 4. A queue widens a set until it overlaps, which is no evidence of agreement.
std::optional<TimeSet> SourceBound::update_disagreement(const TimeSet& own_set,
                                                        const SourceBound* active) {
  if (!is_truechimer() || !is_answering_) set_disagreement({});
  if (!is_truechimer()) return std::nullopt;
  const TimeSet set = record_.followed_set.value_or(record_.set.value());
  if (!own_set.overlaps(set)) {
    if (const Interval offset_ns = set.compute_offset_ns(own_set); !offset_ns.contains(0))
      set_disagreement(offset_ns);
    return set;
  }
  if (detector_.track_joint_set(set, own_set) &&
      (detector_.empties_joint_set(own_set) || detector_.empties_joint_set(compute_unaged_set()) ||
       (active != nullptr && active->is_truechimer() &&
        detector_.empties_joint_set(active->compute_unaged_set()))))
    set_disagreement(set.compute_offset_ns(own_set));
  const std::optional<Interval> offset_ns = get_disagreement_ns();
  if (!offset_ns) return std::nullopt;
  // A link whose floor or calibration has ended may no longer be able to exclude the offset.
  const double link_width_ns =
      link_ ? link_->compute_margin_ns() + link_->get_lowest_round_trip_ns().value_or(HUGE_VAL) : 0;
  if (link_width_ns < offset_ns->get_magnitude() &&
      set.extrapolate(own_set.get_anchor())
          .compute_error_ns(own_set.compute_midpoint().time)
          .contains(offset_ns->get_midpoint()))
    return set.intersect(own_set.cover_jump(offset_ns->get_magnitude()));
  set_disagreement({});
  return std::nullopt;
}

}  // namespace synctree
