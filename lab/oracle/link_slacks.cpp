#include "lab/oracle/link_slacks.hpp"

#include <algorithm>
#include <cmath>

#include "lab/model/config_edits.hpp"
#include "lab/model/path.hpp"
#include "lab/oracle/ideal_survey.hpp"

namespace synctree::lab {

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
      const auto compute_slack_ns = [&](double delay_ns, double floor_ns) {
        return std::max(0.0, delay_ns + max_error_ns - get_min_delay_ns(direction, floor_ns));
      };
      std::ranges::transform(delays_ns[direction], floors_ns, slacks.values_ns[direction].begin(),
                             compute_slack_ns);
    }
    return slacks;
  };
  std::vector<LinkSlacks> slacks{compute_slacks([&](Direction direction, double floor_ns) {
    const double sign = direction == kDownstream ? 1 : -1;
    return compute_min_delay_ns(limits, floor_ns + 2 * sign * declared.delay_asymmetry_ns);
  })};
  if (!limits.max_asymmetry_change_ns) return slacks;
  const double difference_ns = describe_path(scenario, parent.link, parent.node).floor_ns -
                               describe_path(scenario, parent.link, child).floor_ns;
  slacks.push_back(compute_slacks([&, change_ns = *limits.max_asymmetry_change_ns](
                                      Direction direction, double floor_ns) {
    return (floor_ns - change_ns + (direction == kDownstream ? difference_ns : -difference_ns)) / 2;
  }));
  slacks.back().route_floors_ns = std::move(floors_ns);
  return slacks;
}

}  // namespace synctree::lab
