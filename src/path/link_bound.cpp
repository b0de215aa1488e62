#include "path/link_bound.hpp"

#include <utility>

#include "core/limit_implication.hpp"

namespace synctree {
namespace {

/// Covers the rounding of correctionField and of the declared asymmetry to whole nanoseconds.
constexpr double kRoundingErrorNs = 1;
/// Stands for the end of a set that no packet has limited yet: about 30 years.
constexpr double kUnlimitedNs = 1e18;
/// Replaces the declared offset limit of a link that has broken its limits.
constexpr double kFaultyOffsetPpb = 1e6;
/// Rule 1: within this time, a packet near the edge must show that a dropped one was wrong.
constexpr Duration kMaxDropDuration = kConfirmationDuration / 2;

OscillatorLimits drop_offset_limit(OscillatorLimits limits) {
  limits.max_offset_ppb = std::max(limits.max_offset_ppb, kFaultyOffsetPpb);
  return limits;
}

bool is_within_horizon(OscillatorTime first, OscillatorTime second) {
  return std::chrono::abs(first - second) < kHorizon;
}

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

/// Returns the true time of `remote_time`, by `parent`, minus that of `local_time`, by
/// `independent`.
Interval compute_time_difference_ns(const TimeSet& parent, RemoteTime remote_time,
                                    const TimeSet& independent, OscillatorTime local_time) {
  const TimeSet local = independent.extrapolate(local_time);
  const TimeSet remote = parent.extrapolate(OscillatorTime{remote_time.time_since_epoch()});
  const ReferenceTime origin = local.compute_midpoint().time;
  return remote.compute_error_ns(origin) + local.compute_error_ns(origin).scale(-1);
}

}  // namespace

LinkBound::LinkBound(const LinkLimits& limits, RouteCalibrations calibrations) {
  set_limits(limits);
  declare_path(limits.path, std::move(calibrations));
}

void LinkBound::set_limits(const LinkLimits& limits) {
  limits_ = declared_limits_ =
      compute_relative_limits(limits.local_oscillator, limits.remote_oscillator);
  sample_error_ns_ = (limits.max_sample_error_ns + kRoundingErrorNs) *
                     (1 + (limits_.max_offset_ppb + limits_.max_wander_ppb) * 1e-9);
  duration_scale_ =
      1 -
      (limits.remote_oscillator.max_offset_ppb + limits.remote_oscillator.max_wander_ppb) * 1e-9;
  path_ = widen_correction_limit(limits.path);
  lowest_delay_ns_[kDownstream] = std::min(-limits.delay_asymmetry_ns, 0.0) / duration_scale_;
  lowest_delay_ns_[kUpstream] = std::min(limits.delay_asymmetry_ns, 0.0) / duration_scale_;
  reset_phase();
}

// A residence time is added to the parent's clock, which also has a frequency error.
PathLimits LinkBound::widen_correction_limit(PathLimits path) const {
  path.max_correction_error_ppm += (1 - duration_scale_) * 1e6;
  return path;
}

bool LinkBound::can_declare_path(const PathLimits& path) const {
  // Removing `max_asymmetry_change_ns` does not imply it, and so discards the calibrations.
  return implies_limits(widen_correction_limit(path), path_) && !is_floor_lowered() &&
         !has_open_refutation_;
}

void LinkBound::declare_path(const PathLimits& path, RouteCalibrations calibrations) {
  path_ = widen_correction_limit(path);
  declared_floor_ns_ = path.min_round_trip_ns.value_or(0);
  if (!path.floor_window_s) {
    survey_.reset();
  } else if (!survey_) {
    survey_ = std::make_unique<FloorSurvey>(path_, sample_error_ns_);
  }
  if (!path.max_asymmetry_change_ns) return;
  if (calibration_) {
    calibration_->declare_change_limit(*path.max_asymmetry_change_ns);
  } else {
    calibration_ =
        std::make_unique<Calibration>(*path.max_asymmetry_change_ns, std::move(calibrations));
  }
}

double LinkBound::compute_min_delay_ns(Direction direction, double floor_ns) const {
  return std::max(floor_ns / 2 - path_.max_asymmetry_ns.value_or(HUGE_VAL),
                  lowest_delay_ns_[direction]);
}

LinkConstraint LinkBound::make_surveyed_constraint(const Sample& sample) const {
  double min_delay_ns = compute_min_delay_ns(sample.direction, get_floor_ns());
  if (const std::optional<RouteCalibration> route = find_route_calibration())
    min_delay_ns = std::max(min_delay_ns, route->min_delay_ns[sample.direction]);
  return make_constraint(sample, min_delay_ns);
}

LinkConstraint LinkBound::make_uncalibrated_constraint(const Sample& sample) const {
  return make_constraint(sample, compute_min_delay_ns(sample.direction, get_floor_ns()));
}

LinkConstraint LinkBound::make_constraint(const Sample& sample, double min_delay_ns) const {
  return {sample.direction, sample.local_time, sample.remote_time,
          sample_error_ns_ + sample.steering_error_ns + compute_correction_error_ns(sample, path_) -
              min_delay_ns * duration_scale_};
}

double LinkBound::get_floor_ns() const {
  return std::max(declared_floor_ns_,
                  survey_ ? std::min(survey_->get_floor_ns() * duration_scale_, max_floor_ns_) : 0);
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

void LinkBound::process_exchange(std::span<const Sample> samples, AcceptedSamples& accepted) {
  const OscillatorTime time = samples.front().local_time;
  const PerDirection<Sample> pair{samples.front(), samples.back()};
  if (calibration_ && !is_within_horizon(time, exchange_time_)) suspend_silent_route();
  std::optional<double> round_trip_ns;
  if (samples.size() == pair.size()) {
    const Exchange exchange = make_exchange(pair, pair[0], path_);
    round_trip_ns = fit_round_trip({&exchange, 1}, declared_limits_).gap_ns;
    if (compute_max_round_trip_ns(*round_trip_ns) < get_floor_ns() &&
        handle_low_round_trip({pair, *round_trip_ns}))
      return;
  }
  review_route_width(time, round_trip_ns.value_or(HUGE_VAL));
  const bool is_consistent =
      std::ranges::all_of(samples, [&](const Sample& sample) { return check_sample(sample); });
  if (!is_consistent && drop_first_contradiction(time)) return;
  if (!is_consistent || has_unrefuted_drop(time)) {
    accepted.clear();
    break_link();
    if (round_trip_ns) review_breaking_exchange(pair);
  }
  if (!std::ranges::all_of(samples, [&](const Sample& sample) { return apply_sample(sample); }) ||
      !commit_exchange()) {
    accepted.clear();
    break_link();
    if (round_trip_ns) review_breaking_exchange(pair);
    return;
  }
  accepted.insert(accepted.end(), samples.rbegin(), samples.rend());
  exchange_time_ = time;
  if (survey_ && detect_slot_wait(samples.front())) survey_->discard_candidates();
  if (!round_trip_ns) return;
  lowest_round_trip_ns_ = std::min(lowest_round_trip_ns_.value_or(kUnlimitedNs), *round_trip_ns);
  if (is_floor_lowered() &&
      *round_trip_ns < std::max(*lowest_round_trip_ns_ + kNearFloorNs,
                                (*lowest_round_trip_ns_ + path_.min_round_trip_ns.value()) / 2))
    short_exchange_time_ = time;
  if (is_recent_set_enabled_) update_recent_set(pair, recent_set_);
  if (is_recovery_set_enabled_) update_recent_set(pair, recovery_set_);
  if (survey_) survey_exchange(pair, *round_trip_ns);
  if (calibration_) identify_route(pair);
}

bool LinkBound::commit_exchange() {
  return (!surveyed_set_ || surveyed_set_->commit_exchange()) &&
         (!fallback_set_ || fallback_set_->commit_exchange());
}

void LinkBound::suspend_silent_route() {
  calibration_->suspend_route();
  if (fallback_set_) surveyed_set_ = std::move(fallback_set_);
  route_evidence_ = {};
}

void LinkBound::review_route_width(OscillatorTime time, double round_trip_ns) {
  const std::optional<RouteCalibration> route = find_route_calibration();
  if (!route || !proven_set_) return;
  start_surveyed_set();
  route_evidence_.check_rise(calibration_->compute_rise_ns(round_trip_ns));
  route_evidence_.add_width(exchange_period_,
                            2 * surveyed_set_->get_set().compute_box(time).get_radius_ns() -
                                compute_margin_ns() - route->round_trip_ns.high,
                            calibration_->compute_gap_limits());
  if (!route_evidence_.is_verified() && !fallback_set_)
    fallback_set_ = std::make_unique<SurveyedSet>(*surveyed_set_);
}

void LinkBound::identify_route(const PerDirection<Sample>& samples) {
  if (!route_blocks_) route_blocks_ = std::make_unique<ExchangeBlocks>();
  LinkFloor floor{get_floor_ns(), declared_floor_ns_, std::nullopt, 2 * sample_error_ns_};
  if (survey_ && survey_->get_floor_ns() > 0)
    floor.surveyed_gap_ns = survey_->export_range_ns().value().high;
  const auto round_trips = route_blocks_->add_exchange(samples, path_, limits_);
  route_evidence_.add_gaps(round_trips);
  if (route_evidence_.is_verified()) fallback_set_.reset();
  if (!calibration_->add_exchange(samples[0].local_time, round_trips, floor,
                                  route_evidence_.is_confirmed())) {
    ++refutation_count_;
    restart_surveyed_sets();
  } else if (floor.floor_ns > 0) {
    uncalibrated_samples_.assign(samples.begin(), samples.end());
  }
  // No queue stands for a window, and the survey misses a route that is longer within its margin.
  if (calibration_->get_rise_duration_s() > path_.floor_window_s.value_or(HUGE_VAL))
    suspend_calibration();
}

void LinkBound::dispute_calibration() {
  if (!calibration_ || !calibration_->is_above_route()) return;
  ++refutation_count_;
  suspend_calibration();
}

void LinkBound::suspend_calibration() {
  calibration_->suspend_route();
  ++floor_change_count_;
  restart_surveyed_sets();
}

bool LinkBound::discard_calibrations(std::optional<std::uint64_t> source_key) {
  if (!calibration_ || !calibration_->discard_routes(source_key)) return false;
  restart_surveyed_sets();
  return true;
}

void LinkBound::calibrate(const TimeSet& parent, const TimeSet& independent,
                          const SourceKeys& source_keys) {
  for (const Sample& sample : uncalibrated_samples_) {
    const Interval difference_ns =
        compute_time_difference_ns(parent, sample.remote_time, independent, sample.local_time);
    calibration_->add_delay(
        sample.direction,
        difference_ns.scale(get_sign(sample.direction)).high + make_constraint(sample, 0).limit_ns,
        source_keys);
    calibration_->promote_pending(
        sample.local_time, std::max(compute_min_delay_ns(sample.direction, get_floor_ns()), 0.0));
  }
  uncalibrated_samples_.clear();
  if (fallback_set_) review_unverified_route(parent, independent);
}

void LinkBound::review_unverified_route(const TimeSet& parent, const TimeSet& independent) {
  const LinkSet set = surveyed_set_->get_set().compute_box(exchange_time_);
  if (!compute_time_difference_ns(parent, set.compute_midpoint().time, independent, exchange_time_)
           .widen(set.get_radius_ns())
           .contains(0)) {
    // The link reported no set of another route, so it need not withdraw.
    if (calibration_->is_above_route()) suspend_calibration();
  } else if (independent.get_radius_ns() <= set.get_radius_ns()) {
    if (calibration_->get_rise_duration_s() > to_seconds(kHorizon))
      route_evidence_.accept_rise(calibration_->compute_rise_ns());
    route_evidence_.add_agreement();
  }
}

bool LinkBound::check_sample(const Sample& sample) {
  if (!proven_set_) return true;
  const PhaseSet<RemoteTime>& set = surveyed_set_ ? surveyed_set_->get_set() : *proven_set_;
  const Interval queueing_ns = set.compute_slack_ns(make_surveyed_constraint(sample));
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

double LinkBound::compute_max_round_trip_ns(double gap_ns) const {
  return (gap_ns + 2 * sample_error_ns_) / duration_scale_;
}

// A phase step within an exchange imitates one low round trip, but not two. A frequency step
// imitates any number, so the two must be low together at every rate.
bool LinkBound::handle_low_round_trip(const LowExchange& exchange) {
  const Sample& origin = exchange.samples[0];
  const std::unique_ptr<LowExchange> previous =
      std::exchange(low_exchange_, std::make_unique<LowExchange>(exchange));
  if (!previous || !is_within_horizon(origin.local_time, previous->samples[0].local_time))
    return true;
  const double max_round_trip_ns =
      compute_max_round_trip_ns(std::max({exchange.round_trip_ns, previous->round_trip_ns,
                                          fit_pair_gap_ns(previous->samples, exchange.samples)}));
  if (max_round_trip_ns >= get_floor_ns()) return false;
  low_exchange_.reset();
  // No floor explains a negative round trip.
  if (max_round_trip_ns < 0) {
    break_link();
  } else {
    lower_or_refute_floor(origin.local_time, max_round_trip_ns);
  }
  return true;
}

double LinkBound::fit_pair_gap_ns(const PerDirection<Sample>& first,
                                  const PerDirection<Sample>& second) const {
  const std::array block{make_exchange(first, second[0], path_),
                         make_exchange(second, second[0], path_)};
  return fit_round_trip(block, drop_offset_limit(limits_)).gap_ns;
}

// A floor that is too high by less than one exchange can show breaks the link again and again.
// Two pairs of such exchanges show it at every rate, and no single step lowers both.
void LinkBound::review_breaking_exchange(const PerDirection<Sample>& samples) {
  const OscillatorTime time = samples[0].local_time;
  std::vector<PerDirection<Sample>>& exchanges = breaking_exchanges_;
  std::erase_if(exchanges, [&](const PerDirection<Sample>& earlier) {
    return earlier[0].local_time == time || !is_within_horizon(time, earlier[0].local_time);
  });
  exchanges.push_back(samples);
  if (exchanges.size() < 4) return;
  const double max_round_trip_ns = compute_max_round_trip_ns(std::max(
      fit_pair_gap_ns(exchanges[0], exchanges[1]), fit_pair_gap_ns(exchanges[2], exchanges[3])));
  exchanges.clear();
  if (max_round_trip_ns >= 0 && max_round_trip_ns < get_floor_ns())
    lower_or_refute_floor(time, max_round_trip_ns);
}

void LinkBound::lower_or_refute_floor(OscillatorTime time, double max_round_trip_ns) {
  if (survey_ && max_round_trip_ns >= declared_floor_ns_ &&
      survey_->try_lower_floor(max_round_trip_ns * duration_scale_ - 2 * sample_error_ns_)) {
    restart_surveyed_sets();
  } else {
    refute_floor(time, max_round_trip_ns);
  }
}

void LinkBound::refute_floor(OscillatorTime time, double max_round_trip_ns) {
  ++refutation_count_;
  const SurveyedSet* const set = find_reported_set();
  const std::optional<LinkSet> earlier_set =
      set != nullptr ? set->get_earlier_set() : compute_set(time);
  change_floor();
  restart_survey(max_round_trip_ns);
  if (!earlier_set) return;
  has_open_refutation_ = true;
  refuted_floor_ =
      std::make_unique<RefutedFloor>(RefutedFloor{*earlier_set, *earlier_set, kUnlimitedNs});
}

void LinkBound::restart_survey(double max_round_trip_ns) {
  if (max_round_trip_ns < declared_floor_ns_) {
    declared_floor_ns_ = 0;
    reset_phase();
  }
  if (max_round_trip_ns < path_.min_round_trip_ns.value_or(0))
    lowered_floor_ = {path_.min_round_trip_ns.value_or(0), max_round_trip_ns};
  // Without a window, no higher round trip can show that the floor has risen again.
  if (!path_.floor_window_s) max_floor_ns_ = max_round_trip_ns - 4 * sample_error_ns_;
  survey_ = std::make_unique<FloorSurvey>(path_, sample_error_ns_);
  restart_surveyed_sets();
}

void LinkBound::restore_refutation(const std::optional<LoweredFloor>& lowered_floor, bool is_open) {
  if (lowered_floor && lowered_floor->min_round_trip_ns == path_.min_round_trip_ns)
    restart_survey(lowered_floor->max_round_trip_ns);
  has_open_refutation_ = is_open && survey_;
}

void LinkBound::clear_refutation() {
  declared_floor_ns_ = path_.min_round_trip_ns.value_or(0);
  max_floor_ns_ = std::numeric_limits<double>::infinity();
  lowered_floor_.reset();
  has_open_refutation_ = false;
  if (!path_.floor_window_s) survey_.reset();
  reset_phase();
}

double LinkBound::compute_margin_ns() const {
  return make_surveyed_constraint({.direction = kDownstream}).limit_ns +
         make_surveyed_constraint({.direction = kUpstream}).limit_ns;
}

void LinkBound::change_floor() {
  ++floor_change_count_;
  if (!calibration_) return;
  calibration_->leave_route();
  lowest_round_trip_ns_.reset();
  restart_surveyed_sets();
}

void LinkBound::start_surveyed_set() {
  if (surveyed_set_) return;
  surveyed_set_ = std::make_unique<SurveyedSet>(proven_set_.value(),
                                                survey_ ? survey_->get_window() : kHorizon);
}

void LinkBound::restart_surveyed_sets() {
  recovery_set_.reset();
  surveyed_set_.reset();
  fallback_set_.reset();
  route_evidence_ = {};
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
  uncalibrated_samples_.clear();
  unpaired_samples_.clear();
  proven_set_.reset();
  recovery_set_.reset();
  restart_surveyed_sets();
  refuted_floor_.reset();
  if (survey_) survey_->end_run();
  if (calibration_) calibration_->suspend_route();
}

void LinkBound::handle_jump(JumpKind kind) {
  if (kind != JumpKind::kPhase || !compute_set(exchange_time_)) return reset_phase();
  const LinkSet proven_set = proven_set_.value().compute_box(exchange_time_);
  std::unique_ptr<SurveyedSet> surveyed_set =
      std::move(fallback_set_ ? fallback_set_ : surveyed_set_);
  reset_phase();
  proven_set_.emplace(proven_set.cover_jump(kMaxPhaseStepNs));
  surveyed_set_ = std::move(surveyed_set);
  if (surveyed_set_) surveyed_set_->cover_jump(exchange_time_, kMaxPhaseStepNs);
}

bool LinkBound::apply_sample(const Sample& sample) {
  const LinkConstraint proven =
      make_constraint(sample, compute_min_delay_ns(sample.direction, declared_floor_ns_));
  if (!proven_set_) proven_set_ = make_prior(sample, limits_);
  if (!proven_set_->apply_constraint(proven, Assurance::kProven)) return false;
  if (get_floor_ns() > declared_floor_ns_) start_surveyed_set();
  if (surveyed_set_ && !survey_ && !calibration_ &&
      proven_set_->compute_box(sample.local_time)
          .supersedes(surveyed_set_->get_set().compute_box(sample.local_time))) {
    surveyed_set_.reset();
  }
  if (fallback_set_ &&
      !fallback_set_->add_constraints(proven, make_uncalibrated_constraint(sample)))
    return false;
  return !surveyed_set_ || surveyed_set_->add_constraints(proven, make_surveyed_constraint(sample));
}

void LinkBound::update_recent_set(const PerDirection<Sample>& samples,
                                  std::unique_ptr<PhaseSet<RemoteTime>>& set) const {
  if (!set) {
    // The fault that this set judges may have taken the local oscillator beyond its offset limit.
    set =
        std::make_unique<PhaseSet<RemoteTime>>(make_prior(samples[0], drop_offset_limit(limits_)));
  }
  for (const Sample& sample : samples) {
    set->apply_constraint(
        fallback_set_ ? make_uncalibrated_constraint(sample) : make_surveyed_constraint(sample),
        Assurance::kSurveyed);
  }
}

// The set's far edge gives a delay that no request's queueing affects.
bool LinkBound::detect_slot_wait(const Sample& sample) {
  return sample.transmit_jitter_ns &&
         slot_waits_.add_sync(proven_set_.value().compute_slack_ns(make_constraint(sample, 0)).high,
                              *sample.transmit_jitter_ns);
}

void LinkBound::survey_exchange(const PerDirection<Sample>& samples, double round_trip_ns) {
  const Sample& reply = samples[kDownstream];
  const SurveyEvent event = survey_->add_exchange(samples, exchange_period_, limits_);
  if (event == SurveyEvent::kLongerRoute) change_floor();
  if (event == SurveyEvent::kLoweredFloor) restart_surveyed_sets();
  if (event == SurveyEvent::kRefutedFloor) refute_floor(reply.local_time, get_floor_ns());
  if (survey_->compute_progress() == 1) {
    refuted_floor_.reset();
    has_open_refutation_ = false;
  }
  if (!refuted_floor_ || round_trip_ns > refuted_floor_->lowest_round_trip_ns) return;
  const auto compute_limit_ns = [&](Direction direction) {
    return -make_constraint(reply, compute_min_delay_ns(direction, round_trip_ns)).limit_ns;
  };
  const double min_delay_ns = compute_limit_ns(kDownstream);
  refuted_floor_->lowest_round_trip_ns = round_trip_ns;
  refuted_floor_->lower_set = {
      reply.local_time,
      reply.remote_time,
      {min_delay_ns, std::max(round_trip_ns - compute_limit_ns(kUpstream), min_delay_ns)},
      refuted_floor_->earlier_set.extrapolate(reply.local_time).get_rate_ppb(),
      limits_};
}

void LinkBound::restore_survey(std::optional<Interval> range_ns) {
  if (survey_) survey_->restore_range(range_ns);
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
  const SurveyedSet* const set = find_reported_set();
  return compute_limited_box(set != nullptr ? set->get_set() : *proven_set_, time);
}

std::optional<LinkSet> LinkBound::compute_recent_set(OscillatorTime time) const {
  if (!is_recent_set_enabled_) return compute_set(time);
  return recent_set_ ? compute_limited_box(*recent_set_, time) : std::nullopt;
}

std::optional<LinkSet> LinkBound::compute_cover(OscillatorTime time) const {
  if (!refuted_floor_) {
    // A route that shortened in one direction moved the set. Its return looks like a queue.
    const bool may_have_returned =
        is_floor_lowered() && !is_within_horizon(time, short_exchange_time_);
    const double shortening_ns =
        may_have_returned ? std::fdim(path_.min_round_trip_ns.value_or(0), get_floor_ns()) : 0;
    const double fall_ns = survey_ ? survey_->get_recent_fall_ns() : 0;
    // After a jump or a restart, only the whole set is known to contain both sides of a refutation.
    const std::optional<LinkSet> set =
        may_have_returned || fall_ns > 0 || has_open_refutation_ ? compute_set(time) : std::nullopt;
    return set ? std::optional{set->cover_jump(shortening_ns / 2 + fall_ns)} : std::nullopt;
  }
  const LinkSet cover =
      refuted_floor_->lower_set.extrapolate(time).compute_hull(refuted_floor_->earlier_set);
  const std::optional<LinkSet> set = compute_set(time);
  return set ? cover.intersect(*set).value_or(*set) : cover;
}

}  // namespace synctree
