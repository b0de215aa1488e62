#include "bound/calibration.hpp"

#include <utility>

#include "bound/floor_survey.hpp"

namespace synctree {

void erase_dependent_routes(RouteCalibrations& routes, std::optional<std::uint64_t> source_key) {
  std::erase_if(routes, [&](const RouteCalibration& route) {
    return !source_key || route.source_keys.empty() || route.source_keys.contains(*source_key);
  });
}

bool Calibration::set_round_trip(Interval round_trip_ns, double tolerance_ns, bool is_surveyed) {
  round_trip_ns_ = round_trip_ns;
  const auto is_longer_than = [&](const RouteCalibration& route, double lowest_ns) {
    return route.round_trip_ns.high > lowest_ns + tolerance_ns + kNearFloorNs;
  };
  if (is_on_first_route_) {
    if (is_longer_than(routes_.front(), round_trip_ns.high)) leave_route();
    return is_on_first_route_;
  }
  const auto match = std::ranges::find_if(routes_, [&](const RouteCalibration& route) {
    Interval range_ns = route.round_trip_ns.widen(tolerance_ns);
    if (is_longer_than(route, round_trip_ns.high)) return false;
    if (is_surveyed) return range_ns.contains(round_trip_ns.high);
    // A running process keeps its route under a queue, so a restart need not repeat the lowest.
    if (route.is_current) range_ns.high += kNearFloorNs;
    // A queue imitates every longer route, unless the floor rules out a shorter one.
    return range_ns.covers(round_trip_ns) &&
           (route.is_current || !is_longer_than(route, round_trip_ns.low));
  });
  if (match != routes_.end()) {
    std::rotate(routes_.begin(), match, match + 1);
    select_first_route(true);
  }
  return true;
}

void Calibration::suspend_route() {
  is_suspended_ = is_on_first_route_;
  roll_back();
}

void Calibration::resume_route(double round_trip_ns) {
  if (round_trip_ns <= round_trip_ns_.high + kNearFloorNs) is_suspended_ = false;
}

void Calibration::select_first_route(bool is_selected) {
  is_on_first_route_ = is_selected;
  is_suspended_ = false;
  for (RouteCalibration& route : routes_) route.is_current = std::exchange(is_selected, false);
}

void Calibration::leave_route() {
  select_first_route(false);
  round_trip_ns_ = {};
  roll_back();
}

bool Calibration::discard_routes(std::optional<std::uint64_t> source_key) {
  roll_back();
  erase_dependent_routes(routes_, source_key);
  return (routes_.empty() || !routes_.front().is_current) &&
         std::exchange(is_on_first_route_, false);
}

void Calibration::add_delay(Direction direction, double max_delay_ns,
                            const SourceKeys& source_keys) {
  if (is_suspended_ && is_on_first_route_) return;
  pending_.back().source_keys.insert(source_keys.begin(), source_keys.end());
  double& min_delay_ns = pending_.back().min_delay_ns[get_opposite(direction)];
  min_delay_ns =
      std::max(min_delay_ns, round_trip_ns_.low - max_delay_ns - max_asymmetry_change_ns_);
}

void Calibration::promote_pending(OscillatorTime now, double declared_delay_ns) {
  if (std::chrono::abs(now - promotion_time_) < kHorizon) return;
  promotion_time_ = now;
  auto [measured_ns, source_keys] =
      std::exchange(pending_.front(), std::exchange(pending_.back(), {}));
  if (std::ranges::max(measured_ns) <= declared_delay_ns ||
      std::isinf(std::ranges::min(measured_ns)))
    return;
  RouteCalibration route = find_current().value_or(RouteCalibration{round_trip_ns_, measured_ns});
  for (const Direction direction : kDirections)
    route.min_delay_ns[direction] = std::max(route.min_delay_ns[direction], measured_ns[direction]);
  // Within the limits it is never empty. Beyond them, the older packets are kept.
  if (route.compute_asymmetry_ns().get_width() < 0) return;
  if (!is_on_first_route_) routes_.emplace(routes_.begin());
  source_keys.merge(routes_.front().source_keys);
  route.source_keys = std::move(source_keys);
  routes_.front() = std::move(route);
  select_first_route(true);
  if (routes_.size() > kMaxCalibratedRouteCount) routes_.pop_back();
}

std::optional<RouteCalibration> Calibration::find_current() const {
  if (!is_on_first_route_ || is_suspended_) return std::nullopt;
  const auto& [stored_ns, min_delay_ns, source_keys, is_current] = routes_.front();
  const double shortening_ns = std::max(stored_ns.low - round_trip_ns_.low, 0.0) / 2;
  return RouteCalibration{
      round_trip_ns_,
      {min_delay_ns[kDownstream] - shortening_ns, min_delay_ns[kUpstream] - shortening_ns}};
}

}  // namespace synctree
