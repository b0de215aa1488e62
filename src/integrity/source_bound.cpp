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

void SourceBound::declare_limits(const SourceLimits& limits, Duration holdover_duration) {
  const SourceLimits earlier = std::exchange(record_.limits, limits).value_or(limits);
  const auto revocation = find_revocation(limits, earlier, record_.floor_ns, holdover_duration);
  // That limit cuts the rates of a set, so nothing limits the error that it has caused.
  if (limits.oscillator.max_offset_ppb > earlier.oscillator.max_offset_ppb) return revoke_set({});
  if (revocation) revoke_set(*revocation);
}

void SourceBound::start_link(const LinkLimits& limits) {
  stored_survey_ns_ = export_survey_ns();
  link_.emplace(limits, export_calibrations()).restore_survey(stored_survey_ns_);
  link_->restore_refutation(record_.lowered_floor, record_.has_open_refutation);
  break_count_ = refutation_count_ = floor_change_count_ = 0;
  link_->restart_recovery_set(detector_.is_compressed());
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
  keys.insert(record_.key);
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
  if (Refusal* const refusal = record_.find_refusal()) refusal->has_new_margin |= has_new_floor;
  record_.lowered_floor = link.get_lowered_floor();
  record_.has_open_refutation = link.has_open_refutation();
  // A fault of an oscillator can lower a surveyed floor slightly. That link keeps its vote.
  has_refuted_floor_ = (has_link_cover && link.is_floor_lowered()) || record_.has_open_refutation;
  if (has_new_floor) detector_.cancel_measurement();
  if (record_.earlier_floors_ns && is_surveying()) record_.floor_change_time = now.monotonic;
  if (has_new_floor || has_link_cover || has_refuted_floor_) {
    record_.floor_change_time = now.monotonic;
    const Interval floor_ns{record_.floor_ns, record_.floor_ns};
    record_.earlier_floors_ns = floor_ns.compute_hull(record_.earlier_floors_ns.value_or(floor_ns));
  }
  if (!has_refuted_floor_) record_.floor_ns = link.get_floor_ns();
}

// Rule 2.
void SourceBound::process_parent_events(const ServedTime& served) {
  if (update_count(record_.withdrawal_count, served.withdrawal_count) &&
      served.withdrawal_count != 0) {
    withdraw_set();
    record_.discard_expected_set();
    if (auto* const truechimer = record_.find_state<Truechimer>())
      truechimer->is_disagreeing = false;
  }
}

void SourceBound::revoke_parent_time(Revocation revocation) {
  discard_calibrations();
  record_.is_first_set = false;
  revoke_set(revocation);
}

void SourceBound::update_set(Instant now, const ServedTime& served,
                             const GrandmasterData& grandmaster, bool has_lease) {
  const LinkBound& link = link_.value();
  const std::optional<LinkSet> link_cover = link.compute_cover(now.oscillator);
  process_link_events(now, link_cover.has_value());
  process_parent_events(served);

  // Rule 6: if the parent's links broke together with this one, its own oscillator has jumped.
  const bool used_parent_suspect = record_.trusts_parent_suspect;
  if (served.follows_suspect) {
    // Without a lease, the parent's suspect may be this node.
    record_.trusts_parent_suspect |= has_lease && break_time_ > now.monotonic - kHorizon;
  } else if (has_lease) {
    record_.trusts_parent_suspect = false;
  }
  if (record_.trusts_parent_suspect && !used_parent_suspect) withdraw_set();
  served_ = served;
  has_lease_ = has_lease;
  has_chain_ = has_lease || grandmaster.quality.clock_class == kClassGrandmasterHoldover;
  if (has_chain_) record_.chain_time = std::max(record_.chain_time, now.monotonic - kMaxChainDelay);

  // A link to a steered clock ages much faster than the polygon, so it is composed before it ages.
  const std::optional<LinkSet> link_set =
      link.compute_set(served.max_steering_ppb > 0 ? link.get_exchange_time() : now.oscillator);
  if (!link_set) return;
  const TimeSet composed = compose_link(*link_set);
  // One set never mixes two grandmasters.
  if (update_value(record_.grandmaster, grandmaster.identity)) restart_set();
  record_.steps_removed = grandmaster.steps_removed;
  if (std::optional<ParentPremises>& premises = record_.premises) {
    premises->shift_base = premises->last.shift_sum;
    if (!record_.has_answered && has_chain_) {
      // No set of this source predates an older edit, even if the parent learns of that one later.
      const ReferenceTime earliest_time = composed.clamp(ReferenceTime::min(), 0).time -
                                          round_to_duration(kMaxDeclarationErrorNs) -
                                          kMaxChainDelay;
      premises->known_time_ms = std::max(premises->known_time_ms, to_edit_time(earliest_time));
    }
  }
  narrow_set(now, composed);
  if (SustainedWidth& width = detector_.get_sustained_width(); width.get_width_ns() > 0)
    width.limit_width(std::max(link.compute_margin_ns(false) + estimate_round_trip_ns(), 0.0));
  // A round trip below the floor is a timestamp error only until the link contradicts its limits.
  const double margin_ns = link.compute_margin_ns();
  detector_.add_link_width(
      2 * std::min(link_set->get_radius_ns(), record_.set.value().get_radius_ns()),
      margin_ns + estimate_round_trip_ns(),
      link.has_contradiction() ? margin_ns + link.get_floor_ns() : 0);

  record_.inherited_hull.reset();
  record_.followed_set.reset();
  if (link_cover) {
    record_.inherited_hull = compose_link(*link_cover);
  } else if (served.followed_time && !uses_parent_suspect()) {
    record_.inherited_hull = composed;
    if (!served.follows_suspect)
      record_.followed_set = compose_sets(*link_set, *served.followed_time, local_limits_);
  }
}

void SourceBound::add_pulse(Instant now, TimeSet pulse, ClockIdentity identity) {
  // A receiver that acquires the signal again may give another time.
  if (!is_answering_ && is_suspect()) withdraw_set();
  // Rule 2. A step empties one set, and a rate beyond the offset limit empties the next one too.
  exceeds_offset_limit_ |= polygon_ && is_suspect() && record_.set &&
                           now.monotonic < set_start_ + kHorizon && !record_.set->overlaps(pulse);
  if (exceeds_offset_limit_) {
    pulse = {pulse.get_anchor(),
             pulse.get_origin(),
             pulse.compute_error_ns(pulse.get_origin()),
             Interval{}.widen(drop_offset_limit(pulse.get_limits()).max_offset_ppb),
             pulse.get_limits(),
             pulse.get_assurance()};
  }
  record_.grandmaster = identity;
  served_.time = pulse;
  if (!has_recent_pulse_ || !recent_pulses_->apply_box(pulse))
    recent_pulses_ = std::make_unique<PhaseSet<ReferenceTime>>(pulse);
  has_lease_ = has_recent_pulse_ = true;
  narrow_set(now, pulse);
}

void SourceBound::narrow_set(Instant now, const TimeSet& set) {
  if (polygon_ && !polygon_->apply_box(set)) handle_empty_set(now.monotonic);
  const bool is_restarted = !polygon_;
  if (is_restarted) set_start_ = now.monotonic;
  // A polygon keeps the lowest assurance of its history, so a higher one replaces that history.
  if (!polygon_ || set.get_assurance() > record_.set.value().get_assurance()) polygon_.emplace(set);
  record_.set = polygon_->compute_box(now.oscillator);
  const bool lacks_floor = link_ && (is_surveying() || estimate_round_trip_ns() <= 0);
  detector_.add_width(lacks_floor ? 2 * record_.set->get_radius_ns()
                                  : compute_margin_ns() + estimate_round_trip_ns(),
                      is_restarted);
  is_updated_ = record_.has_answered = true;
  claim_objection_ = {};
  is_hull_dismissed_ = record_.is_revoked = false;
  review_repair(now.monotonic);
  if (!review_margin()) return;
  // The polygon may hold constraints of the margin that has proved false.
  polygon_.emplace(set);
  record_.set = polygon_->compute_box(now.oscillator);
  set_start_ = now.monotonic;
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

void SourceBound::detect_faults(MonotonicTime now, const TimeSet& checkpoint) {
  const auto* const suspect = record_.find_state<Suspect>();
  const bool is_reverted = suspect != nullptr && suspect->reverted_refusal;
  const auto [step_ns, keeps_recovery_set] = detector_.add_observation(
      {.now = now,
       .set = record_.set.value(),
       .checkpoint = checkpoint,
       .link = link_ ? &*link_ : nullptr,
       .emptied_set = emptied_set_,
       .repaired_set = is_reverted && suspect->expected_set ? &*suspect->expected_set : nullptr,
       .set_start = set_start_,
       .break_time = break_time_,
       .has_new_fault = std::exchange(has_link_fault_, false),
       .is_surveying = is_surveying()});
  if (keeps_recovery_set) link_.value().restart_recovery_set(*keeps_recovery_set);
  if (step_ns && record_.find_refusal() == nullptr) {
    refuse_set(now, std::nullopt) = {
        .offset_ns = step_ns, .margin_ns = compute_margin_ns(), .has_jumped = true};
  }
}

void SourceBound::end_compression() {
  detector_.end_compression();
  if (link_) link_->restart_recovery_set(false);
}

TimeSet SourceBound::widen_for_ramp(MonotonicTime now, const TimeSet& set) const {
  if (!record_.set) return set;
  return detector_.widen_for_ramp(set, now, *record_.set, link_ ? &*link_ : nullptr, is_suspect());
}

TimeSet SourceBound::widen_for_compression(OscillatorTime now, const TimeSet& set) const {
  if (!detector_.is_compressed()) return set;
  const std::optional<LinkSet> link_set = link_.value().compute_recovery_set(now);
  return detector_.widen_for_compression(
      set, now, link_set ? std::optional{compose_link(*link_set)} : std::nullopt);
}

void SourceBound::restart_set() {
  if (auto* const refused = record_.find_state<Refused>(); refused != nullptr && polygon_) {
    const TimeSet& set = record_.set.value();
    refused->refused_set = set.intersect(refused->refused_set.value_or(set)).value_or(set);
  }
  polygon_.reset();
  detector_.discard_joint_set();
  detector_.get_sustained_width() = {};
  end_compression();
}

void SourceBound::withdraw_set() {
  restart_set();
  record_.is_first_set = false;
  is_withdrawn_ = true;
  if (!is_suspect()) record_.set.reset();
}

// The sets of a contradiction stay, because the node may have to cover them while it has no reply.
void SourceBound::revoke_set(Revocation revocation) {
  restart_set();
  if (!is_suspect()) record_.set.reset();
  for (std::optional<TimeSet>* set :
       {&record_.set, &record_.inherited_hull, &record_.followed_set}) {
    if (*set) *set = (*set)->cover_error(revocation.shift_ns);
  }
  record_.discard_expected_set();
  if (!is_suspect()) record_.state = Truechimer{};
  detector_.end_measurement();
  record_.is_revoked = true;
  has_recent_pulse_ = false;
  if (Refusal* const refusal = record_.find_refusal()) refusal->has_new_margin = true;
  const Revocation pending = revocation_.value_or(Revocation{0, revocation.origin});
  revocation_ = {pending.shift_ns + revocation.shift_ns,
                 std::max(pending.origin, revocation.origin)};
}

void SourceBound::discard_set() {
  emptied_set_.reset();
  detector_.end_measurement();
  restart_set();
  record_.set = record_.inherited_hull = record_.followed_set = record_.contradicted_set =
      std::nullopt;
  record_.discard_expected_set();
}

void SourceBound::reset_time(const std::optional<TimeSet>& checkpoint) {
  auto* const refused = record_.find_state<Refused>();
  if (refused != nullptr && checkpoint) {
    // The jump that causes the reset may have restarted the set already.
    for (const auto& set : {refused->expected_set, refused->refused_set, record_.set}) {
      if (!set) continue;
      const Interval rate_ppb = checkpoint->extrapolate(set->get_anchor()).get_rate_ppb();
      if (!rate_ppb.overlaps(set->get_rate_ppb()))
        refused->disputed_rates = {rate_ppb, set->get_rate_ppb()};
    }
  }
  break_time_ = MonotonicTime::min();
  if (link_) link_->reset_phase();
  discard_set();
  has_recent_pulse_ = false;
  if (refused == nullptr) return;
  refused->refused_set.reset();
  if (!record_.export_evidence().refusal) end_refusal();
}

SourceRecord SourceBound::export_record() const {
  SourceRecord record = record_;
  record.step = detector_.get_step();
  return record;
}

bool SourceBound::take_record_change() {
  return update_value(stored_fields_,
                      {get_falseticker_reason(), record_.is_used, record_.is_revoked,
                       is_disagreeing(), record_.has_open_refutation,
                       record_.inherited_hull.has_value(), record_.contradicted_set.has_value()});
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
