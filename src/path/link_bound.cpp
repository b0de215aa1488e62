#include "path/link_bound.hpp"

#include <utility>

namespace synctree {
namespace {

/// Rule 1: within this time, a packet near the edge must show that a dropped one was wrong.
constexpr Duration kMaxDropDuration = kConfirmationDuration / 2;

bool is_near_edge(double max_queueing_ns, double set_width_ns) {
  return max_queueing_ns - set_width_ns <= std::max(kNearFloorNs, set_width_ns / 4);
}

PhaseSet<RemoteTime> make_prior(const Sample& sample, const OscillatorLimits& limits) {
  return PhaseSet{LinkSet{sample.local_time, sample.remote_time, Interval{}.widen(kUnlimitedNs),
                          Interval{}.widen(limits.max_offset_ppb), limits}};
}

std::optional<LinkSet> compute_limited_box(const PhaseSet<RemoteTime>& set, OscillatorTime time) {
  const LinkSet box = set.compute_box(time);
  return box.get_radius_ns() < kUnlimitedNs / 4 ? std::optional{box} : std::nullopt;
}

}  // namespace

LinkBound::LinkBound(const LinkLimits& limits, RouteCalibrations calibrations)
    : delays_(limits), limits_(delays_.get_rate_limits()) {
  declare_path(limits.path, std::move(calibrations));
}

void LinkBound::set_limits(const LinkLimits& limits) {
  delays_ = DelayLimits(limits);
  limits_ = delays_.get_rate_limits();
  reset_phase();
}

bool LinkBound::can_declare_path(const PathLimits& path) const {
  // Removing `max_asymmetry_change_ns` does not imply it, and so discards the calibrations.
  return delays_.is_implied_by(path) && !is_floor_lowered() && !has_open_refutation_;
}

void LinkBound::declare_path(const PathLimits& path, RouteCalibrations calibrations) {
  delays_.declare_path(path);
  declared_floor_ns_ = path.min_round_trip_ns.value_or(0);
  if (!path.floor_window_s) {
    survey_.reset();
  } else if (survey_) {
    survey_->set_cap(delays_);
  } else {
    survey_ = std::make_unique<FloorSurvey>(delays_);
  }
  if (!path.max_asymmetry_change_ns) return;
  if (calibration_) {
    calibration_->declare_path(path);
  } else {
    calibration_ = std::make_unique<Calibration>(path, std::move(calibrations));
  }
}

LinkConstraint LinkBound::make_surveyed_constraint(const Sample& sample, bool is_tracked) const {
  double min_delay_ns = delays_.compute_min_delay_ns(sample.direction, get_floor_ns());
  if (const std::optional<RouteCalibration> route = find_stable_route()) {
    min_delay_ns = std::max(min_delay_ns, route->min_delay_ns[sample.direction]);
  } else if (is_tracked && route_) {
    min_delay_ns = std::max(
        min_delay_ns, route_->tracker.find_min_delay_ns(sample.direction).value_or(-HUGE_VAL));
  }
  return delays_.make_constraint(sample, min_delay_ns);
}

LinkBound::AcceptedSamples LinkBound::add_sample(const Sample& sample) {
  AcceptedSamples accepted;
  const auto take_oldest = [&] {
    const Sample oldest = unpaired_samples_.front();
    unpaired_samples_.erase(unpaired_samples_.begin());
    return oldest;
  };
  const auto compute_distance = [&](std::size_t index) {
    return std::chrono::abs(unpaired_samples_[index].local_time - sample.local_time);
  };
  if (unpaired_samples_.size() == 2 &&
      (sample.direction == kUpstream || compute_distance(1) < compute_distance(0))) {
    process_exchange(std::array{take_oldest()}, accepted);
  }
  if (sample.direction == kUpstream) {
    unpaired_samples_.push_back(sample);
  } else if (unpaired_samples_.empty()) {
    process_exchange(std::array{sample}, accepted);
  } else {
    process_exchange(std::array{sample, take_oldest()}, accepted);
  }
  return accepted;
}

bool LinkBound::restore_samples(std::span<const Sample> samples) {
  const bool is_consistent = std::ranges::all_of(samples, [&](const Sample& sample) {
    exchange_time_ = sample.local_time;
    return apply_sample(sample) && (!surveyed_set_ || surveyed_set_->commit_exchange());
  });
  if (!is_consistent) reset_phase();
  return is_consistent;
}

void LinkBound::process_exchange(std::span<const Sample> samples, AcceptedSamples& accepted) {
  const OscillatorTime time = samples.front().local_time;
  const PerDirection<Sample> pair{samples.front(), samples.back()};
  newest_samples_.clear();
  std::optional<double> round_trip_ns;
  if (samples.size() == pair.size()) {
    const Exchange exchange = make_exchange(pair, pair[0], delays_.get_path());
    round_trip_ns = fit_round_trip({&exchange, 1}, delays_.get_rate_limits()).gap_ns;
    if (delays_.compute_max_round_trip_ns(*round_trip_ns) < get_min_round_trip_ns() &&
        handle_low_round_trip({pair, *round_trip_ns}))
      return;
  }
  if (route_) route_->tracker.expire_limits(time, limits_, compute_route_tolerance_ns());
  const bool is_consistent =
      std::ranges::all_of(samples, [&](const Sample& sample) { return check_sample(sample); });
  if (!is_consistent && drop_first_contradiction(time)) return;
  if (!is_consistent || has_unrefuted_drop(time)) {
    accepted.clear();
    break_link();
    if (round_trip_ns) review_breaking_exchange(pair);
  }
  if (!std::ranges::all_of(samples, [&](const Sample& sample) { return apply_sample(sample); }) ||
      (surveyed_set_ && !surveyed_set_->commit_exchange()) || !track_route(samples)) {
    accepted.clear();
    break_link();
    if (round_trip_ns) review_breaking_exchange(pair);
    return;
  }
  accepted.insert(accepted.end(), samples.rbegin(), samples.rend());
  exchange_time_ = time;
  if (detect_slot_wait(samples.front())) survey_->discard_candidates();
  if (!round_trip_ns) return;
  lowest_round_trip_ns_ = std::min(lowest_round_trip_ns_.value_or(kUnlimitedNs), *round_trip_ns);
  if (*round_trip_ns < *lowest_round_trip_ns_ + kNearFloorNs) unqueued_time_ = time;
  if (is_floor_lowered() &&
      *round_trip_ns <
          std::max(*lowest_round_trip_ns_ + kNearFloorNs,
                   (*lowest_round_trip_ns_ + delays_.get_path().min_round_trip_ns.value()) / 2))
    short_exchange_time_ = time;
  if (is_recent_set_enabled_) update_recent_set(pair, recent_set_);
  if (is_recovery_set_enabled_) update_recent_set(pair, recovery_set_);
  if (survey_) survey_exchange(pair, *round_trip_ns);
  if (calibration_) measure_route(pair);
}

bool LinkBound::check_sample(const Sample& sample) {
  if (!proven_set_) return true;
  const Interval queueing_ns = get_phase_set().compute_slack_ns(make_surveyed_constraint(sample));
  if (queueing_ns.high < 0) {
    dropped_direction_ = sample.direction;
    return false;
  }
  if (is_near_edge(queueing_ns.high, queueing_ns.get_width())) {
    edge_contacts_[sample.direction] = {sample.local_time, queueing_ns.high};
    if (dropped_direction_ == sample.direction) dropped_direction_.reset();
  }
  return true;
}

// An oscillator beyond its limits pushes one edge toward the other, which no packet supports then.
bool LinkBound::is_confirmed(OscillatorTime now) const {
  const std::optional<LinkSet> set = compute_set(now);
  return set && std::ranges::all_of(edge_contacts_, [&](const EdgeContact& contact) {
           return contact.time >= now - kConfirmationDuration &&
                  is_near_edge(contact.max_queueing_ns, 2 * set->get_radius_ns());
         });
}

// Rule 1.
bool LinkBound::drop_first_contradiction(OscillatorTime time) {
  if (drop_time_ && is_within_horizon(time, *drop_time_)) return false;
  drop_time_ = time;
  return true;
}

bool LinkBound::has_unrefuted_drop(OscillatorTime time) const {
  return dropped_direction_ && time > drop_time_.value() + kMaxDropDuration;
}

double LinkBound::compute_margin_ns(bool is_tracked) const {
  // A compressed set raises a tracked limit above the calibration, which would hide the
  // compression.
  const std::optional<RouteCalibration> route =
      is_tracked && route_ ? find_route_calibration() : std::nullopt;
  double margin_ns = 0;
  for (const Direction direction : kDirections) {
    const Sample sample{.direction = direction};
    double limit_ns = make_surveyed_constraint(sample, is_tracked).limit_ns;
    if (route) {
      limit_ns =
          std::clamp(delays_.make_constraint(sample, route->min_delay_ns[direction]).limit_ns,
                     limit_ns, make_surveyed_constraint(sample, false).limit_ns);
    }
    margin_ns += limit_ns;
  }
  return margin_ns;
}

void LinkBound::start_surveyed_set() {
  if (surveyed_set_) return;
  surveyed_set_ = std::make_unique<SurveyedSet>(proven_set_.value(),
                                                survey_ ? survey_->get_window() : kHorizon);
}

void LinkBound::restart_surveyed_sets() {
  recovery_set_.reset();
  surveyed_set_.reset();
  route_.reset();
  recent_set_.reset();
}

// Rule 2.
void LinkBound::break_link() {
  ++break_count_;
  has_open_refutation_ = false;  // The source becomes a suspect, which is covered as a whole.
  limits_ = drop_offset_limit(limits_);
  reset_phase();
}

void LinkBound::reset_phase() {
  edge_contacts_ = {};
  dropped_direction_.reset();
  newest_samples_.clear();
  unpaired_samples_.clear();
  proven_set_.reset();
  recovery_set_.reset();
  restart_surveyed_sets();
  refuted_floor_.reset();
  if (survey_) survey_->end_run();
  if (calibration_) calibration_->roll_back();
  route_blocks_.reset();
}

void LinkBound::handle_jump(JumpKind kind) {
  if (kind != JumpKind::kPhase || !compute_set(exchange_time_)) return reset_phase();
  const LinkSet proven_set = proven_set_.value().compute_box(exchange_time_);
  std::unique_ptr<SurveyedSet> surveyed_set = std::move(surveyed_set_);
  std::unique_ptr<TrackedRoute> route = std::move(route_);
  reset_phase();
  proven_set_.emplace(proven_set.cover_jump(kMaxPhaseStepNs));
  surveyed_set_ = std::move(surveyed_set);
  route_ = std::move(route);
  widen_surveyed_set(kMaxPhaseStepNs);
}

void LinkBound::widen_surveyed_set(double max_jump_ns) {
  if (surveyed_set_) surveyed_set_->cover_jump(exchange_time_, max_jump_ns);
  if (route_) {
    route_->tracker = {};
    route_->reroute_detector = {};
  }
  recent_set_.reset();
  recovery_set_.reset();
}

bool LinkBound::apply_sample(const Sample& sample) {
  const LinkConstraint proven = delays_.make_constraint(
      sample, delays_.compute_min_delay_ns(sample.direction, declared_floor_ns_));
  if (!proven_set_) proven_set_ = make_prior(sample, limits_);
  if (!proven_set_->apply_constraint(proven, Assurance::kProven)) return false;
  if (get_floor_ns() > declared_floor_ns_ || find_stable_route()) start_surveyed_set();
  if (surveyed_set_ && !survey_ && !calibration_ &&
      proven_set_->compute_box(sample.local_time)
          .supersedes(surveyed_set_->get_set().compute_box(sample.local_time))) {
    surveyed_set_.reset();
  }
  return !surveyed_set_ ||
         surveyed_set_->add_constraints(proven, make_surveyed_constraint(sample, false));
}

void LinkBound::update_recent_set(const PerDirection<Sample>& samples,
                                  std::unique_ptr<PhaseSet<RemoteTime>>& set) const {
  if (!set) {
    // The fault that this set judges may have taken the local oscillator beyond its offset limit.
    set =
        std::make_unique<PhaseSet<RemoteTime>>(make_prior(samples[0], drop_offset_limit(limits_)));
  }
  for (const Sample& sample : samples) {
    set->apply_constraint(make_surveyed_constraint(sample), Assurance::kSurveyed);
  }
}

void LinkBound::restart_recent_set(bool is_enabled) {
  is_recent_set_enabled_ = is_enabled;
  if (is_enabled) unpaired_samples_.clear();
  recent_set_.reset();
}

void LinkBound::restart_recovery_set(bool is_enabled) {
  is_recovery_set_enabled_ = is_enabled;
  recovery_set_.reset();
}

std::optional<LinkSet> LinkBound::compute_recovery_set(OscillatorTime time) const {
  return recovery_set_ ? compute_limited_box(*recovery_set_, time) : std::nullopt;
}

std::optional<LinkSet> LinkBound::compute_set(OscillatorTime time) const {
  if (!proven_set_) return std::nullopt;
  return compute_limited_box(get_phase_set(), time);
}

std::optional<LinkSet> LinkBound::compute_recent_set(OscillatorTime time) const {
  if (!is_recent_set_enabled_) return compute_set(time);
  return recent_set_ ? compute_limited_box(*recent_set_, time) : std::nullopt;
}

}  // namespace synctree
