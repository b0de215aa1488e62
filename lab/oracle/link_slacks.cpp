#include "lab/oracle/link_slacks.hpp"

#include <algorithm>
#include <cmath>

#include "lab/model/config_edits.hpp"
#include "lab/model/path.hpp"
#include "lab/oracle/declared_clock.hpp"
#include "lab/oracle/ideal_survey.hpp"
#include "path/floor_survey.hpp"

namespace synctree::lab {
namespace {

/// Returns what `reconfigure` events add at `time` to the `delay_asymmetry_ns` of `parent`.
double sum_asymmetry_edits_ns(const Scenario& scenario, NodeIndex child, NodeIndex parent,
                              ScenarioTime time) {
  double sum_ns = 0;
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[child])) {
    if (event.span.contains(time) && event.has_peer(parent))
      sum_ns += event.edit.delay_asymmetry_ns;
  }
  return sum_ns;
}

/// Returns an index that changes wherever a link without a stable route can hide a reroute: at a
/// new floor, at a reset of the child's clock, and after a horizon without a packet near the floor.
std::vector<int> list_route_indices(const LinkSlacks& slacks, const std::vector<double>& floors_ns,
                                    const std::set<ScenarioTime>& reset_times) {
  std::vector<int> indices(floors_ns.size());
  PerDirection<double> lowest_slacks_ns{HUGE_VAL, HUGE_VAL};
  PerDirection<Duration> gaps{};
  for (std::size_t time_s = 1; time_s < indices.size(); ++time_s) {
    const ScenarioTime time = std::chrono::seconds(time_s);
    bool is_new_route = floors_ns[time_s] != floors_ns[time_s - 1] ||
                        reset_times.upper_bound(time - 1s) != reset_times.upper_bound(time);
    if (is_new_route) lowest_slacks_ns = {HUGE_VAL, HUGE_VAL};
    for (const Direction direction : kDirections) {
      const double slack_ns = slacks.values_ns[direction][time_s];
      lowest_slacks_ns[direction] = std::min(lowest_slacks_ns[direction], slack_ns);
      gaps[direction] =
          slack_ns < lowest_slacks_ns[direction] + kNearFloorNs ? 0s : gaps[direction] + 1s;
      is_new_route |= gaps[direction] == kHorizon;
    }
    indices[time_s] = indices[time_s - 1] + (is_new_route ? 1 : 0);
  }
  return indices;
}

}  // namespace

std::vector<LinkSlacks> list_slacks(const Scenario& scenario, const DelayRecord& record,
                                    NodeIndex child, ParentLink parent) {
  const PerDirection<std::vector<double>> delays_ns{
      record.list_lowest_delays_ns(parent.link, parent.node),
      record.list_lowest_delays_ns(parent.link, child)};
  const NodeConfig config = make_widest_config(scenario, child);
  const ParentConfig& declared =
      *std::ranges::find(config.parents, scenario.nodes[parent.node].name, &ParentConfig::name);
  const PathLimits& limits = declared.path;
  const std::vector<double> round_trips_ns = list_round_trips_ns(scenario, parent.link);
  std::vector<double> floors_ns =
      list_surveyed_floors_ns(scenario, record, child, parent, round_trips_ns);
  const auto apply_declaration = [&](double surveyed_ns, double round_trip_ns) {
    return std::max(surveyed_ns, std::min(round_trip_ns, limits.min_round_trip_ns.value_or(0)));
  };
  std::ranges::transform(floors_ns, round_trips_ns, floors_ns.begin(), apply_declaration);
  const double max_error_ns = config.max_timestamp_error_ns +
                              make_widest_config(scenario, parent.node).max_timestamp_error_ns;
  const auto compute_slacks = [&](const auto& get_min_delay_ns) {
    LinkSlacks slacks{delays_ns};
    for (const Direction direction : kDirections) {
      for (std::size_t time_s = 0; time_s < delays_ns[direction].size(); ++time_s) {
        double& slack_ns = slacks.values_ns[direction][time_s];
        slack_ns = std::max(0.0, slack_ns + max_error_ns - get_min_delay_ns(direction, time_s));
      }
    }
    return slacks;
  };
  std::vector<LinkSlacks> slacks{compute_slacks([&](Direction direction, std::size_t time_s) {
    const double sign = direction == kDownstream ? 1 : -1;
    // `delay_asymmetry_ns` may stand for a timestamp latency, which makes a measured delay
    // negative.
    const double latency_ns =
        declared.delay_asymmetry_ns +
        sum_asymmetry_edits_ns(scenario, child, parent.node, std::chrono::seconds(time_s));
    return std::max(floors_ns[time_s] / 2 + sign * declared.delay_asymmetry_ns -
                        limits.max_asymmetry_ns.value_or(HUGE_VAL),
                    std::min(sign * latency_ns, 0.0));
  })};
  if (!limits.max_asymmetry_change_ns) return slacks;
  const double difference_ns = describe_path(scenario, parent.link, parent.node).floor_ns -
                               describe_path(scenario, parent.link, child).floor_ns;
  slacks.push_back(compute_slacks(
      [&, change_ns = *limits.max_asymmetry_change_ns](Direction direction, std::size_t time_s) {
        return (floors_ns[time_s] - change_ns +
                (direction == kDownstream ? difference_ns : -difference_ns)) /
               2;
      }));
  slacks.back().route_indices =
      limits.max_round_trip_change_ns
          ? std::vector<int>(floors_ns.size())
          : list_route_indices(slacks.back(), floors_ns, list_reset_times(scenario, child));
  return slacks;
}

}  // namespace synctree::lab
