#include "bound/calibration.hpp"

#include <utility>

namespace synctree {

void Calibration::set_round_trip(Interval round_trip_ns, double tolerance_ns) {
  round_trip_ns_ = round_trip_ns;
  if (is_on_first_route_) return;
  const auto match = std::ranges::find_if(routes_, [&](const RouteCalibration& route) {
    return route.round_trip_ns.widen(tolerance_ns).contains(round_trip_ns.high);
  });
  is_on_first_route_ = match != routes_.end();
  if (is_on_first_route_) std::rotate(routes_.begin(), match, match + 1);
}

void Calibration::leave_route() {
  is_on_first_route_ = false;
  round_trip_ns_ = {};
  roll_back();
}

void Calibration::add_delay(Direction direction, double max_delay_ns) {
  double& min_delay_ns = pending_ns_.back()[get_opposite(direction)];
  min_delay_ns =
      std::max(min_delay_ns, round_trip_ns_.low - max_delay_ns - max_asymmetry_change_ns_);
}

void Calibration::promote_pending(OscillatorTime now, double declared_delay_ns) {
  if (std::chrono::abs(now - promotion_time_) < kHorizon) return;
  promotion_time_ = now;
  const PerDirection<double> measured_ns =
      std::exchange(pending_ns_.front(), std::exchange(pending_ns_.back(), {}));
  if (std::ranges::max(measured_ns) <= declared_delay_ns) return;
  RouteCalibration route = find_current().value_or(RouteCalibration{round_trip_ns_});
  for (const Direction direction : kDirections)
    route.min_delay_ns[direction] = std::max(route.min_delay_ns[direction], measured_ns[direction]);
  // Within the limits it is never empty. Beyond them, the older packets are kept.
  if (route.compute_asymmetry_ns().get_width() < 0) return;
  if (!std::exchange(is_on_first_route_, true)) routes_.emplace(routes_.begin());
  routes_.front() = route;
  if (routes_.size() > kMaxCalibratedRouteCount) routes_.pop_back();
}

std::optional<RouteCalibration> Calibration::find_current() const {
  if (!is_on_first_route_) return std::nullopt;
  const auto& [stored_ns, min_delay_ns] = routes_.front();
  const double shortening_ns = std::max(stored_ns.low - round_trip_ns_.low, 0.0) / 2;
  return RouteCalibration{
      round_trip_ns_,
      {min_delay_ns[kDownstream] - shortening_ns, min_delay_ns[kUpstream] - shortening_ns}};
}

}  // namespace synctree
