// What a source combiner keeps and revokes at a reload, a restart and a loss of time.
#include <utility>

#include "integrity/source_combiner.hpp"

namespace synctree {

void SourceCombiner::set_sources(std::vector<SourceBound*> sources) {
  const std::vector<SourceBound*> previous = std::exchange(sources_, std::move(sources));
  for (const SourceBound* source : previous) {
    if (std::ranges::count(sources_, source) == 0)
      removed_sources_.push_back(source->export_record());
  }
  for (SourceBound* source : sources_) {
    if (std::ranges::count(previous, source) == 0) restore_source(*source);
  }
}

void SourceCombiner::restore_source(SourceBound& source) {
  const auto record = std::ranges::find(removed_sources_, source.record_.key, &SourceRecord::key);
  if (record == removed_sources_.end()) return;
  source.record_ = *record;
  source.detector_.restore_step(record->step);
  if (record->set && !record->is_revoked) source.polygon_.emplace(*record->set);
  source.set_start_ = source.use_time_ = assessment_time_;
  source.has_unknown_use_ = !record->has_answered;
  removed_sources_.erase(record);
}

void SourceCombiner::restore_record(MonotonicTime now, const CombinerRecord& record) {
  if (record.checkpoint) history_.emplace(*record.checkpoint);
  state_ = record.state;
  assessment_time_ = now;
  removed_sources_ = record.sources;
  if (frequency_reference_ && record.syntonized_set)
    frequency_reference_->restore_set(get_generation(), *record.syntonized_set);
  for (SourceBound* source : sources_) restore_source(*source);
}

CombinerRecord SourceCombiner::export_record() const {
  CombinerRecord record{.state = state_};
  if (history_) record.checkpoint = history_->get_checkpoint();
  record.sources.reserve(sources_.size() + removed_sources_.size());
  for (const SourceBound* source : sources_) record.sources.push_back(source->export_record());
  record.sources.insert(record.sources.end(), removed_sources_.begin(), removed_sources_.end());
  if (frequency_reference_)
    record.syntonized_set = frequency_reference_->export_set(get_generation());
  return record;
}

bool SourceCombiner::take_record_change() {
  bool has_changed = std::exchange(had_checkpoint_, history_.has_value()) != history_.has_value();
  for (SourceBound* source : sources_) has_changed |= source->take_record_change();
  return has_changed;
}

// Rule 8. The checkpoint goes on finding the suspects that `shift_ns` does not explain.
void SourceCombiner::revoke_checkpoint(MonotonicTime now, double shift_ns, bool was_used) {
  if (was_used && history_ && !is_checkpoint_revoked())
    edit_step_.start_measurement(now, history_->get_checkpoint().set);
  if (was_used) state_.revocation_time = now;
  if (!history_ || (!was_used && !is_checkpoint_revoked())) return;
  for (SourceBound* source : sources_) source->set_disagreement({});
  const auto [set, time] = history_->get_checkpoint();
  const TimeSet widened = shift_ns < kMaxDeclarationErrorNs
                              ? set.cover_jump(shift_ns)
                              : set.cover_error(std::fdim(shift_ns, set.get_radius_ns()));
  // A checkpoint that a start has just made from the page is revoked too.
  history_.emplace(Checkpoint{widened, std::min(time, now - 1ns)});
}

void SourceCombiner::narrow_revoked_checkpoint(const std::vector<SourceBound*>& revoked_sources) {
  auto [set, time] = history_.value().get_checkpoint();
  for (SourceBound* source : sources_) {
    // This set only finds suspects, so a source of another grandmaster counts too.
    const bool is_independent =
        source->is_truechimer() && source->is_current() &&
        (!is_relay_ || source->record_.steps_removed <= state_.steps_removed);
    if (!(may_narrow(*source) || is_independent) || std::ranges::count(revoked_sources, source) > 0)
      continue;
    set = source->detector_.widen_for_step(source->get_set().value()).intersect(set).value_or(set);
  }
  history_.emplace(Checkpoint{set, time});
}

void SourceCombiner::widen_checkpoint(double error_ns) {
  if (!history_) return;
  const auto [set, time] = history_->get_checkpoint();
  history_.emplace(Checkpoint{set.cover_jump(error_ns), time});
}

void SourceCombiner::exempt_from_revocation(MonotonicTime now, SourceRecord& source) const {
  if (source.chain_time >= state_.revocation_time) source.chain_time = now;
}

void SourceCombiner::revoke_calibrations(std::uint64_t source_key) {
  for (SourceBound* source : sources_) {
    if (source->discard_calibrations(source_key)) source->revoke_set({source->record_.floor_ns});
  }
}

// A removed parent's limits are no longer declared. Its refusal waits for its return.
void SourceCombiner::process_removals(MonotonicTime now) {
  for (SourceRecord& source : removed_sources_) {
    if (source.is_used) {
      // No parent has time from a radio, so none has missed a removal of that radio.
      for (SourceBound* other : sources_) {
        if (!is_relay_) exempt_from_revocation(now, other->record_);
      }
      revoke_calibrations(source.key);
      revoke_checkpoint(now, kMaxDeclarationErrorNs, true);
      edits_->add_revocation(Revocation{});
    }
    source = SourceRecord::from_evidence(source.export_evidence());
    source.is_used = source.is_first_set = false;
  }
  std::erase_if(removed_sources_,
                [](const SourceRecord& source) { return source.find_refusal() == nullptr; });
  while (removed_sources_.size() > kMaxRemovedSourceCount)
    removed_sources_.erase(removed_sources_.begin());
}

// Rule 8. A source's revocation is counted once for each use, so none circles in a ring of relays.
void SourceCombiner::process_revocations(MonotonicTime now) {
  process_removals(now);
  for (SourceBound* source : sources_) {
    std::optional<ParentPremises>& premises = source->get_premises();
    if (!premises) continue;
    // An unused parent may be a descendant, through which a revocation would return for ever.
    Premises merged = premises->last;
    if (!source->record_.is_used && !source->has_unknown_use_) merged.revocation_time_ms = 0;
    edits_->merge_times(merged);
    if (is_future_edit(premises->known_time_ms, edits_->get_time())) premises->known_time_ms = 0;
  }
  const auto find_revoked = [&] {
    return std::ranges::find_if(
        sources_, [](const SourceBound* source) { return source->revocation_.has_value(); });
  };
  std::optional<RevocationOrigin> counted_origin;
  std::vector<SourceBound*> revoked_sources;
  double max_shift_ns = 0;
  for (auto revoked = find_revoked(); revoked != sources_.end(); revoked = find_revoked()) {
    SourceBound& source = *revoked_sources.emplace_back(*revoked);
    const auto [shift_ns, origin] = std::exchange(source.revocation_, {}).value();
    const bool was_used = std::exchange(source.record_.is_used, false);
    // After a loss of files, an edit time may be new only to this node, so each client judges it.
    if (was_used || origin == RevocationOrigin::kLocal ||
        (source.has_unknown_use_ && origin == RevocationOrigin::kParent))
      counted_origin = std::max(origin, counted_origin.value_or(origin));
    max_shift_ns = std::max(shift_ns, max_shift_ns);
    exempt_from_revocation(now, source.record_);
    for (SourceBound* other : sources_) other->review_edit(source.record_.key, shift_ns, was_used);
    revoke_checkpoint(now, shift_ns, was_used);
    revoke_calibrations(source.record_.key);
  }
  if (revoked_sources.empty() && state_.revocation_time != now) return;
  // A contradiction may have rested on either side's limits. One that remains is found again.
  for (SourceBound* source : sources_) {
    source->objection_ns_ = {};
    source->claim_objection_ = {};
  }
  edits_->add_shift(max_shift_ns);
  if (counted_origin) {
    edits_->add_revocation(*counted_origin);
    for (SourceBound* source : sources_) source->has_unknown_use_ = false;
  }
  if (is_checkpoint_revoked()) narrow_revoked_checkpoint(revoked_sources);
}

void SourceCombiner::handle_oscillator_jump(double max_jump_ns, JumpKind kind) {
  widen_checkpoint(max_jump_ns);
  edit_step_.end_measurement();
  cover_syntonized_jump(max_jump_ns);
  jump_time_ = MonotonicTime::max();
  for (SourceBound* source : sources_) {
    if (source->link_) source->link_->handle_jump(kind);
    source->has_recent_pulse_ = false;
    source->detector_.end_measurement();
    source->detector_.discard_joint_set();
    source->end_compression();
    source->record_.convert_sets([&](const TimeSet& set) { return set.cover_jump(max_jump_ns); });
    if (source->is_truechimer() && kind == JumpKind::kPhaseAndRate) {
      source->restart_set();
      source->record_.set = source->get_set().value().cover_error(0);
    }
    if (source->polygon_) source->polygon_.emplace(source->get_set().value());
  }
}

void SourceCombiner::reset_time() {
  for (SourceBound* source : sources_)
    source->reset_time(history_ ? std::optional{history_->get_checkpoint().set} : std::nullopt);
  history_.reset();
  edit_step_.discard_step();
  agreed_set_.reset();
  agreement_start_ = timeout_start_ = MonotonicTime::max();
  state_.count_withdrawal();
}

void SourceCombiner::clear_evidence() {
  if (frequency_reference_) frequency_reference_->clear_contradiction();
  // As at an adoption, the time served so far may have been wrong for longer than a horizon.
  if (is_relay_) {
    state_.revocation_time = assessment_time_;
    edits_->add_revocation(RevocationOrigin::kLocal);
  }
  removed_sources_.clear();
  for (SourceBound* source : sources_) {
    if (is_relay_) source->record_.is_used = false;  // Its use is revoked once.
    source->clear_suspicion();
    source->detector_.restore_step({});
    if (source->discard_calibrations()) source->revoke_set({source->record_.floor_ns});
    source->record_.lowered_floor.reset();
    source->record_.has_open_refutation = false;
    if (source->link_) source->link_->clear_refutation();
  }
}

}  // namespace synctree
