#include "path/calibration.hpp"

#include <utility>

#include "path/floor_survey.hpp"

namespace synctree {
namespace {

double compute_queueing_ns(std::vector<double>& delays_ns) {
  std::ranges::sort(delays_ns);
  return delays_ns[delays_ns.size() / 8] - delays_ns.front();
}

}  // namespace

RouteCalibration RouteCalibration::add_asymmetry(double asymmetry_ns) const {
  RouteCalibration route = *this;
  route.min_delay_ns[kDownstream] += asymmetry_ns;
  route.min_delay_ns[kUpstream] -= asymmetry_ns;
  return route;
}

void RouteCalibration::set_floor(double floor_ns) {
  const double shortening_ns = std::fdim(round_trip_ns.low, floor_ns);
  for (double& delay_ns : min_delay_ns) delay_ns -= shortening_ns / 2;
  round_trip_ns = {floor_ns, std::max(floor_ns, round_trip_ns.high)};
}

bool RouteCalibration::overlaps(const RouteCalibration& other) const {
  return round_trip_ns.widen(kMaxRecentFallNs).overlaps(other.round_trip_ns) &&
         compute_asymmetry_ns().overlaps(other.compute_asymmetry_ns());
}

void erase_dependent_routes(RouteCalibrations& routes, std::optional<std::uint64_t> source_key) {
  if (routes.empty()) return;
  const SourceKeys& keys = routes.front().source_keys;
  if (!source_key || keys.empty() || keys.contains(*source_key)) routes.clear();
}

Calibration::Calibration(const PathLimits& path, RouteCalibrations routes)
    : routes_(std::move(routes)) {
  declare_path(path);
}

void Calibration::declare_path(const PathLimits& path) {
  max_asymmetry_change_ns_ = path.max_asymmetry_change_ns.value();
  max_round_trip_change_ns_ = path.max_round_trip_change_ns;
}

double Calibration::get_max_change_ns() const {
  return max_round_trip_change_ns_.value_or(kMaxRecentFallNs);
}

double Calibration::compute_min_round_trip_ns() const {
  if (routes_.empty() || !max_round_trip_change_ns_) return 0;
  return std::fdim(routes_.front().round_trip_ns.low, *max_round_trip_change_ns_);
}

bool Calibration::add_round_trip(double max_round_trip_ns) {
  const auto lower_gap = [&](Interval& round_trip_ns) {
    round_trip_ns.high = std::clamp(max_round_trip_ns, round_trip_ns.low, round_trip_ns.high);
  };
  lower_gap(pending_.back().route.round_trip_ns);
  if (routes_.empty()) return true;
  if (max_round_trip_ns < routes_.front().round_trip_ns.low - get_max_change_ns())
    return !discard_routes(std::nullopt);
  lower_gap(routes_.front().round_trip_ns);
  return true;
}

bool Calibration::discard_routes(std::optional<std::uint64_t> source_key) {
  roll_back();
  const bool had_route = !routes_.empty();
  erase_dependent_routes(routes_, source_key);
  return had_route && routes_.empty();
}

void Calibration::add_delay(Direction direction, double max_delay_ns, double floor_ns,
                            const SourceKeys& source_keys) {
  auto& [route, max_delays_ns] = pending_.back();
  max_delays_ns[direction].push_back(max_delay_ns);
  route.source_keys.insert(source_keys.begin(), source_keys.end());
  route.set_floor(floor_ns);
  double& min_delay_ns = route.min_delay_ns[get_opposite(direction)];
  min_delay_ns = std::max(min_delay_ns, compute_min_delay_ns(max_delay_ns, floor_ns));
}

void Calibration::promote_pending(OscillatorTime now, double floor_ns, double declared_delay_ns,
                                  bool is_verified) {
  if (std::chrono::abs(now - promotion_time_) < kHorizon) return;
  promotion_time_ = now;
  auto [route, max_delays_ns] = std::exchange(pending_.front(), std::exchange(pending_.back(), {}));
  route.set_floor(floor_ns);
  // Packets of one route never give an empty range of asymmetries.
  if (std::isinf(std::ranges::min(route.min_delay_ns)) || std::isinf(route.round_trip_ns.high) ||
      std::ranges::max(route.min_delay_ns) <= declared_delay_ns ||
      route.compute_asymmetry_ns().get_width() < 0)
    return;
  route.queueing_ns = std::max(compute_queueing_ns(max_delays_ns[kDownstream]),
                               compute_queueing_ns(max_delays_ns[kUpstream]));
  if (std::optional<RouteCalibration> earlier = find_route(floor_ns)) {
    earlier->set_floor(floor_ns);
    if (earlier->compute_asymmetry_ns().overlaps(route.compute_asymmetry_ns())) {
      std::ranges::transform(route.min_delay_ns, earlier->min_delay_ns, route.min_delay_ns.begin(),
                             std::ranges::max);
      // A higher gap is drift if it is near the floor, and otherwise a standing queue.
      if (route.round_trip_ns.get_width() > kNearFloorNs)
        route.round_trip_ns.high = std::min(route.round_trip_ns.high, earlier->round_trip_ns.high);
      route.source_keys.merge(routes_.front().source_keys);
    } else if (is_verified) {
      return;
    }
  }
  routes_ = {std::move(route)};
}

std::optional<RouteCalibration> Calibration::find_route(double floor_ns) const {
  if (routes_.empty() || floor_ns > routes_.front().round_trip_ns.high + get_max_change_ns())
    return std::nullopt;
  const RouteCalibration& stored = routes_.front();
  RouteCalibration route{stored.round_trip_ns, stored.min_delay_ns, {}, stored.queueing_ns};
  if (is_route_stable()) {
    // A longer round trip lengthens both delays equally, apart from `max_asymmetry_change_ns`.
    for (double& delay_ns : route.min_delay_ns)
      delay_ns += std::fdim(floor_ns, stored.round_trip_ns.low) / 2;
  }
  route.set_floor(std::max(floor_ns, compute_min_round_trip_ns()));
  return route;
}

}  // namespace synctree
