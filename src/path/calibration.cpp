#include "path/calibration.hpp"

#include <utility>

#include "path/floor_survey.hpp"

namespace synctree {
namespace {

/// How far the range of a route follows higher gaps in one exchange: faster than a fibre warms.
constexpr double kMaxRangeRiseNs = 1;
constexpr double kMaxThermalDriftNsPerS = kMaxRecentFallNs / kMinFallDurationS;

Interval get_gap_range_ns(const RouteCalibration& route) {
  const auto [floor_ns, lowest_ns] = route.round_trip_ns;
  const Interval range_ns =
      route.gap_range_ns.value_or(Interval{lowest_ns - kNearFloorNs, lowest_ns});
  return {std::max(range_ns.low, floor_ns), range_ns.high};
}

PerDirection<double> compute_min_delays_ns(const RouteCalibration& route, double floor_ns) {
  const double shortening_ns = std::fdim(route.round_trip_ns.low, floor_ns) / 2;
  return {route.min_delay_ns[kDownstream] - shortening_ns,
          route.min_delay_ns[kUpstream] - shortening_ns};
}

}  // namespace

void erase_dependent_routes(RouteCalibrations& routes, std::optional<std::uint64_t> source_key) {
  std::erase_if(routes, [&](const RouteCalibration& route) {
    return !source_key || route.source_keys.empty() || route.source_keys.contains(*source_key);
  });
}

Calibration::Calibration(double max_asymmetry_change_ns, RouteCalibrations routes)
    : max_asymmetry_change_ns_(max_asymmetry_change_ns), routes_(std::move(routes)) {}

bool Calibration::add_exchange(OscillatorTime time, const ExchangeBlocks::RoundTrips& round_trips,
                               const LinkFloor& floor, bool is_route_confirmed) {
  floor_ = floor;
  const double elapsed_s = to_seconds(time - std::exchange(exchange_time_, time));
  for (GapHistory* gaps : {&gaps_, &pending_.back().gaps})
    gaps->add_exchange(round_trips, floor.tolerance_ns);
  fitted_gaps_.add_exchange(round_trips);
  if (!is_on_first_route_) {
    if (floor.floor_ns > 0) recognize_route();
    return true;
  }
  if (gaps_.compute_recent_lowest_ns() + floor.tolerance_ns <
      get_gap_range_ns(routes_.front()).low) {
    suspend_route();
    return false;
  }
  update_gap_range(routes_.front(), gaps_);
  track_rise(elapsed_s);
  if (is_route_confirmed) track_gap();
  return true;
}

void Calibration::track_gap() {
  RouteCalibration& route = routes_.front();
  const std::optional<double> gap_ns = fitted_gaps_.find_recurring_gap_ns(floor_.tolerance_ns);
  // A gap above the range is of a standing queue or another route.
  if (gap_ns && *gap_ns <= get_gap_range_ns(route).high + floor_.tolerance_ns)
    route.tracked_gap_ns = gap_ns;
}

void Calibration::track_rise(double elapsed_s) {
  const std::optional<Interval>& range_ns = routes_.front().gap_range_ns;
  // Until the scatter is known, the low end of a range is up to `kNearFloorNs` too low.
  if (!range_ns || gaps_.compute_unreachable_gap_ns() == 0) return;
  if (!baseline_ || range_ns->high - baseline_->range_ns.high <=
                        kMaxThermalDriftNsPerS * to_seconds(exchange_time_ - baseline_->time))
    baseline_ = Baseline{*range_ns, routes_.front().tracked_gap_ns, exchange_time_};

  const double high_ns = range_ns->high + floor_.tolerance_ns;
  if (gaps_.compute_recent_lowest_ns() <= high_ns) {
    rise_duration_s_ = 0;
  } else if (gaps_.compute_unreachable_gap_ns() > high_ns) {
    rise_duration_s_ += elapsed_s;
  } else {
    // The scatter is a noisy estimate, so one wide value must not reset the duration.
    rise_duration_s_ = std::fdim(rise_duration_s_, elapsed_s);
  }
}

// The range follows a queue that grows gradually, and the gaps return to the baseline at its end.
void Calibration::restore_baseline() {
  if (!baseline_ || routes_.empty() || !routes_.front().is_current || !gaps_.is_settled()) return;
  const double lowest_ns = gaps_.get_lowest_ns();
  if (lowest_ns + floor_.tolerance_ns < get_gap_range_ns(routes_.front()).low &&
      baseline_->range_ns.widen(floor_.tolerance_ns).contains(lowest_ns)) {
    routes_.front().gap_range_ns = baseline_->range_ns;
    routes_.front().tracked_gap_ns = baseline_->tracked_gap_ns;
  }
}

bool Calibration::matches_route(const RouteCalibration& route, const GapHistory& gaps) const {
  return get_gap_range_ns(route).widen(floor_.tolerance_ns).contains(gaps.get_lowest_ns());
}

// A queue imitates every longer route, unless the link's floor rules out a shorter one.
bool Calibration::may_select_route(const RouteCalibration& route) const {
  const double low_ns = get_gap_range_ns(route).low - floor_.tolerance_ns;
  if (!matches_route(route, gaps_) || (!gaps_.is_settled() && low_ns > floor_.declared_floor_ns))
    return false;
  return route.is_current || is_near_floor(route);
}

bool Calibration::is_near_floor(const RouteCalibration& route) const {
  return floor_.surveyed_gap_ns
             ? get_gap_range_ns(route).low - floor_.tolerance_ns <= *floor_.surveyed_gap_ns
             : route.round_trip_ns.high <= floor_.floor_ns + floor_.tolerance_ns + kNearFloorNs;
}

// A rise of the size of thermal drift can be permanent. If it is a queue, the current route must be
// selectable again at its end.
bool Calibration::may_supersede_current(const RouteCalibration& route) const {
  const RouteCalibration& current = routes_.front();
  return is_near_floor(current) && matches_route(route, pending_.front().gaps) &&
         route.round_trip_ns.high <= get_gap_range_ns(current).high + kMaxRecentFallNs &&
         route.compute_asymmetry_ns().overlaps(current.compute_asymmetry_ns());
}

// The range follows a drift of the round trip, and leaves room for gaps that jitter has hidden.
void Calibration::update_gap_range(RouteCalibration& route, const GapHistory& gaps) const {
  const double lowest_ns = std::min(route.round_trip_ns.high, gaps.get_lowest_ns());
  const double recent_ns = gaps.compute_recent_lowest_ns();
  if (const std::optional<double> frequent_ns = gaps.compute_frequent_gap_ns()) {
    const double high_ns = std::min(*frequent_ns, recent_ns + kNearFloorNs);
    Interval range_ns = route.gap_range_ns.value_or(
        Interval{lowest_ns - kNearFloorNs, std::min(high_ns, lowest_ns + kNearFloorNs)});
    // A sudden rise is a queue or another route.
    if (recent_ns <= range_ns.high + floor_.tolerance_ns) {
      // A lone low gap can be from before a load.
      const double rise_ns = *frequent_ns <= high_ns ? kMaxRangeRiseNs : 0;
      range_ns.high = std::min(high_ns, range_ns.high + rise_ns);
      range_ns.low = std::min(
          {std::max(range_ns.low, gaps.compute_unreachable_gap_ns()), recent_ns, range_ns.high});
    }
    route.gap_range_ns = range_ns;
  }
  const double floor_ns = std::clamp(lowest_ns, 0.0, route.round_trip_ns.low);
  route.min_delay_ns = compute_min_delays_ns(route, floor_ns);
  route.round_trip_ns = {floor_ns, std::max(floor_ns, lowest_ns)};
}

void Calibration::recognize_route() {
  if (new_route_ && matches_route(*new_route_, gaps_)) return store_new_route();
  restore_baseline();
  const auto match = std::ranges::find_if(
      routes_, [&](const RouteCalibration& route) { return may_select_route(route); });
  if (match == routes_.end()) return;
  std::rotate(routes_.begin(), match, match + 1);
  select_first_route(true);
  // The link may be on any route that the gaps match.
  for (const RouteCalibration& other : std::span(routes_).subspan(1)) {
    if (!matches_route(other, gaps_)) continue;
    PerDirection<double>& min_delay_ns = routes_.front().min_delay_ns;
    std::ranges::transform(min_delay_ns, compute_min_delays_ns(other, floor_.floor_ns),
                           min_delay_ns.begin(), std::ranges::min);
  }
}

void Calibration::store_new_route() {
  const Interval asymmetry_ns = new_route_.value().compute_asymmetry_ns();
  // These are the same route, measured earlier or under a queue.
  std::erase_if(routes_, [&](const RouteCalibration& route) {
    return matches_route(route, gaps_)
               ? route.compute_asymmetry_ns().overlaps(asymmetry_ns)
               : route.is_current && route.compute_asymmetry_ns().covers(asymmetry_ns);
  });
  routes_.insert(routes_.begin(), new_route_.value());
  if (routes_.size() > kMaxCalibratedRouteCount) routes_.pop_back();
  select_first_route(true);
  track_gap();
}

void Calibration::suspend_route() {
  is_on_first_route_ = false;
  rise_duration_s_ = 0;
  gaps_ = {};
  fitted_gaps_ = {};
  roll_back();
}

std::optional<double> Calibration::find_max_gap_ns() const {
  if (!is_on_first_route_) return std::nullopt;
  return get_gap_range_ns(routes_.front()).high + floor_.tolerance_ns;
}

GapLimits Calibration::compute_gap_limits() const {
  return {find_max_gap_ns().value(), routes_.front().tracked_gap_ns, floor_.tolerance_ns};
}

double Calibration::compute_rise_ns(double next_gap_ns) const {
  if (!is_on_first_route_) return 0;
  return std::fdim(std::min(gaps_.compute_recent_lowest_ns(), next_gap_ns),
                   get_gap_range_ns(routes_.front()).high);
}

bool Calibration::is_above_route() const {
  return gaps_.has_risen_above(find_max_gap_ns().value_or(HUGE_VAL));
}

void Calibration::select_first_route(bool is_selected) {
  if (!is_selected || !routes_.front().is_current) baseline_.reset();
  is_on_first_route_ = is_selected;
  rise_duration_s_ = 0;
  new_route_.reset();
  for (RouteCalibration& route : routes_) route.is_current = std::exchange(is_selected, false);
}

void Calibration::leave_route() {
  select_first_route(false);
  suspend_route();
}

bool Calibration::discard_routes(std::optional<std::uint64_t> source_key) {
  roll_back();
  const auto has_current_route = [&] { return !routes_.empty() && routes_.front().is_current; };
  const bool had_current_route = has_current_route();
  erase_dependent_routes(routes_, source_key);
  is_on_first_route_ &= has_current_route();
  return had_current_route && !has_current_route();
}

void Calibration::add_delay(Direction direction, double max_delay_ns,
                            const SourceKeys& source_keys) {
  pending_.back().source_keys.insert(source_keys.begin(), source_keys.end());
  double& min_delay_ns = pending_.back().min_delay_ns[get_opposite(direction)];
  min_delay_ns = std::max(min_delay_ns, floor_.floor_ns - max_delay_ns - max_asymmetry_change_ns_);
}

void Calibration::promote_pending(OscillatorTime now, double declared_delay_ns) {
  if (std::chrono::abs(now - promotion_time_) < kHorizon) return;
  promotion_time_ = now;
  auto [measured_ns, source_keys, gaps] =
      std::exchange(pending_.front(), std::exchange(pending_.back(), {}));
  if (std::ranges::max(measured_ns) <= declared_delay_ns ||
      std::isinf(std::ranges::min(measured_ns)))
    return;
  // A measurement belongs to the route that its own exchanges show.
  RouteCalibration route{{floor_.floor_ns, HUGE_VAL}, measured_ns};
  const bool is_of_first_route = is_on_first_route_ && matches_route(routes_.front(), gaps);
  if (is_of_first_route) {
    route = routes_.front();
    std::ranges::transform(measured_ns, compute_min_delays_ns(route, floor_.floor_ns),
                           route.min_delay_ns.begin(), std::ranges::max);
    route.round_trip_ns = {floor_.floor_ns, std::max(floor_.floor_ns, route.round_trip_ns.high)};
  } else {
    // Its gaps also cover times without a source, so the next horizon must agree with it.
    const RouteCalibration next{route.round_trip_ns, pending_.front().min_delay_ns};
    if (std::isinf(std::ranges::min(next.min_delay_ns)) ||
        !next.compute_asymmetry_ns().overlaps(route.compute_asymmetry_ns()))
      return;
    update_gap_range(route, gaps);
  }
  // Within the limits it is never empty. Beyond them, the older packets are kept.
  if (route.compute_asymmetry_ns().get_width() < 0) return;
  route.source_keys.merge(source_keys);
  if (is_of_first_route) {
    routes_.front() = std::move(route);
  } else if (is_on_first_route_) {
    if (gaps_.compute_recent_lowest_ns() <= find_max_gap_ns() || !may_supersede_current(route))
      return;
    select_first_route(false);
    new_route_ = std::move(route);
    gaps_ = pending_.front().gaps;
    store_new_route();
  } else if (get_gap_range_ns(route).low <
             floor_.surveyed_gap_ns.value_or(HUGE_VAL) + floor_.tolerance_ns + kNearFloorNs) {
    new_route_ = std::move(route);
    gaps_ = {};
  }
}

std::optional<RouteCalibration> Calibration::find_current() const {
  if (!is_on_first_route_) return std::nullopt;
  return RouteCalibration{
      {floor_.floor_ns, std::max(floor_.floor_ns, routes_.front().round_trip_ns.high)},
      compute_min_delays_ns(routes_.front(), floor_.floor_ns)};
}

}  // namespace synctree
