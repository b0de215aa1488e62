// What a source combiner adds to the node's set while a limit may be broken. It only widens.
#include "integrity/source_combiner.hpp"

namespace synctree {

// Rule 4. A disagreement is an offset from the node's set, which moves to a new active source. The
// sources that gave the previous set then have the opposite offset.
void SourceCombiner::transfer_disagreement(const SourceBound* active) {
  if (active == nullptr || !active->get_disagreement_ns() || !history_ || !may_narrow(*active))
    return;
  for (SourceBound* source : sources_) {
    if (!source->get_disagreement_ns() && source->use_time_ >= history_->get_checkpoint().time)
      source->set_disagreement(active->get_disagreement_ns().value().scale(-1));
  }
}

// Rule 4.
TimeSet SourceCombiner::cover_disagreements(TimeSet set, const TimeSet& common_set,
                                            const SourceBound* active) {
  for (SourceBound* source : sources_) {
    const std::optional<TimeSet> cover = source->update_disagreement(common_set, active);
    if (!cover) continue;
    set = set.compute_hull(*cover);
    has_alarm_ = has_disagreement_ = true;
    // The checkpoint rests on this source, so it may cut true time out of the active one's set.
    if (active != nullptr && active != source && active->is_truechimer() && history_ &&
        source->use_time_ >= history_->get_checkpoint().time)
      set = set.compute_hull(active->get_set().value());
  }
  return set;
}

// Rule 10.
TimeSet SourceCombiner::restore_width(const TimeSet& set) {
  for (const SourceBound* source : sources_) {
    if (may_narrow(*source)) width_restorer_.add_source(source->detector_, source->is_answering_);
  }
  return width_restorer_.widen_set(set);
}

// Rule 10. Another source can narrow the set, and so give the route better proofs.
void SourceCombiner::track_sustained_widths(const SourceBound* active, const TimeSet& own_set) {
  for (SourceBound* source : sources_) {
    if (!source->link_ || source->link_->get_calibration() == nullptr) continue;
    const LinkBound& link = *source->link_;
    SustainedWidth& width = source->detector_.get_sustained_width();
    const auto is_other_evidence = [&](const SourceBound* other) {
      return other != source && other->is_answering_ && may_narrow(*other);
    };
    const std::optional<LinkSet> link_set = link.compute_set(link.get_exchange_time());
    if (source != active || !link_set || link.find_route_calibration() ||
        std::ranges::any_of(sources_, is_other_evidence)) {
      width = {};
      continue;
    }
    width.add_width(std::min({2 * own_set.get_radius_ns(), 2 * link_set->get_radius_ns(),
                              link.compute_margin_ns() + source->estimate_round_trip_ns()}),
                    link.get_unqueued_time());
  }
}

// Rules 10 and 11. A slow ramp outlasts a suspicion, and compresses the next set too.
TimeSet SourceCombiner::widen_for_compressions(OscillatorTime now, TimeSet set) const {
  const TimeSet uncovered_set = set;
  for (const SourceBound* source : sources_) {
    if (!may_narrow(*source)) continue;
    set = source->widen_for_compression(now, set);
    if (source->is_answering_)
      set = set.compute_hull(source->widen_for_ramp(assessment_time_, uncovered_set));
  }
  return set;
}

// Rule 3, and the first sets of rule 7.
std::optional<TimeSet> SourceCombiner::find_hull(OscillatorTime now, SourceBound& origin) const {
  std::optional<TimeSet> hull;
  if (origin.is_suspect()) {
    hull = origin.get_set();
    if (hull) hull = origin.detector_.widen_for_deficit(*hull);
  } else if (is_upstream(origin)) {
    hull = origin.record_.inherited_hull;
  }
  if (!hull && origin.record_.contradicted_set) hull = origin.get_set();
  if (!hull || origin.is_hull_dismissed_) return std::nullopt;
  hull = hull->extrapolate(now);
  if (origin.is_suspect()) hull = origin.widen_for_ramp(assessment_time_, *hull);
  if (origin.is_suspect() && origin.record_.is_first_set && origin.is_answering_ &&
      count_current(true) + (origin.is_current() ? 0 : 1) >= count_current(false)) {
    return hull;
  }
  for (const SourceBound* source : sources_) {
    if (source == &origin || !source->is_current() || source->is_suspect() || !hull) continue;
    if (const std::optional<TimeSet> recent_set = source->compute_recent_set(now)) {
      hull = recent_set->intersect(*hull);
      if (hull) hull = hull->extrapolate(now);
      // A truechimer that allows both times decides nothing.
      origin.is_hull_dismissed_ =
          !origin.is_answering_ &&
          (!hull || (history_ && history_->get_checkpoint().set.covers_times(*hull)));
    }
  }
  return hull;
}

// Rule 4. A relay detects a second grandmaster's offset only once their two sets conflict. Until
// then, that time is within one width of the relay's set, and another relay's set of it within two.
// So a relay refutes only a cover that is wider than that.
TimeSet SourceCombiner::cover_undetected_disputes(TimeSet set, const TimeSet& own_set) const {
  for (const SourceBound* origin : sources_) {
    const SourceRecord& record = origin->record_;
    if (!record.followed_set || !record.inherited_hull || !origin->is_answering_ ||
        origin->is_suspect() || (is_relay_ && record.steps_removed > state_.steps_removed))
      continue;
    bool may_be_undetected = false;
    bool is_refuted = false;
    for (const SourceBound* source : sources_) {
      if (source == origin || !source->is_answering_ || !may_narrow(*source)) continue;
      const double width_ns = 2 * source->served_.time.get_radius_ns();
      // A grandmaster compares no times, and `find_hull` handles a relay with a cover of its own.
      const bool is_near = source->record_.steps_removed > 0 && !source->served_.followed_time &&
                           own_set.cover_jump(2 * width_ns).covers_times(*record.inherited_hull);
      (is_near ? may_be_undetected : is_refuted) = true;
    }
    if (!may_be_undetected || is_refuted) continue;
    // After a step, the cover's rates exceed the frequency limit for transmission.
    const TimeSet hull = set.compute_hull(*record.inherited_hull);
    set = {hull.get_anchor(),  hull.get_origin(), hull.compute_error_ns(hull.get_origin()),
           set.get_rate_ppb(), hull.get_limits(), hull.get_assurance()};
  }
  return set;
}

// Agreement does not show which side of a contradiction was wrong. If it was the node, its earlier
// sets are false, and can narrow later ones for minutes without emptying them. So the cover
// outlasts its cause, until those sets have grown too wide to matter.
void SourceCombiner::update_contradicted_set(SourceBound& origin, const TimeSet& own_set,
                                             const std::optional<TimeSet>& hull) const {
  std::optional<TimeSet>& set = origin.record_.contradicted_set;
  if (hull && (origin.is_suspect() || origin.served_.followed_time)) {
    set = own_set;
    for (const SourceBound* source : sources_) {
      if (source->is_truechimer()) set = set->intersect(source->get_set().value()).value_or(*set);
    }
  } else if (set && (!hull || set->covers_times(*hull))) {
    set.reset();
  }
}

bool SourceCombiner::awaits_set_after_jump() const {
  return assessment_time_ - kMaxAssessmentInterval < jump_time_ &&
         std::ranges::none_of(sources_, [&](const SourceBound* source) {
           return source->polygon_ && may_narrow(*source);
         });
}

// The rate may have changed with a jump, so the node relies on it only if no source does better.
TimeSet SourceCombiner::cover_rate_change(TimeSet checkpoint) const {
  if (history_.value().get_checkpoint().time >= jump_time_) return checkpoint;
  if (awaits_set_after_jump()) return checkpoint.cover_error(0);
  for (const SourceBound* source : sources_) {
    if (source->is_answering_ && source->polygon_ && may_narrow(*source) &&
        source->get_set().value().get_radius_ns() < checkpoint.get_radius_ns())
      checkpoint = checkpoint.compute_hull(source->get_set().value());
  }
  return checkpoint;
}

}  // namespace synctree
