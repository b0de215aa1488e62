#include "ptp/monitor/error_meter.hpp"

#include <algorithm>

namespace synctree {
namespace {

/// The estimate follows a step of the client's clock within this many exchanges.
constexpr std::ptrdiff_t kEstimateCount = 8;

// The error is at most `high` when the client receives, and at least `low` when it sends. Its clock
// is continuous, so it is within both at some time between, however fast it slews.
Interval bound_error(const ProbeExchange& exchange, const DelayLimits& limits, double floor_ns) {
  // Round trips below a declared floor refute it.
  if (exchange.get_round_trip_ns() + 2 * exchange.delay_error_ns < floor_ns) floor_ns = 0;
  const auto compute_excess_ns = [&](Direction direction) {
    return exchange.delays_ns[direction] + exchange.delay_error_ns -
           limits.compute_min_delay_ns(direction, floor_ns);
  };
  return {-compute_excess_ns(kUpstream), compute_excess_ns(kDownstream)};
}

}  // namespace

void ErrorMeter::add_exchange(const ProbeExchange& exchange) {
  // The client's clock has stepped between its two timestamps.
  if (exchange.get_round_trip_ns() + 2 * exchange.delay_error_ns < 0) return;
  exchanges_.push_back(exchange);
  if (++exchange_count_ % kFloorPeriodCount == 0)
    lowest_round_trips_ns_ = {lowest_round_trips_ns_[1], {}};
  for (LowestValues& values : lowest_round_trips_ns_) {
    const double round_trip_ns = exchange.get_round_trip_ns();
    values.insert(std::ranges::upper_bound(values, round_trip_ns), round_trip_ns);
    if (values.size() > kFloorRank) values.pop_back();
  }
}

// Scattered lowest values show that the floor may be as far below them.
double ErrorMeter::estimate_floor_ns() const {
  const LowestValues& values = lowest_round_trips_ns_[0];
  return 2 * values.front() - values.back();
}

std::optional<ClientMeasurement> ErrorMeter::measure_error(MonotonicTime now,
                                                           const DelayLimits& limits) const {
  const auto first = std::ranges::find_if(exchanges_, [&](const ProbeExchange& exchange) {
    return now - exchange.time <= kMaxExchangeAge;
  });
  const std::ptrdiff_t count = exchanges_.end() - first;
  if (is_warming_up() || count < 2) return std::nullopt;
  const ProbeExchange& best =
      *std::ranges::min_element(exchanges_.end() - std::min(count, kEstimateCount),
                                exchanges_.end(), {}, &ProbeExchange::get_round_trip_ns);
  const double declared_floor_ns = limits.get_path().min_round_trip_ns.value_or(0);
  const double error_ns = (best.delays_ns[kDownstream] - best.delays_ns[kUpstream]) / 2;

  const double floor_ns = std::max(declared_floor_ns, estimate_floor_ns());
  boost::container::static_vector<double, kWindowCount> least_errors_ns;
  for (auto exchange = first; exchange != exchanges_.end(); ++exchange)
    least_errors_ns.push_back(bound_error(*exchange, limits, floor_ns).clamp(0.0));
  // The second largest, so that one false timestamp confirms nothing.
  std::ranges::partial_sort(least_errors_ns, least_errors_ns.begin() + 2, std::greater{},
                            [](double value) { return std::abs(value); });
  return ClientMeasurement{
      error_ns,
      bound_error(best, limits, declared_floor_ns).shift(-error_ns).get_magnitude() +
          best.node_bound_ns,
      least_errors_ns[1], best.get_round_trip_ns()};
}

}  // namespace synctree
