#include "integrity/source_combiner.hpp"

#include <utility>

#include "integrity/majority.hpp"

namespace synctree {
namespace {

/// A node assesses its sources many times a second, so a longer gap is a pause of its process.
constexpr Duration kMaxAssessmentInterval = 1s;
/// While a source narrows the node's set, the checkpoint is at most this much older than a horizon.
constexpr Duration kMaxCheckpointDelay = 3s;

bool is_corroborated(const SourceRecord& source) {
  const Refusal* const refusal = source.find_refusal();
  return refusal != nullptr && refusal->is_corroborated;
}

/// Keeps in `start` the time since which `is_running` has been true, and else the latest time.
void update_timer(MonotonicTime& start, MonotonicTime now, bool is_running) {
  start = is_running ? std::min(start, now) : MonotonicTime::max();
}

}  // namespace

void SourceCombiner::assess_sources(Instant now) {
  const Duration elapsed = skip_unobserved_time(now.monotonic);
  jump_time_ = std::min(jump_time_, now.monotonic);
  process_revocations(now.monotonic);
  if (!history_) apply_majority(now);
  for (SourceBound* source : sources_) {
    source->is_updated_ &= source->polygon_.has_value();
    if (!source->is_updated_ || !history_) continue;
    compare_with_checkpoint(now.monotonic, *source);
  }
  for (SourceBound* source : sources_) {
    if (!std::exchange(source->is_updated_, false)) continue;
    compare_with_truechimers(now.monotonic, *source);
    limit_covered_step(*source);
  }
  if (history_ && has_disagreement_) assess_disagreement(now.monotonic);
  process_source_events();
  if (has_suspect_) corroborate_refusals(now.oscillator);
  if (history_ && std::ranges::any_of(sources_, [&](const SourceBound* source) {
        return source->is_answering_ && may_narrow(*source);
      })) {
    history_->promote_pending(elapsed);
  }
  update_adoption(now);
}

// A horizon counts only time in which a contradiction could have shown.
Duration SourceCombiner::skip_unobserved_time(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(assessment_time_, now);
  const bool was_paused = elapsed > kMaxAssessmentInterval;
  const auto delay_timer = [&](MonotonicTime& start) {
    if (start < now) start = std::min(start + elapsed, now);
  };
  for (SourceBound* source : sources_) {
    if (source->is_answering_ && !was_paused) continue;
    delay_timer(source->set_start_);
    delay_timer(source->agreement_start_);
  }
  if (!was_paused) return elapsed;
  delay_timer(agreement_start_);
  delay_timer(timeout_start_);
  return {};
}

// Rule 2.
void SourceCombiner::process_source_events() {
  bool has_new_suspect = false;
  bool has_wrong_set = false;
  const bool had_suspect = std::exchange(has_suspect_, false);
  for (SourceBound* source : sources_) {
    const bool is_newly_suspect = std::exchange(source->is_newly_suspect_, false);
    const bool was_wrong = std::exchange(source->is_withdrawn_, false) || is_newly_suspect;
    has_wrong_set |= was_wrong;
    if (was_wrong && history_ &&
        std::exchange(source->use_time_, MonotonicTime::min()) >= history_->get_checkpoint().time) {
      history_->roll_back();
      // The fault may have been this node's own, which a wide set absorbs without emptying.
      for (SourceBound* other : sources_) other->record_.is_first_set &= !other->is_truechimer();
      state_.count_withdrawal();
      withdrawal_time_ = assessment_time_;
    }
    has_new_suspect |= is_newly_suspect;
    has_suspect_ |= source->is_suspect() || (had_suspect && source->record_.contradicted_set);
  }
  for (SourceBound* source : sources_) {
    if (has_wrong_set && source->link_) source->link_->roll_back_calibration();
  }
  if (!has_new_suspect && has_suspect_ == had_suspect) return;
  for (SourceBound* source : sources_) {
    source->has_recent_pulse_ = false;
    // The new suspect may be the truechimer that corroborated a refusal.
    if (Refusal* const refusal = source->record_.find_refusal())
      refusal->is_corroborated &= !has_new_suspect;
    if (source->link_) source->link_->restart_recent_set(has_suspect_);
  }
}

// Rule 3.
void SourceCombiner::compare_with_checkpoint(MonotonicTime now, SourceBound& source) const {
  const Checkpoint& checkpoint = history_.value().get_checkpoint();
  SourceRecord& record = source.record_;
  source.checkpoint_rate_ppb_ = checkpoint.set.get_rate_ppb().get_midpoint();
  if (record.floor_change_time < checkpoint.time) record.earlier_floors_ns.reset();
  const TimeSet& set = record.set.value();
  auto* const suspect = record.find_state<Suspect>();
  // The offset of a refusal may be outdated, so a checkpoint that is narrower judges the repair.
  if (suspect != nullptr && suspect->reverted_refusal && suspect->expected_set &&
      checkpoint.set.extrapolate(set.get_anchor()).get_radius_ns() <
          suspect->expected_set->extrapolate(set.get_anchor()).get_radius_ns())
    suspect->expected_set.reset();
  if (!set.overlaps(checkpoint.set)) {
    source.refuse_set(now, checkpoint.set);
  } else if (suspect != nullptr && suspect->expected_set && !set.overlaps(*suspect->expected_set) &&
             checkpoint.set.get_anchor() + kMaxCheckpointDelay <
                 suspect->expected_set->get_anchor()) {
    // After an outage or a dispute, the checkpoint stays too wide to show a step for a horizon.
    source.refuse_set(now, record.get_expected_set());
  } else if (const Refusal* const refusal = record.find_refusal();
             refusal != nullptr && refusal->is_refuted_by(set, checkpoint.set)) {
    source.end_refusal();
    source.set_start_ = now;
  } else if (suspect != nullptr && now >= source.set_start_ + kHorizon) {
    source.clear_suspicion();
    source.clear_time_ = now;
  }
  source.detect_faults(now, checkpoint.set);
  if (Refusal* const refusal = record.find_refusal()) {
    refusal->is_adoptable = !refusal->is_corroborated && record.steps_removed > 0 &&
                            is_independent_source(now, source) && !source.has_refuted_floor_ &&
                            !may_be_rerouted(source);
  }
}

// Rule 9. A repair during a restart or an outage empties no set, so no second step cancels the
// first. A wide set can refute the estimate and still allow the real step.
void SourceCombiner::limit_covered_step(SourceBound& source) const {
  const MeasuredStep step = source.detector_.get_step();
  if (step.size_ns == 0 || !source.is_truechimer() || !source.is_current()) return;
  MeasuredStep limited_step = step;
  for (const SourceBound* other : sources_) {
    if (!other->is_truechimer() || !other->is_current() ||
        other->record_.grandmaster == source.record_.grandmaster ||
        other->detector_.get_step().size_ns != 0)
      continue;
    const Interval offset_ns = source.get_set().value().compute_offset_ns(other->get_set().value());
    if (offset_ns.contains(0)) limited_step.size_ns = offset_ns.clamp(limited_step.size_ns);
  }
  if (limited_step.size_ns != step.size_ns) source.detector_.restore_step(limited_step);
}

// Rule 3. Unlike the checkpoint, a current truechimer's set has not grown since the refusal.
void SourceCombiner::compare_with_truechimers(MonotonicTime now, SourceBound& source) const {
  Refusal* const refusal = source.record_.find_refusal();
  if (refusal == nullptr) return;
  const TimeSet& set = source.get_set().value();
  bool is_refuted = false;
  bool is_contradicted = false;
  for (const SourceBound* other : sources_) {
    if (!other->is_truechimer()) continue;
    const TimeSet& trusted = other->get_set().value();
    const bool is_conflicting = !set.overlaps(trusted);
    if (is_conflicting) refusal->conflicting_keys.insert(other->record_.key);
    if (!other->is_current()) continue;
    refusal->record_offset(set, source.compute_margin_ns(), trusted);
    is_refuted |= refusal->is_refuted_by(set, trusted) || refusal->is_outweighed_by(set, trusted);
    is_contradicted |= is_conflicting;
  }
  update_timer(source.agreement_start_, now, is_refuted && !is_contradicted);
  if (source.agreement_start_ <= now - kHorizon) source.clear_suspicion();
}

// Rule 5. A truechimer in holdover has no lease, but its set is as true as any.
void SourceCombiner::corroborate_refusals(OscillatorTime now) {
  for (const SourceBound* other : sources_) {
    if (!other->is_answering_ || !other->is_truechimer()) continue;
    const std::optional<TimeSet> recent_set = other->compute_recent_set(now);
    for (SourceBound* source : sources_) {
      Refusal* const refusal = source->record_.find_refusal();
      if (recent_set && refusal != nullptr && source->get_set())
        refusal->is_corroborated |= !recent_set->overlaps(source->get_set().value());
    }
  }
}

// Rule 4. Two grandmasters outvote a truechimer. If one side of a disagreement falls silent, its
// set would grow until it agrees, so both sides are refused.
void SourceCombiner::assess_disagreement(MonotonicTime now) {
  has_disagreement_ = false;
  const auto get_time = [](const SourceBound* source) {
    return source->record_.followed_set.value_or(source->get_set().value());
  };
  std::vector<std::pair<SourceBound*, const SourceBound*>> refusals;
  for (SourceBound* source : sources_) {
    if (!source->is_truechimer()) continue;
    const SourceBound* conflicting_source = nullptr;
    for (const SourceBound* other : sources_) {
      if (!other->is_truechimer() || get_time(source).overlaps(get_time(other))) continue;
      const bool are_current = source->is_current() && other->is_current();
      if (!are_current && !(source->is_disagreeing() && other->is_disagreeing())) continue;
      if (!are_current || (conflicting_source != nullptr &&
                           conflicting_source->record_.grandmaster != other->record_.grandmaster))
        refusals.emplace_back(source, other);
      conflicting_source = other;
    }
    std::get<Truechimer>(source->record_.state).is_disagreeing = conflicting_source != nullptr;
    has_disagreement_ |= conflicting_source != nullptr;
  }
  for (const auto& [source, conflicting_source] : refusals) {
    source->refuse_set(now, get_time(conflicting_source))
        .conflicting_keys.insert(conflicting_source->record_.key);
  }
}

// Rule 7.
void SourceCombiner::apply_majority(Instant now) {
  std::vector<SourceBound*> voters;
  std::vector<Vote> votes;
  ReferenceTime origin;
  for (SourceBound* source : sources_) {
    source->has_link_fault_ = false;
    source->record_.is_first_set = source->break_time_ <= now.monotonic - kHorizon;
    if (!source->is_answering_ || !source->polygon_) {
      source->discard_set();
      continue;
    }
    if (!source->record_.is_first_set) continue;
    const TimeSet set = source->polygon_->compute_box(now.oscillator);
    if (voters.empty()) origin = set.compute_midpoint().time;
    voters.push_back(source);
    votes.push_back({set.compute_error_ns(origin), source->served_.branch});
  }
  const std::optional<Interval> majority_ns = find_majority(votes);
  has_majority_ = majority_ns || voters.empty();
  for (std::size_t index = 0; index < voters.size(); ++index) {
    SourceBound& voter = *voters[index];

    if (majority_ns && majority_ns->overlaps(votes[index].time_ns)) {
      // A lone vote is its own majority, which is no evidence against a refusal. A conflicting
      // source has a horizon to vote again, from when both can have a grandmaster.
      const bool awaits_conflicting_source = is_single_vote(votes) &&
                                             voter.record_.find_refusal() != nullptr &&
                                             voter.suspicion_time_ > now.monotonic - kHorizon;
      if (awaits_conflicting_source && !voter.has_chain_) voter.suspicion_time_ = now.monotonic;
      if (!voter.has_missed_checkpoint() && !awaits_conflicting_source) voter.clear_suspicion();
    } else {
      voter.refuse_set(now.monotonic, std::nullopt, true);
    }
  }
}

int SourceCombiner::count_current(bool is_suspect) const {
  return static_cast<int>(std::ranges::count_if(sources_, [&](const SourceBound* source) {
    return source->is_current() && source->is_suspect() == is_suspect;
  }));
}

// A change of route can move all links alike, but only as far as it changes their floors.
bool SourceCombiner::may_be_rerouted(const SourceBound& suspect) const {
  if (!suspect.record_.earlier_floors_ns || !history_) return false;
  const double change_ns =
      suspect.record_.earlier_floors_ns->shift(-suspect.record_.floor_ns).get_magnitude();
  return suspect.get_set()
      .value()
      .compute_offset_ns(history_->get_checkpoint().set)
      .widen(change_ns)
      .contains(0);
}

// A relay that first locked after the checkpoint only repeats its grandmaster.
bool SourceCombiner::is_independent_source(MonotonicTime now, const SourceBound& source) const {
  // Only a majority of first sets outweighs a truechimer that contradicted them.
  if (is_corroborated(source.record_) && !source.record_.is_first_set) return false;
  return history_ && now - std::chrono::seconds{source.served_.lock_age_s + 1LL} <
                         history_->get_checkpoint().time;
}

const SourceBound* SourceCombiner::find_adoptable_suspect() const {
  const auto suspect = std::ranges::find_if(sources_, [&](const SourceBound* source) {
    return source->is_current() && may_adopt(*source);
  });
  if (suspect == sources_.end()) return nullptr;
  // Without a checkpoint, nothing speaks for a refused source against one that was not refused.
  const bool has_conflicting_source =
      !history_ && std::ranges::any_of(sources_, [&](const SourceBound* source) {
        return source->is_current() && !source->has_missed_checkpoint() &&
               !source->get_set().value().overlaps((*suspect)->get_set().value());
      });
  return has_conflicting_source ? nullptr : *suspect;
}

// A truechimer may be too wide either to lock the node or to clear anyone.
bool SourceCombiner::is_adoption_timeout_running() const {
  const SourceBound* const suspect = find_adoptable_suspect();
  if (suspect == nullptr) return false;
  return !history_ || std::ranges::none_of(sources_, [&](const SourceBound* source) {
    return source->is_current() && !source->is_suspect() &&
           (source->is_usable_ || !source->get_set().value().overlaps(suspect->get_set().value()));
  });
}

// Rule 5. Sets that restarted at a fault can miss a checkpoint from before it only after they were
// cleared. Their agreement counts from their start.
bool SourceCombiner::has_agreed_for_horizon(MonotonicTime now) const {
  if (agreement_start_ <= now - kHorizon) return true;
  const auto was_cleared = [](const SourceBound* source) {
    return source->clear_time_ > source->set_start_;
  };
  return agreed_set_ && history_ && std::ranges::any_of(sources_, was_cleared) &&
         std::ranges::all_of(sources_, [&](const SourceBound* source) {
           return !source->is_current() || (source->set_start_ <= now - kHorizon &&
                                            source->break_time_ > history_->get_checkpoint().time);
         });
}

// Rule 5, and the majority of first sets of rule 7.
void SourceCombiner::update_adoption(Instant now) {
  const int truechimer_count = count_current(false);
  const int suspect_count = count_current(true);
  std::optional<TimeSet> common;
  std::optional<TimeSet> hull;
  ClockIdentity grandmaster = 0;
  int voter_count = 0;
  bool spans_grandmasters = false;
  bool are_all_relays = true;
  bool excludes_rerouting = false;
  int independent_count = 0;
  bool is_confirmed = false;
  for (const SourceBound* source : sources_) {
    const SourceRecord& voter = source->record_;
    if (!source->can_vote(truechimer_count > 0) || !may_adopt(*source)) continue;
    const TimeSet set = voter.set.value().extrapolate(now.oscillator);
    if (voter_count++ == 0) {
      common = set;
      grandmaster = voter.grandmaster;
    }
    if (common) common = common->intersect(set);
    hull = hull.value_or(set).compute_hull(set);
    spans_grandmasters |= voter.grandmaster != grandmaster;
    are_all_relays &= voter.steps_removed > 0;
    agreement_start_ = std::max(agreement_start_, source->set_start_);
    if (may_be_rerouted(*source)) continue;
    excludes_rerouting = true;
    if (is_independent_source(now.monotonic, *source)) {
      ++independent_count;
      is_confirmed |= source->served_.is_confirmed && !is_corroborated(voter);
    }
  }
  const bool is_agreed =
      common && excludes_rerouting &&
      (spans_grandmasters || (are_all_relays && independent_count > 0)) &&
      (truechimer_count == 0 || 2 * voter_count > truechimer_count + suspect_count);
  const bool was_published = agreed_set_.has_value();
  agreed_set_ = is_agreed && spans_grandmasters && truechimer_count == 0 ? hull : std::nullopt;
  if (was_published && !agreed_set_) state_.count_withdrawal();
  update_timer(agreement_start_, now.monotonic, is_agreed);
  update_timer(timeout_start_, now.monotonic, is_adoption_timeout_running());
  if (has_agreed_for_horizon(now.monotonic) &&
      (spans_grandmasters || is_confirmed || independent_count > 1)) {
    adopt_set(now.monotonic, hull.value(), truechimer_count > 0);
  } else if (timeout_start_ <= now.monotonic - kAdoptionTimeout) {
    adopt_suspect(now);
  }
}

bool SourceCombiner::adopt_suspect(Instant now) {
  const SourceBound* const suspect = find_adoptable_suspect();
  if (suspect == nullptr) return false;
  adopt_set(now.monotonic, suspect->get_set().value().extrapolate(now.oscillator), true);
  return true;
}

void SourceCombiner::adopt_set(MonotonicTime now, const TimeSet& set, bool is_revocation) {
  if (!history_) state_.first_lock_time = now;
  if (is_revocation) {
    state_.revocation_time = now;
    state_.count_withdrawal();
    edits_->add_shift(history_
                          ? set.compute_offset_ns(history_->get_checkpoint().set).get_magnitude()
                          : kMaxDeclarationErrorNs);
    edits_->add_revocation(RevocationOrigin::kLocal);
  } else if (history_ && withdrawal_time_ < history_->get_checkpoint().time) {
    // A second withdrawal would only restart the clients' horizons.
    state_.count_withdrawal();
  }
  history_.emplace(Checkpoint{set, now});
  agreed_set_.reset();
  ++adoption_count_;
  for (SourceBound* source : sources_) {
    source->record_.is_first_set = false;
    source->record_.contradicted_set.reset();
    source->set_disagreement({});
    source->detector_.restore_step({});
    if (!source->is_answering_ || !source->polygon_) {
      // Its set is as old as the checkpoint that has just proved wrong.
      source->discard_set();
      source->discard_calibrations();
      if (source->is_suspect()) source->end_refusal();
    } else if (set.overlaps(source->get_set().value())) {
      source->clear_suspicion();
      source->record_.is_used = true;
    } else {
      if (source->record_.find_refusal() != nullptr) source->record_.state = Refused{};
      source->refuse_set(now, set);
      source->discard_calibrations();
    }
  }
}

// Between relays, sets flow only away from the grandmaster, so none returns to its origin.
bool SourceCombiner::is_upstream(const SourceBound& source) const {
  return source.record_.grandmaster == state_.grandmaster &&
         (!is_relay_ || source.record_.steps_removed <= state_.steps_removed);
}

// Rule 8. A relay that is cut off from its grandmaster may still rest on a revoked limit.
bool SourceCombiner::may_narrow(const SourceBound& source) const {
  return source.is_truechimer() && is_upstream(source) &&
         (source.record_.steps_removed == 0 || (source.is_answering_ && source.has_chain_) ||
          source.record_.chain_time >= state_.revocation_time);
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

// Rule 10.
TimeSet SourceCombiner::restore_width(const TimeSet& set) {
  for (const SourceBound* source : sources_) {
    if (may_narrow(*source)) width_restorer_.add_source(source->detector_);
  }
  return width_restorer_.widen_set(set);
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
    // After a restart or a gap, the node's own set is the only evidence of the route.
    if (source == active && source->is_truechimer() && !source->link_->find_route_calibration()) {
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
  ServedTime served{.time = own_set, .withdrawal_count = state_.withdrawal_count};
  for (SourceBound* source : sources_) {
    const std::optional<TimeSet> set = source->update_disagreement(common_set);
    if (!set) continue;
    served.time = served.time.compute_hull(*set);
    has_alarm_ = has_disagreement_ = true;
  }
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
  calibrate_links(active, served.time);
  describe_active_source(now, active, own_set, served);
  return TimeResult{own_set, served};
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
