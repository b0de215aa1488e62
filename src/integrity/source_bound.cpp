#include "integrity/source_bound.hpp"

#include <utility>

#include "proof/compose.hpp"

namespace synctree {
namespace {

/// A lease outlasts a break in its chain by less than this.
constexpr Duration kMaxChainDelay = 2s;

/// Assigns `value`, and returns whether that changed `variable`.
template <typename Value>
bool update_value(Value& variable, Value value) {
  return std::exchange(variable, value) != value;
}

/// The same, but the first value is no change.
bool update_count(std::optional<std::uint8_t>& count, std::uint8_t value) {
  return std::exchange(count, value).value_or(value) != value;
}

}  // namespace

void SourceBound::declare_limits(const SourceLimits& limits) {
  const SourceLimits earlier = std::exchange(state_.evidence.limits, limits).value_or(limits);
  if (const auto revocation = find_revocation(limits, earlier, state_.floor_ns))
    revoke_set(*revocation);
}

void SourceBound::start_link(const LinkLimits& limits) {
  stored_survey_ns_ = export_survey_ns();
  link_.emplace(limits, export_calibrations()).restore_survey(stored_survey_ns_);
  link_->restore_refutation(state_.evidence.lowered_floor, state_.has_open_refutation);
  break_count_ = refutation_count_ = floor_change_count_ = 0;
  link_->restart_recovery_set(compression_ != nullptr);
}

std::optional<Interval> SourceBound::export_survey_ns() const {
  const FloorSurvey* const survey = link_ ? link_->get_survey() : nullptr;
  return survey != nullptr ? survey->export_range_ns() : stored_survey_ns_;
}

RouteCalibrations SourceBound::export_calibrations() const {
  const Calibration* const calibration = link_ ? link_->get_calibration() : nullptr;
  return calibration != nullptr ? calibration->get_routes() : stored_calibrations_;
}

bool SourceBound::discard_calibrations(std::optional<std::uint64_t> source_key) {
  erase_dependent_routes(stored_calibrations_, source_key);
  if (!link_ || !link_->discard_calibrations(source_key)) return false;
  withdraw_set();
  return true;
}

SourceKeys SourceBound::list_source_keys() const {
  SourceKeys keys = link_ ? link_->list_source_keys() : SourceKeys{};
  keys.insert(state_.evidence.key);
  return keys;
}

// Rule 2.
void SourceBound::process_link_events(Instant now, bool has_link_cover) {
  const LinkBound& link = link_.value();
  has_link_fault_ |= refutation_count_ != link.get_refutation_count();
  if (update_value(break_count_, link.get_break_count())) {
    break_time_ = now.monotonic;
    handle_empty_set(now.monotonic);
  }
  if (update_value(refutation_count_, link.get_refutation_count())) withdraw_set();
  const bool has_new_floor = update_value(floor_change_count_, link.get_floor_change_count());
  if (has_new_floor && state_.evidence.refusal) state_.evidence.refusal->has_new_margin = true;
  state_.evidence.lowered_floor = link.get_lowered_floor();
  state_.has_open_refutation = link.has_open_refutation();
  // A fault of an oscillator can lower a surveyed floor slightly. That link keeps its vote.
  has_refuted_floor_ = (has_link_cover && link.is_floor_lowered()) || state_.has_open_refutation;
  if (has_new_floor) cancel_measurement();
  if (state_.earlier_floors_ns && is_surveying()) state_.floor_change_time = now.monotonic;
  if (has_new_floor || has_link_cover || has_refuted_floor_) {
    state_.floor_change_time = now.monotonic;
    const Interval floor_ns{state_.floor_ns, state_.floor_ns};
    state_.earlier_floors_ns = floor_ns.compute_hull(state_.earlier_floors_ns.value_or(floor_ns));
  }
  if (!has_refuted_floor_) state_.floor_ns = link.get_floor_ns();
}

// Rules 2 and 8.
void SourceBound::process_parent_events(const ServedTime& served) {
  if (update_count(state_.withdrawal_count, served.withdrawal_count)) {
    withdraw_set();
    state_.expected_set.reset();
    state_.is_disagreeing = false;
  }
  process_revocation_count(served.revocation_count, served.time.get_radius_ns());
}

void SourceBound::process_revocation_count(std::uint8_t count, double radius_ns) {
  if (update_count(state_.evidence.revocation_count, count) && count != 0)
    revoke_parent_time(radius_ns, count >= kFirstPresumedCount);
}

void SourceBound::revoke_parent_time(double radius_ns, bool is_presumed) {
  if (!is_presumed) discard_calibrations();
  revoke_set({.error_ns = radius_ns, .is_presumed = is_presumed});
}

void SourceBound::update_set(Instant now, const ServedTime& served,
                             const GrandmasterData& grandmaster, bool has_lease) {
  const LinkBound& link = link_.value();
  const std::optional<LinkSet> link_cover = link.compute_cover(now.oscillator);
  process_link_events(now, link_cover.has_value());
  process_parent_events(served);

  // Rule 6: if the parent's links broke together with this one, its own oscillator has jumped.
  const bool used_parent_suspect = state_.trusts_parent_suspect;
  if (served.follows_suspect) {
    // Without a lease, the parent's suspect may be this node.
    state_.trusts_parent_suspect |= has_lease && break_time_ > now.monotonic - kHorizon;
  } else if (has_lease) {
    state_.trusts_parent_suspect = false;
  }
  if (state_.trusts_parent_suspect && !used_parent_suspect) withdraw_set();
  served_ = served;
  has_lease_ = has_lease;
  has_chain_ = has_lease || grandmaster.quality.clock_class == kClassGrandmasterHoldover;
  if (has_chain_) state_.chain_time = std::max(state_.chain_time, now.monotonic - kMaxChainDelay);

  // A link to a steered clock ages much faster than the polygon, so it is composed before it ages.
  const std::optional<LinkSet> link_set =
      link.compute_set(served.max_steering_ppb > 0 ? link.get_exchange_time() : now.oscillator);
  if (!link_set) return;
  const TimeSet composed = compose_link(*link_set);
  // One set never mixes two grandmasters.
  if (update_value(state_.grandmaster, grandmaster.identity)) restart_set();
  state_.steps_removed = grandmaster.steps_removed;
  narrow_set(now, composed);
  width_deficit_ns_ =
      std::fdim(link.compute_margin_ns() + estimate_round_trip_ns(),
                2 * std::min(link_set->get_radius_ns(), state_.set.value().get_radius_ns()));

  state_.inherited_cover.reset();
  state_.followed_set.reset();
  if (link_cover) {
    state_.inherited_cover = compose_link(*link_cover);
  } else if (served.followed_time && !uses_parent_suspect()) {
    // After a revocation the two are equal, for clients that know no other signal.
    if (served.follows_suspect || served.followed_time != served.time)
      state_.inherited_cover = composed;
    if (!served.follows_suspect)
      state_.followed_set = compose_sets(*link_set, *served.followed_time, local_limits_);
  }
}

void SourceBound::add_pulse(Instant now, const TimeSet& pulse, ClockIdentity identity) {
  // A receiver that acquires the signal again may give another time.
  if (!is_answering_ && is_suspect()) withdraw_set();
  state_.grandmaster = identity;
  served_.time = pulse;
  if (!has_recent_pulse_ || !recent_pulses_->apply_box(pulse))
    recent_pulses_ = std::make_unique<PhaseSet<ReferenceTime>>(pulse);
  has_lease_ = has_recent_pulse_ = true;
  narrow_set(now, pulse);
}

void SourceBound::narrow_set(Instant now, const TimeSet& set) {
  if (polygon_ && !polygon_->apply_box(set)) handle_empty_set(now.monotonic);
  if (!polygon_) set_start_ = now.monotonic;
  if (!polygon_) min_width_ns_ = HUGE_VAL;
  // A polygon keeps the lowest assurance of its history, so a higher one replaces that history.
  if (!polygon_ || set.get_assurance() > state_.set.value().get_assurance()) polygon_.emplace(set);
  state_.set = polygon_->compute_box(now.oscillator);
  const bool lacks_floor = link_ && (is_surveying() || estimate_round_trip_ns() <= 0);
  min_width_ns_ =
      std::min(min_width_ns_, lacks_floor ? 2 * state_.set->get_radius_ns()
                                          : compute_margin_ns() + estimate_round_trip_ns());
  is_updated_ = state_.evidence.has_answered = true;
  is_cover_dismissed_ = state_.is_revoked = false;
  review_repair(now.monotonic);
  if (!review_margin()) return;
  // The polygon may hold constraints of the margin that has proved false.
  polygon_.emplace(set);
  state_.set = polygon_->compute_box(now.oscillator);
  set_start_ = now.monotonic;
}

// Rule 3.
bool SourceBound::review_margin() {
  if (!state_.evidence.refusal) return false;
  Refusal& refusal = *state_.evidence.refusal;
  // A survey in progress and a parent in holdover widen the margin only for a while.
  const bool is_margin_settled = has_lease_ && !is_surveying();
  if (is_margin_settled && std::exchange(refusal.has_new_margin, false) &&
      refusal.is_explained_by(compute_margin_ns())) {
    end_refusal();
    return true;
  }
  return false;
}

bool SourceBound::has_repaired_rate() const {
  const TimeSet& set = state_.set.value();
  const Interval rate_ppb = set.get_rate_ppb();
  const auto compute_distance_ppb = [&](Interval rates_ppb) {
    return checkpoint_rate_ppb_ ? std::abs(rates_ppb.get_midpoint() - *checkpoint_rate_ppb_) : 0;
  };
  for (const std::optional<TimeSet>& earlier : {state_.refused_set, state_.expected_set}) {
    if (!earlier ||
        (!checkpoint_rate_ppb_ && get_falseticker_reason() != FalsetickerReason::kOutvoted))
      continue;
    const Interval earlier_ppb = earlier->extrapolate(set.get_anchor()).get_rate_ppb();
    if (!rate_ppb.overlaps(earlier_ppb) &&
        compute_distance_ppb(rate_ppb) <= compute_distance_ppb(earlier_ppb))
      return true;
  }
  return disputed_rates_ppb_ && disputed_rates_ppb_->first.overlaps(rate_ppb) &&
         !disputed_rates_ppb_->second.overlaps(rate_ppb);
}

bool SourceBound::has_remaining_offset() const {
  const std::optional<Refusal>& refusal = state_.evidence.refusal;
  if (!refusal || !emptied_set_) return false;
  const TimeSet& set = state_.set.value();
  if (refusal->is_reverted_by(-emptied_set_->compute_offset_ns(set).clamp(0))) return false;
  const double slew_ppb =
      emptied_set_->get_rate_ppb().get_midpoint() - set.get_rate_ppb().get_midpoint();
  return slew_ppb * refusal->get_gap_ns() > 0 ||
         (has_expected_rate(set) && !set.overlaps(state_.expected_set.value_or(set)));
}

bool SourceBound::has_expected_rate(const TimeSet& set) const {
  return set.get_rate_ppb().overlaps(
      state_.expected_set.value_or(set).extrapolate(set.get_anchor()).get_rate_ppb());
}

void SourceBound::handle_repaired_rate() {
  cancel_measurement();
  if (!has_remaining_offset()) return end_refusal();
  state_.refused_set.reset();
  // An expected set that stems from the slew would count as another change of rate.
  if (has_repaired_rate()) state_.expected_set.reset();
}

// Rule 3. A step back ends the refusal at once, but its size shows only as the new set narrows.
void SourceBound::review_repair(MonotonicTime now) {
  std::optional<Refusal>& refusal = state_.evidence.refusal;
  if (!refusal && !reverted_refusal_) return;
  const TimeSet& set = state_.set.value();
  if (has_repaired_rate()) return handle_repaired_rate();
  double step_ns = 0;
  if (refusal && state_.refused_set) {
    step_ns = set.compute_offset_ns(*state_.refused_set).clamp(0);
    const std::optional<TimeSet> repaired_set =
        refusal->compute_repaired_set(*state_.refused_set, state_.floor_ns);
    if (refusal->is_reverted_by(step_ns)) {
      const std::optional<Refusal> reverted = has_missed_checkpoint() ? refusal : std::nullopt;
      end_refusal();
      if (!reverted) return;
      reverted_refusal_ = reverted;
    }
    if (step_ns != 0 && has_expected_rate(state_.refused_set.value_or(set)))
      state_.expected_set = repaired_set;
  }
  if (!state_.expected_set || set.overlaps(*state_.expected_set)) return;
  if (reverted_refusal_ || step_ns != 0) {
    if (reverted_refusal_) {
      refusal = std::exchange(reverted_refusal_, {});
      mark_suspect(now, FalsetickerReason::kMissedCheckpoint);
    }
    refusal.value().offset_ns.reset();
    state_.refused_set.reset();
  }
  refusal.value().record_offset(set, compute_margin_ns(), *state_.expected_set);
}

bool SourceBound::is_surveying() const {
  const FloorSurvey* const survey = link_ ? link_->get_survey() : nullptr;
  return survey != nullptr && survey->compute_progress() < 1;
}

double SourceBound::estimate_round_trip_ns() const {
  if (!link_) return 0;
  const FloorSurvey* const survey = link_->get_survey();
  const auto range_ns =
      survey != nullptr && survey->get_floor_ns() > 0 ? survey->export_range_ns() : std::nullopt;
  // Timestamp errors can put a round trip below the floor.
  return std::min(link_->get_lowest_round_trip_ns().value_or(0),
                  range_ns ? range_ns->high : link_->get_floor_ns());
}

double SourceBound::compute_margin_ns() const {
  return 2 * served_.time.get_radius_ns() + (link_ ? link_->compute_margin_ns() : 0);
}

void SourceBound::handle_empty_set(MonotonicTime now) {
  has_link_fault_ = true;
  if (polygon_) emptied_set_ = state_.set;
  const bool is_refused = state_.evidence.refusal.has_value();
  if (!is_refused && !state_.expected_set && polygon_) {
    const TimeSet& set = state_.set.value();
    state_.expected_set = set.extrapolate(set.get_anchor() - kHorizon);
  }
  mark_suspect(now, is_refused ? get_falseticker_reason() : FalsetickerReason::kBrokenLimits);
  withdraw_set();
}

void SourceBound::mark_suspect(MonotonicTime now, FalsetickerReason reason) {
  is_newly_suspect_ |= !is_suspect();
  state_.falseticker_reason = reason;
  state_.is_disagreeing = false;
  suspicion_time_ = now;
  agreement_start_ = MonotonicTime::max();
}

void SourceBound::refuse_set(MonotonicTime now, FalsetickerReason reason,
                             const std::optional<TimeSet>& trusted) {
  mark_suspect(now, has_missed_checkpoint() ? FalsetickerReason::kMissedCheckpoint : reason);
  // During a refusal, the expected set goes on measuring the offset.
  if (!state_.evidence.refusal) state_.expected_set.reset();
  Refusal& refusal = state_.evidence.refusal.emplace(state_.evidence.refusal.value_or(Refusal{}));
  refusal.is_inherited = false;
  reverted_refusal_.reset();
  if (trusted) refusal.record_offset(state_.set.value(), compute_margin_ns(), *trusted);
}

void SourceBound::add_opponent(std::uint64_t source_key) {
  if (!opponent_keys_) opponent_keys_.emplace();
  opponent_keys_->insert(source_key);
}

void SourceBound::end_refusal() {
  clear_suspicion();
  state_.falseticker_reason = FalsetickerReason::kBrokenLimits;
}

void SourceBound::clear_suspicion() {
  state_.falseticker_reason = FalsetickerReason::kNone;
  state_.evidence.refusal.reset();
  reverted_refusal_.reset();
  opponent_keys_.reset();
  disputed_rates_ppb_.reset();
  state_.refused_set.reset();
  state_.expected_set.reset();
}

void SourceBound::restart_set() {
  if (polygon_ && state_.evidence.refusal) {
    const TimeSet& set = state_.set.value();
    state_.refused_set = set.intersect(state_.refused_set.value_or(set)).value_or(set);
  }
  polygon_.reset();
  end_compression();
}

void SourceBound::withdraw_set() {
  restart_set();
  state_.is_first_set = false;
  is_withdrawn_ = true;
  if (!is_suspect()) state_.set.reset();
}

// Rule 8. The sets stay, widened, because the node may have to cover them while it has no reply.
void SourceBound::revoke_set(Revocation revocation) {
  restart_set();
  for (std::optional<TimeSet>* set : {&state_.set, &state_.inherited_cover, &state_.followed_set}) {
    if (*set) *set = (*set)->cover_error(revocation.error_ns + revocation.shift_ns);
  }
  state_.expected_set.reset();
  step_tracker_.reset();
  disagreement_ns_.reset();
  state_.is_revoked = true;
  has_recent_pulse_ = false;
  if (state_.evidence.refusal) state_.evidence.refusal->has_new_margin = true;
  const Revocation pending = revocation_.value_or(Revocation{.is_presumed = true});
  revocation_ = {pending.error_ns + revocation.error_ns, pending.shift_ns + revocation.shift_ns,
                 pending.is_presumed && revocation.is_presumed,
                 std::min(pending.max_offset_ppb, revocation.max_offset_ppb)};
}

void SourceBound::discard_set() {
  emptied_set_.reset();
  step_tracker_.reset();
  restart_set();
  for (std::optional<TimeSet>* set : state_.list_sets()) {
    if (set != &state_.refused_set) set->reset();
  }
}

void SourceBound::reset_time(const std::optional<TimeSet>& checkpoint) {
  // The jump that causes the reset may have restarted the set already.
  for (const std::optional<TimeSet>& set : {state_.expected_set, state_.refused_set, state_.set}) {
    if (!checkpoint || !set || !state_.evidence.refusal) continue;
    const Interval rate_ppb = checkpoint->extrapolate(set->get_anchor()).get_rate_ppb();
    if (!rate_ppb.overlaps(set->get_rate_ppb()))
      disputed_rates_ppb_.emplace(rate_ppb, set->get_rate_ppb());
  }
  break_time_ = MonotonicTime::min();
  if (link_) link_->reset_phase();
  discard_set();
  state_.refused_set.reset();
  has_recent_pulse_ = false;
  if (!state_.evidence.refusal) return;
  state_.evidence.refusal->is_inherited = true;
  if (!state_.export_evidence().refusal) end_refusal();
}

bool SourceBound::take_record_change() {
  return update_value(stored_fields_,
                      {state_.falseticker_reason, state_.is_used, state_.is_revoked,
                       state_.is_disagreeing, state_.has_open_refutation,
                       state_.inherited_cover.has_value(), state_.contradicted_set.has_value()});
}

std::optional<TimeSet> SourceBound::compute_recent_set(OscillatorTime now) const {
  if (!link_)
    return has_recent_pulse_ ? std::optional{recent_pulses_->compute_box(now)} : std::nullopt;
  const std::optional<LinkSet> link_set = link_->compute_recent_set(now);
  return link_set ? std::optional{compose_link(*link_set)} : std::nullopt;
}

TimeSet SourceBound::compose_link(const LinkSet& link) const {
  return compose_sets(link, uses_parent_suspect() ? served_.followed_time.value() : served_.time,
                      local_limits_);
}

}  // namespace synctree
