#include "bound/calibration.hpp"

#include <utility>

#include "bound/floor_survey.hpp"

namespace synctree {
namespace {

constexpr std::size_t kBlockExchangeCount = 256;
constexpr std::size_t kFrequentRank = 16;

/// Returns the highest round trip that counts as a return to `route`, without timestamp errors.
double compute_resumption_limit_ns(const RouteCalibration& route) {
  const double lowest_ns = route.round_trip_ns.high;
  return std::clamp(route.frequent_round_trip_ns.value_or(0), lowest_ns, lowest_ns + kNearFloorNs);
}

}  // namespace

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
    if (route.is_current) range_ns.high = compute_resumption_limit_ns(route) + tolerance_ns;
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
  exchange_count_ = 0;
  lowest_round_trips_ns_.clear();
  roll_back();
}

void Calibration::add_round_trip(double round_trip_ns, double tolerance_ns) {
  if (!is_on_first_route_) return;
  RouteCalibration& route = routes_.front();
  std::vector<double>& lowest_ns = lowest_round_trips_ns_;
  if (exchange_count_++ % kBlockExchangeCount == 0) lowest_ns.clear();
  if (round_trip_ns <= compute_resumption_limit_ns(route) + tolerance_ns) is_suspended_ = false;
  if (is_suspended_) return;
  lowest_ns.insert(std::ranges::upper_bound(lowest_ns, round_trip_ns), round_trip_ns);
  if (lowest_ns.size() < kFrequentRank) return;
  lowest_ns.resize(kFrequentRank);
  route.frequent_round_trip_ns =
      std::min(route.frequent_round_trip_ns.value_or(lowest_ns.back()), lowest_ns.back());
}

bool Calibration::is_route_missing() const {
  return is_on_first_route_ && is_suspended_ && exchange_count_ >= kBlockExchangeCount / 4;
}

void Calibration::select_first_route(bool is_selected) {
  is_on_first_route_ = is_selected;
  is_suspended_ = false;
  for (RouteCalibration& route : routes_) route.is_current = std::exchange(is_selected, false);
}

void Calibration::leave_route() {
  select_first_route(false);
  round_trip_ns_ = {};
  suspend_route();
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
  const Interval stored_ns = routes_.front().round_trip_ns;
  const PerDirection<double>& min_delay_ns = routes_.front().min_delay_ns;
  const double shortening_ns = std::max(stored_ns.low - round_trip_ns_.low, 0.0) / 2;
  return RouteCalibration{
      round_trip_ns_,
      {min_delay_ns[kDownstream] - shortening_ns, min_delay_ns[kUpstream] - shortening_ns}};
}

}  // namespace synctree
