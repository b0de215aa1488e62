#include "bound/source_bound.hpp"

#include <utility>

#include "bound/compose.hpp"

namespace synctree {
namespace {

/// Assigns `value`, and returns whether that changed `variable`.
template <typename Value>
bool update_value(Value& variable, Value value) {
  return std::exchange(variable, value) != value;
}

}  // namespace

void SourceBound::start_link(const LinkLimits& limits) {
  stored_survey_ns_ = export_survey_ns();
  link_.emplace(limits, export_calibrations()).restore_survey(stored_survey_ns_);
  break_count_ = refutation_count_ = floor_change_count_ = 0;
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
  SourceKeys keys;
  if (link_ && link_->find_route_calibration())
    keys = link_->get_calibration()->get_routes().front().source_keys;
  keys.insert(state_.key);
  return keys;
}

void SourceBound::update_set(Instant now, const ServedTime& served,
                             const GrandmasterData& grandmaster, bool has_lease) {
  const LinkBound& link = link_.value();
  // Rule 2.
  if (update_value(break_count_, link.get_break_count())) {
    break_time_ = now.monotonic;
    mark_suspect(now.monotonic, FalsetickerReason::kBrokenLimits);
    withdraw_set();
  }
  if (update_value(refutation_count_, link.get_refutation_count())) withdraw_set();
  const std::optional<LinkSet> link_cover = link.compute_cover(now.oscillator);
  if (update_value(floor_change_count_, link.get_floor_change_count()) || link_cover) {
    floor_change_time_ = now.monotonic;
    const Interval floor_ns{floor_ns_, floor_ns_};
    earlier_floors_ns_ = floor_ns.compute_hull(earlier_floors_ns_.value_or(floor_ns));
  }
  has_refuted_floor_ = link_cover.has_value();
  if (!link_cover) floor_ns_ = link.get_floor_ns();
  if (state_.withdrawal_count && state_.withdrawal_count != served.withdrawal_count) withdraw_set();
  state_.withdrawal_count = served.withdrawal_count;

  // Rule 6: if the parent's links broke together with this one, its own oscillator has jumped.
  const bool used_parent_suspect = state_.trusts_parent_suspect;
  if (served.follows_suspect) {
    state_.trusts_parent_suspect |= break_time_ > now.monotonic - kHorizon;
  } else if (has_lease) {
    state_.trusts_parent_suspect = false;
  }
  if (state_.trusts_parent_suspect && !used_parent_suspect) withdraw_set();
  served_ = served;
  has_lease_ = has_lease;

  // A link to a steered clock ages much faster than the polygon, so it is composed before it ages.
  const std::optional<LinkSet> link_set =
      link.compute_set(served.max_steering_ppb > 0 ? link.get_exchange_time() : now.oscillator);
  if (!link_set) return;
  const TimeSet composed = compose_link(*link_set);
  // One set never mixes two grandmasters.
  if (update_value(state_.grandmaster, grandmaster.identity)) polygon_.reset();
  state_.steps_removed = grandmaster.steps_removed;
  narrow_set(now, composed);

  inherited_cover_.reset();
  followed_set_.reset();
  if (link_cover) {
    inherited_cover_ = compose_link(*link_cover);
  } else if (served.followed_time && !uses_parent_suspect()) {
    inherited_cover_ = composed;
    if (!served.follows_suspect)
      followed_set_ = compose_sets(*link_set, *served.followed_time, local_limits_);
  }
}

void SourceBound::add_pulse(Instant now, const TimeSet& pulse, ClockIdentity identity) {
  // A receiver that acquires the signal again gives a newer set, which can clear a suspicion.
  if (!is_answering_ && is_suspect()) withdraw_set();
  state_.grandmaster = identity;
  served_.time = pulse;
  has_lease_ = has_recent_pulse_ = true;
  narrow_set(now, pulse);
}

void SourceBound::narrow_set(Instant now, const TimeSet& set) {
  if (polygon_ && !polygon_->apply_box(set)) {
    mark_suspect(now.monotonic, FalsetickerReason::kBrokenLimits);
    withdraw_set();
  }
  if (!polygon_) {
    set_start_ = now.monotonic;
    if (is_suspect()) state_.falseticker_reason = FalsetickerReason::kBrokenLimits;
  }
  // A polygon keeps the lowest assurance of its history, so a higher one replaces that history.
  if (!polygon_ || set.get_assurance() > state_.set.value().get_assurance()) polygon_.emplace(set);
  state_.set = polygon_->compute_box(now.oscillator);
  is_updated_ = true;
  is_cover_dismissed_ = false;
}

void SourceBound::mark_suspect(MonotonicTime now, FalsetickerReason reason) {
  is_newly_suspect_ |= !is_suspect();
  state_.falseticker_reason = reason;
  suspicion_time_ = now;
}

void SourceBound::withdraw_set() {
  polygon_.reset();
  state_.is_first_set = false;
  is_withdrawn_ = true;
  if (!is_suspect()) state_.set.reset();
}

void SourceBound::discard_set() {
  polygon_.reset();
  state_.set.reset();
  inherited_cover_.reset();
  followed_set_.reset();
  contradicted_set_.reset();
}

std::optional<TimeSet> SourceBound::compute_recent_set(OscillatorTime now) const {
  if (!link_) return has_recent_pulse_ ? std::optional{served_.time} : std::nullopt;
  const std::optional<LinkSet> link_set = link_->compute_recent_set(now);
  return link_set ? std::optional{compose_link(*link_set)} : std::nullopt;
}

TimeSet SourceBound::compose_link(const LinkSet& link) const {
  return compose_sets(link, uses_parent_suspect() ? served_.followed_time.value() : served_.time,
                      local_limits_);
}

}  // namespace synctree
