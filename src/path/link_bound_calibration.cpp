// Measures a link's calibration, and decides to which packets it applies.
#include <utility>

#include "path/link_bound.hpp"
#include "path/route_proof_rate.hpp"

namespace synctree {
namespace {

/// On a quiet link, the largest fall of a delay that is not noticed as another route.
constexpr double kMinRouteToleranceNs = 500;
/// The tolerance allows for the oscillators' drift and wander during this many exchanges.
constexpr int kToleratedExchangeCount = 8;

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

bool needs_frequent_route_proofs(const LinkBound& link) {
  const Calibration* const calibration = link.get_calibration();
  if (calibration == nullptr || calibration->is_route_stable()) return false;
  const std::optional<RouteCalibration> route = calibration->find_route(link.get_floor_ns());
  const std::optional<LinkSet> set = link.compute_set(link.get_exchange_time());
  return route && set && 4 * route->queueing_ns > kMinRouteToleranceNs &&
         compute_growth_ns(set->get_limits(), to_seconds(kHorizon)) > kMinRouteToleranceNs;
}

std::optional<RouteCalibration> LinkBound::find_stable_route() const {
  if (!calibration_ || !calibration_->is_route_stable()) return std::nullopt;
  return calibration_->find_route(get_floor_ns());
}

std::optional<RouteCalibration> LinkBound::find_route_calibration() const {
  if (!calibration_) return std::nullopt;
  std::optional<RouteCalibration> route = calibration_->find_route(get_floor_ns());
  if (!route || calibration_->is_route_stable()) return route;
  const auto is_verified = [&](Direction direction) {
    return route_->tracker.find_min_delay_ns(direction) >=
           route->min_delay_ns[direction] - kMinRouteToleranceNs;
  };
  return route_ && std::ranges::all_of(kDirections, is_verified) ? route : std::nullopt;
}

SourceKeys LinkBound::list_source_keys() const {
  SourceKeys keys = route_ ? route_->source_keys : SourceKeys{};
  if ((route_ || find_stable_route()) && !calibration_->get_routes().empty())
    keys.merge(SourceKeys{calibration_->get_routes().front().source_keys});
  return keys;
}

double LinkBound::estimate_asymmetry_ns() const {
  if (!calibration_) return 0;
  const double floor_ns = get_floor_ns();
  Interval range_ns = Interval{}.widen(delays_.get_path().max_asymmetry_ns.value_or(HUGE_VAL));
  double asymmetry_ns = 0;
  if (route_) {
    const auto get_delay_ns = [&](Direction direction) {
      return route_->tracker.find_min_delay_ns(direction).value_or(0);
    };
    range_ns = range_ns.clamp(
        Interval{get_delay_ns(kDownstream) - floor_ns / 2, floor_ns / 2 - get_delay_ns(kUpstream)});
    asymmetry_ns = range_ns.get_midpoint();
  }
  const std::optional<RouteCalibration> route = calibration_->find_route(floor_ns);
  if (!route || (route_ && !range_ns.overlaps(route->compute_asymmetry_ns()))) return asymmetry_ns;
  return range_ns.clamp(route->compute_asymmetry_ns()).get_midpoint();
}

double LinkBound::get_min_round_trip_ns() const {
  return std::max(get_floor_ns(), calibration_ ? calibration_->compute_min_round_trip_ns() : 0);
}

void LinkBound::measure_route(const PerDirection<Sample>& samples) {
  if (!route_blocks_) route_blocks_ = std::make_unique<ExchangeBlocks>();
  for (const RoundTrip& block : route_blocks_->add_exchange(samples, delays_.get_path(), limits_))
    check_calibrated_round_trip(delays_.compute_max_round_trip_ns(block.gap_ns));
}

void LinkBound::check_calibrated_round_trip(double max_round_trip_ns) {
  if (!calibration_) return;
  // A block that spans a reroute has a gap below both routes. A false floor is refuted separately.
  if (!calibration_->is_route_stable())
    max_round_trip_ns = std::max(max_round_trip_ns, get_floor_ns());
  const bool is_applied = route_ || find_stable_route();
  if (!calibration_->add_round_trip(max_round_trip_ns) && is_applied) withdraw_calibration();
}

void LinkBound::withdraw_calibration() {
  ++refutation_count_;
  ++floor_change_count_;
  restart_surveyed_sets();
}

bool LinkBound::discard_calibrations(std::optional<std::uint64_t> source_key) {
  if (!calibration_) return false;
  const bool is_tracked_by_source =
      route_ && (!source_key || route_->source_keys.contains(*source_key));
  if (!calibration_->discard_routes(source_key) && !is_tracked_by_source) return false;
  restart_surveyed_sets();
  return true;
}

void LinkBound::roll_back_calibration() {
  if (calibration_) calibration_->roll_back();
  if (route_ && exchange_time_ < route_->raise_time + 2 * kHorizon) restart_surveyed_sets();
}

double LinkBound::compute_max_delay_ns(const Sample& sample, const TimeSet& parent,
                                       const TimeSet& local) const {
  return compute_time_difference_ns(parent, sample.remote_time, local, sample.local_time)
             .scale(get_sign(sample.direction))
             .high +
         delays_.make_constraint(sample, 0).limit_ns;
}

void LinkBound::calibrate(const TimeSet& parent, const TimeSet& independent,
                          const SourceKeys& source_keys) {
  const double floor_ns = get_floor_ns();
  for (const Sample& sample : newest_samples_) {
    calibration_->add_delay(sample.direction, compute_max_delay_ns(sample, parent, independent),
                            floor_ns, source_keys);
    calibration_->promote_pending(
        sample.local_time, floor_ns,
        std::max(delays_.compute_min_delay_ns(sample.direction, floor_ns), 0.0),
        find_route_calibration().has_value());
  }
  // A spoofed source can look healthy for a horizon, so it proves no more than the calibration.
  if (const std::optional<RouteCalibration> route = calibration_->find_route(floor_ns))
    prove_delays(parent, independent, source_keys, route->min_delay_ns);
  newest_samples_.clear();
}

void LinkBound::prove_delays(const TimeSet& parent, const TimeSet& local,
                             const SourceKeys& source_keys, PerDirection<double> max_limits_ns) {
  if (find_stable_route()) return;
  if (const std::optional<RouteCalibration> route = find_route_calibration())
    max_limits_ns = route->min_delay_ns;
  const auto get_limit_ns = [&](Direction direction) {
    return route_ ? route_->tracker.find_min_delay_ns(direction) : std::nullopt;
  };
  for (const Sample& sample : std::exchange(newest_samples_, {})) {
    const Direction direction = get_opposite(sample.direction);
    const std::optional<double> earlier_limit_ns = get_limit_ns(direction);
    if (!prove_delay(sample, compute_max_delay_ns(sample, parent, local), max_limits_ns[direction]))
      return break_link();
    if (!route_) continue;
    route_->source_keys.insert(source_keys.begin(), source_keys.end());
    if (const std::optional<double> limit_ns = get_limit_ns(direction);
        limit_ns > earlier_limit_ns && limit_ns < max_limits_ns[direction])
      route_->raise_time = sample.local_time;
  }
}

bool LinkBound::track_route(std::span<const Sample> samples) {
  if (!calibration_ || get_floor_ns() <= 0) return true;
  newest_samples_.assign(samples.begin(), samples.end());
  if (!route_ || find_stable_route()) return true;
  for (const Sample& sample : samples) route_->tracker.add_sample(sample);
  const double symmetric_delay_ns =
      get_floor_ns() / 2 - delays_.get_path().max_asymmetry_change_ns.value();
  return std::ranges::all_of(samples, [&](const Sample& sample) {
    if (!route_->reroute_detector.add_constraint(
            delays_.make_constraint(sample, symmetric_delay_ns), get_phase_set()))
      return false;
    const Interval delay_ns = get_phase_set().compute_slack_ns(delays_.make_constraint(sample, 0));
    return prove_delay(sample, delay_ns.high / delays_.get_duration_scale());
  });
}

bool LinkBound::prove_delay(const Sample& sample, double max_delay_ns, double max_limit_ns) {
  const Direction direction = get_opposite(sample.direction);
  const double floor_ns = get_floor_ns();
  const RouteTracker::Proof proof{
      sample.local_time,
      std::min(calibration_->compute_min_delay_ns(max_delay_ns, floor_ns), max_limit_ns)};
  RouteTracker::Criteria criteria{compute_route_tolerance_ns()};
  if (const std::optional<RouteCalibration> route = calibration_->find_route(floor_ns))
    criteria.calibrated_delay_ns = route->min_delay_ns[direction];
  if (!route_) {
    const double declared_ns = std::max(delays_.compute_min_delay_ns(direction, floor_ns), 0.0);
    if (!criteria.calibrated_delay_ns && proof.min_delay_ns <= declared_ns) return true;
    route_ = std::make_unique<TrackedRoute>();
  }
  const RouteTracker::VerifiedSamples verified =
      route_->tracker.add_proof(direction, proof, criteria);
  return std::ranges::all_of(verified.samples, [&](const Sample& verified_sample) {
    start_surveyed_set();
    return surveyed_set_->apply_constraint(
        delays_.make_constraint(verified_sample, verified.min_delay_ns));
  });
}

// The proof from an unqueued packet falls short of a true limit by the slack of the floor, the
// timestamp errors and `max_asymmetry_change_ns`.
double LinkBound::compute_route_tolerance_ns() const {
  double tolerance_ns =
      kMinRouteToleranceNs +
      compute_growth_ns(limits_, kToleratedExchangeCount * to_seconds(exchange_period_));
  if (const std::optional<RouteCalibration> route = calibration_->find_route(get_floor_ns())) {
    tolerance_ns += route->round_trip_ns.get_width() + 2 * route->queueing_ns;
  } else if (survey_) {
    tolerance_ns += survey_->export_range_ns().value_or(Interval{}).get_width();
  }
  return std::min(tolerance_ns, kNearFloorNs) + 2 * delays_.get_sample_error_ns() +
         delays_.get_path().max_asymmetry_change_ns.value();
}

}  // namespace synctree
