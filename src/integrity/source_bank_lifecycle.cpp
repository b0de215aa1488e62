// What a source bank keeps and revokes at a reload, a restart and a loss of time.
#include <utility>

#include "integrity/source_bank.hpp"

namespace synctree {

void SourceBank::set_sources(std::vector<SourceBound*> sources) {
  const std::vector<SourceBound*> previous = std::exchange(sources_, std::move(sources));
  for (const SourceBound* source : previous) {
    if (std::ranges::count(sources_, source) == 0) removed_sources_.push_back(source->state_);
  }
  for (SourceBound* source : sources_) {
    if (std::ranges::count(previous, source) == 0) restore_source(*source);
  }
}

void SourceBank::restore_source(SourceBound& source) {
  const auto record =
      std::ranges::find(removed_sources_, source.state_.evidence.key, &SourceRecord::get_key);
  if (record == removed_sources_.end()) return;
  source.state_ = *record;
  if (record->set && !record->is_revoked) source.polygon_.emplace(*record->set);
  source.set_start_ = source.use_time_ = assessment_time_;
  removed_sources_.erase(record);
  if (!source.state_.evidence.refusal) return;
  // The opponents are not stored, so any other source may be one.
  for (const SourceBound* other : sources_) {
    if (other != &source && other->state_.evidence.has_answered)
      source.add_opponent(other->state_.get_key());
  }
  for (const SourceRecord& other : removed_sources_) {
    if (other.evidence.has_answered) source.add_opponent(other.get_key());
  }
}

void SourceBank::restore_record(MonotonicTime now, const BankRecord& record) {
  if (record.checkpoint) history_.emplace(*record.checkpoint);
  state_ = record.state;
  assessment_time_ = now;
  removed_sources_ = record.sources;
  for (SourceBound* source : sources_) restore_source(*source);
}

BankRecord SourceBank::export_record() const {
  BankRecord record{.state = state_};
  if (history_) record.checkpoint = history_->get_checkpoint();
  record.sources.reserve(sources_.size() + removed_sources_.size());
  for (const SourceBound* source : sources_) record.sources.push_back(source->state_);
  record.sources.insert(record.sources.end(), removed_sources_.begin(), removed_sources_.end());
  return record;
}

bool SourceBank::take_record_change() {
  bool has_changed = std::exchange(had_checkpoint_, history_.has_value()) != history_.has_value();
  for (SourceBound* source : sources_) has_changed |= source->take_record_change();
  return has_changed;
}

// Rule 8. A source counts a revocation once for each use, so none circles in a ring of relays.
void SourceBank::revoke_checkpoint(MonotonicTime now, SourceRecord& source, Revocation revocation) {
  const bool was_used = std::exchange(source.is_used, false);
  if (!is_checkpoint_revoked()) {
    if (!was_used) return;
    state_.revoked_error_ns = 0;
    revoked_offset_ppb_ = HUGE_VAL;
  }
  if (was_used) state_.count_revocation(now);
  if (!history_) {
    // Nothing limits the earlier error, also for the denials of a later start.
    state_.revoked_error_ns = kMaxDeclarationErrorNs;
    if (std::exchange(shift_time_, now) != now) revoked_shift_ns_ = 0;
    revoked_shift_ns_ = std::max(revoked_shift_ns_, revocation.shift_ns);
    return;
  }
  for (SourceBound* other : sources_) other->disagreement_ns_.reset();
  state_.revoked_error_ns += revocation.error_ns;
  revoked_offset_ppb_ = std::min(revoked_offset_ppb_, revocation.max_offset_ppb);
  const auto [set, time] = history_->get_checkpoint();
  // A checkpoint that a start has just made from the page is revoked too.
  history_.emplace(Checkpoint{set.cover_jump(revocation.shift_ns), std::min(time, now - 1ns)});
}

// No limit is known to have changed, so the checkpoint keeps its rate, and with it the holdover.
void SourceBank::presume_revocation(SourceBound& source, double error_ns) {
  // The checkpoint still rests on the source, so `is_used` stays set for a later revocation.
  if (!source.state_.is_used || std::exchange(source.has_presumed_revocation_, true)) return;
  state_.revocation_count = advance_revocation_count(state_.revocation_count, true);
  ++state_.withdrawal_count;
  widen_checkpoint(error_ns);
}

void SourceBank::widen_checkpoint(double error_ns) {
  if (!history_) return;
  const auto [set, time] = history_->get_checkpoint();
  history_.emplace(Checkpoint{set.cover_jump(error_ns), time});
}

void SourceBank::exempt_from_revocation(MonotonicTime now, SourceRecord& source) const {
  if (source.chain_time >= state_.revocation_time) source.chain_time = now;
}

void SourceBank::extend_revocation(const std::optional<TimeSet>& set) {
  if (!set || !is_checkpoint_revoked()) return;
  state_.revoked_error_ns =
      std::max(state_.revoked_error_ns,
               set->compute_offset_ns(history_.value().get_checkpoint().set).get_magnitude());
}

void SourceBank::revoke_calibrations(std::uint64_t source_key) {
  for (SourceBound* source : sources_) {
    if (source->discard_calibrations(source_key)) source->revoke_set({source->state_.floor_ns});
  }
}

// A parent is also removed when it is right, so a source that it contradicted loses the benefit of
// its first set.
void SourceBank::erase_opponent(std::uint64_t source_key, bool is_removed) {
  for (SourceBound* source : sources_) {
    if (source->opponent_keys_ && source->opponent_keys_->erase(source_key) > 0 && is_removed)
      source->state_.is_first_set = false;
  }
}

// A removed parent's limits are no longer declared. Its refusal waits for its return.
void SourceBank::process_removals(MonotonicTime now) {
  for (SourceRecord& source : removed_sources_) {
    erase_opponent(source.evidence.key, true);
    if (source.is_used) {
      // No parent has time from a radio, so none has missed a removal of that radio.
      for (SourceBound* other : sources_) {
        if (!is_relay_) exempt_from_revocation(now, other->state_);
      }
      revoke_calibrations(source.evidence.key);
      const SourceLimits limits = source.evidence.limits.value_or(SourceLimits{});
      revoke_checkpoint(now, source, {limits.compute_max_path_error_ns(source.floor_ns)});
      extend_revocation(source.set);
      extend_revocation(source.inherited_cover);
    }
    source = SourceRecord::from_evidence(source.export_evidence());
    source.is_used = source.is_first_set = false;
  }
  std::erase_if(removed_sources_,
                [](const SourceRecord& source) { return !source.evidence.refusal; });
  while (removed_sources_.size() > kMaxRemovedSourceCount)
    removed_sources_.erase(removed_sources_.begin());
}

void SourceBank::process_revocations(MonotonicTime now) {
  process_removals(now);
  const auto find_revoked = [&] {
    return std::ranges::find_if(
        sources_, [](const SourceBound* source) { return source->revocation_.has_value(); });
  };
  for (auto revoked = find_revoked(); revoked != sources_.end(); revoked = find_revoked()) {
    SourceBound& source = **revoked;
    const Revocation revocation = std::exchange(source.revocation_, {}).value();
    if (revocation.is_presumed) {
      presume_revocation(source, revocation.error_ns);
      continue;
    }
    exempt_from_revocation(now, source.state_);
    erase_opponent(source.state_.evidence.key, false);
    source.extends_revocation_ |= source.state_.is_used;
    revoke_checkpoint(now, source.state_, revocation);
    revoke_calibrations(source.state_.evidence.key);
  }
  // A parent does not say how wrong it may have been, but its next set shows that.
  for (SourceBound* source : sources_) {
    if (!source->state_.is_revoked && std::exchange(source->extends_revocation_, false))
      extend_revocation(source->get_set());
  }
}

// A source that was never seen to jump may have been right, and the revoked checkpoint wrong.
bool SourceBank::has_only_revoked_opponents(const SourceBound& source) const {
  const std::optional<Refusal>& refusal = source.state_.evidence.refusal;
  return refusal && source.state_.is_first_set && source.is_current() && source.opponent_keys_ &&
         source.opponent_keys_->empty() &&
         std::abs(refusal->get_gap_ns()) <= state_.revoked_error_ns &&
         source.get_set().value().overlaps(history_.value().get_checkpoint().set);
}

void SourceBank::end_revoked_refusals(MonotonicTime now) {
  for (SourceBound* source : sources_) {
    if (!has_only_revoked_opponents(*source)) continue;
    source->end_refusal();
    source->set_start_ = now;
  }
}

// The limit cuts a set's rates, so such a checkpoint reaches it on the side of the true rate.
bool SourceBank::exceeds_revoked_offset(const TimeSet& set) const {
  const TimeSet& checkpoint = history_.value().get_checkpoint().set;
  const Interval rate_ppb = set.get_rate_ppb();
  const double sign = rate_ppb.low > 0 ? 1 : -1;
  const double edge_ppb = checkpoint.get_rate_ppb().scale(sign).high;
  return edge_ppb >= revoked_offset_ppb_ && rate_ppb.scale(sign).low > edge_ppb &&
         rate_ppb.get_magnitude() <= set.get_limits().max_offset_ppb &&
         checkpoint.compute_offset_ns(set).widen(state_.revoked_error_ns).contains(0);
}

// An edit of `tai_offset_s` has a shift of seconds even if it moves no time, as at a leap second.
// A smaller offset therefore has another cause.
bool SourceBank::is_explained_by_shift(const SourceBound& source) const {
  constexpr double kMaxRoundingFactor = 1.25;  // Of a shift on the wire.
  const std::optional<TimeSet>& set = source.get_set();
  if (source.parent_shift_ns_ == 0 || !set || !is_checkpoint_revoked()) return false;
  const Interval offset_ns = set->compute_offset_ns(history_.value().get_checkpoint().set);
  return offset_ns.widen(source.parent_shift_ns_).contains(0) &&
         offset_ns.get_magnitude() * kMaxRoundingFactor >= source.parent_shift_ns_;
}

void SourceBank::review_revoked_refusal(MonotonicTime now, SourceBound& source) {
  const std::optional<Refusal>& refusal = source.state_.evidence.refusal;
  if (!refusal || !source.is_current() || count_current(false) > 0) return;
  const TimeSet& set = source.get_set().value();
  const auto refutes_refusal = [&](const SourceBound* other) {
    return other->is_current() && !other->state_.evidence.refusal &&
           refusal->is_refuted_by(set, other->get_set().value());
  };
  if (exceeds_revoked_offset(set)) {
    const auto [checkpoint, time] = history_.value().get_checkpoint();
    history_.emplace(Checkpoint{checkpoint.compute_hull(set), time});
    revoked_offset_ppb_ = HUGE_VAL;
  } else if (!has_only_revoked_opponents(source) ||
             std::ranges::none_of(sources_, refutes_refusal)) {
    return;
  }
  source.end_refusal();
  source.set_start_ = now;
}

void SourceBank::handle_oscillator_jump(double max_jump_ns, JumpKind kind) {
  widen_checkpoint(max_jump_ns);
  jump_time_ = MonotonicTime::max();
  for (SourceBound* source : sources_) {
    if (source->link_) source->link_->handle_jump(kind);
    source->has_recent_pulse_ = false;
    source->step_tracker_.reset();
    source->end_compression();
    for (std::optional<TimeSet>* set : source->state_.list_sets()) {
      if (*set) *set = (*set)->cover_jump(max_jump_ns);
    }
    if (source->is_truechimer() && kind == JumpKind::kPhaseAndRate) {
      source->restart_set();
      source->state_.set = source->get_set().value().cover_error(0);
    }
    if (source->polygon_) source->polygon_.emplace(source->get_set().value());
  }
}

void SourceBank::reset_time() {
  for (SourceBound* source : sources_)
    source->reset_time(history_ ? std::optional{history_->get_checkpoint().set} : std::nullopt);
  history_.reset();
  agreed_set_.reset();
  agreement_start_ = timeout_start_ = MonotonicTime::max();
  ++state_.withdrawal_count;
}

void SourceBank::clear_evidence() {
  // As at an adoption, the time served so far may have been wrong for longer than a horizon.
  if (is_relay_) {
    state_.count_revocation(assessment_time_);
    state_.revoked_error_ns = kMaxDeclarationErrorNs;
  }
  removed_sources_.clear();
  for (SourceBound* source : sources_) {
    if (is_relay_) source->state_.is_used = false;  // Its use is revoked once.
    source->clear_suspicion();
    source->discard_step();
    if (source->discard_calibrations()) source->revoke_set({source->state_.floor_ns});
    source->state_.evidence.lowered_floor.reset();
    source->state_.has_open_refutation = false;
    if (source->link_) source->link_->clear_refutation();
  }
}

}  // namespace synctree
