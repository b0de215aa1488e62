// The set that a source combiner publishes: the intersection of its checkpoint and its truechimers.
#include "integrity/source_combiner.hpp"

namespace synctree {

// Between relays, sets flow only away from the grandmaster, so none returns to its origin.
bool SourceCombiner::is_upstream(const SourceBound& source) const {
  return source.record_.grandmaster == state_.grandmaster &&
         (!is_relay_ || source.record_.steps_removed <= state_.steps_removed);
}

// Rules 3 and 8. A relay that is cut off from its grandmaster may still rest on a revoked limit,
// and has nothing that would correct its side of an open contradiction.
bool SourceCombiner::may_narrow(const SourceBound& source) const {
  return source.is_truechimer() && is_upstream(source) &&
         (source.record_.steps_removed == 0 || (source.is_answering_ && source.has_chain_) ||
          (source.record_.chain_time >= state_.revocation_time &&
           !source.record_.contradicted_set));
}

// Rule 4.
TimeSet SourceCombiner::intersect_truechimers(MonotonicTime now, TimeSet set,
                                              const SourceBound* active) {
  for (const bool is_active : {true, false}) {
    for (SourceBound* source : sources_) {
      if ((source == active) != is_active || !may_narrow(*source)) continue;
      // One of two sets that were disjoint is false, and so is their intersection.
      if (!is_active && source->get_disagreement_ns()) continue;
      const TimeSet common =
          set.intersect(source->detector_.widen_for_step(source->get_set().value())).value_or(set);
      if (is_active || common != set) {
        source->use_time_ = now;
        source->record_.is_used = true;
      }
      set = common;
    }
  }
  return set;
}

// Each checkpoint passes its assurance on to the next, so sources with a higher one replace it.
TimeSet SourceCombiner::compute_own_set(Instant now, const TimeSet& base,
                                        const SourceBound* active) {
  const TimeSet set = intersect_truechimers(now.monotonic, base, active);
  if (active == nullptr || !may_narrow(*active)) return set;
  const TimeSet& active_set = active->get_set().value();
  if (active_set.get_assurance() <= set.get_assurance()) return set;
  const TimeSet replacement =
      intersect_truechimers(now.monotonic, active_set.extrapolate(now.oscillator), active);
  return replacement.supersedes(set) ? replacement : set;
}

// A link never calibrates itself, not even through a parent whose time came back over that link.
void SourceCombiner::calibrate_links(const SourceBound* active, const TimeSet& served_set) {
  if (active == nullptr || !active->is_current() || !history_ || has_alarm_) return;
  for (SourceBound* source : sources_) {
    if (!source->link_ || source->link_->get_calibration() == nullptr) continue;
    const bool may_be_descendant =
        active->link_
            ? is_relay_ && source->record_.steps_removed > active->record_.steps_removed + 1
            : source->record_.grandmaster == active->record_.grandmaster;
    if (source != active && !may_be_descendant && source->is_answering_ && source->is_truechimer())
      source->link_->calibrate(source->served_.time, active->get_set().value(),
                               active->list_source_keys());
    // After a restart, a gap or the loss of another source, the node's set is the best evidence.
    if (source == active && source->is_truechimer()) {
      SourceKeys keys;
      for (const SourceBound* other : sources_) keys.merge(other->list_source_keys());
      source->link_->verify_route(source->served_.time, served_set, keys);
    }
  }
}

// Until a source has answered, a revoked checkpoint detects more than its widened form would.
void SourceCombiner::add_pending(const Checkpoint& pending, const SourceBound* active) {
  if (awaits_set_after_jump()) return;
  if (!is_checkpoint_revoked() || (active != nullptr && may_narrow(*active) && active->polygon_))
    history_.value().add_pending(pending);
}

std::optional<TimeResult> SourceCombiner::decide_time(Instant now, const SourceBound* active,
                                                      bool has_locked) {
  std::optional<TimeSet> base = agreed_set_ ? agreed_set_ : compute_checkpoint(now.oscillator);
  if (active != nullptr && active->is_truechimer()) {
    state_.grandmaster = active->record_.grandmaster;
    state_.steps_removed = active->record_.steps_removed;
    if (!base) base = active->get_set().value().extrapolate(now.oscillator);
  }
  has_alarm_ = (!history_ && !has_majority_) ||
               (active != nullptr && (active->is_suspect() || !active->owns_lease()));
  if (!base) return std::nullopt;

  transfer_disagreement(active);
  const TimeSet common_set = agreed_set_ ? *base : compute_own_set(now, *base, active);
  const TimeSet own_set = agreed_set_ ? common_set : restore_width(common_set);
  ServedTime served{.time = cover_disagreements(own_set, common_set, active),
                    .withdrawal_count = state_.withdrawal_count};
  cover_claim_objections(now.monotonic, own_set, served.time);
  if (history_ && !agreed_set_) {
    add_pending({served.time, now.monotonic}, active);
  } else if (!history_) {
    first_checkpoint_ = {served.time, now.monotonic};
    if (has_locked) record_first_lock();
  }

  served.time = widen_for_compressions(now.oscillator, served.time);
  for (SourceBound* source : sources_) {
    const std::optional<TimeSet> hull = find_hull(now.oscillator, *source);
    update_contradicted_set(*source, own_set, hull);
    if (!hull) continue;
    served.time = served.time.compute_hull(*hull);
    has_alarm_ |= !own_set.overlaps(*hull) || count_current(false) == 0;
  }
  served.time = cover_undetected_disputes(served.time, own_set);
  if (const std::optional<TimeSet> cover = take_objection_cover(now.monotonic, own_set)) {
    served.time = served.time.compute_hull(*cover);
    has_alarm_ = true;
  }
  track_sustained_widths(active, common_set);
  calibrate_links(active, served.time);
  describe_active_source(now, active, own_set, served);
  return syntonize_result(now.monotonic, {own_set, served});
}

void SourceCombiner::record_first_lock() {
  if (history_ || !first_checkpoint_) return;
  history_.emplace(*first_checkpoint_);
  state_.first_lock_time = first_checkpoint_->time;
}

void SourceCombiner::describe_active_source(Instant now, const SourceBound* active,
                                            const TimeSet& own_set, ServedTime& served) const {
  served.is_confirmed =
      active != nullptr && (!active->link_ || active->link_->is_confirmed(now.oscillator));
  // Rule 6.
  if (active != nullptr && active->is_suspect()) {
    served.followed_time = active->get_set().value_or(served.time).extrapolate(now.oscillator);
    served.follows_suspect = true;
  } else if (served.time != own_set) {
    served.followed_time = own_set;
  }
  if (history_)
    served.lock_age_s = static_cast<std::uint32_t>((now.monotonic - state_.first_lock_time) / 1s);
}

std::optional<TimeSet> SourceCombiner::compute_checkpoint(OscillatorTime time) const {
  if (!history_) return std::nullopt;
  const TimeSet& set = history_->get_checkpoint().set;
  if (!is_checkpoint_revoked()) return cover_rate_change(set.extrapolate(time));
  TimeSet widened =
      set.cover_error(std::fdim(kMaxDeclarationErrorNs, set.get_radius_ns())).extrapolate(time);
  // The error of a removed source has no limit.
  for (const SourceBound* source : sources_) {
    if (source->is_truechimer()) widened = widened.compute_hull(source->get_set().value());
  }
  return widened;
}

}  // namespace synctree
