// How a source combiner finds and clears suspects: rules 2 to 4.
#include "integrity/source_combiner.hpp"

#include <utility>

namespace synctree {
namespace {

/// While a source narrows the node's set, the checkpoint is at most this much older than a horizon.
constexpr Duration kMaxCheckpointDelay = 3s;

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
  update_objections(now.monotonic);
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

int SourceCombiner::count_current(bool is_suspect) const {
  return static_cast<int>(std::ranges::count_if(sources_, [&](const SourceBound* source) {
    return source->is_current() && source->is_suspect() == is_suspect;
  }));
}

}  // namespace synctree
