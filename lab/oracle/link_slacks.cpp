#include "lab/oracle/link_slacks.hpp"

#include <algorithm>
#include <cmath>

#include "lab/model/oscillator.hpp"
#include "lab/model/path_limits.hpp"
#include "lab/oracle/ideal_survey.hpp"

namespace synctree::lab {

PerDirection<std::vector<double>> list_slacks_ns(const Scenario& scenario,
                                                 const DelayRecord& record, NodeIndex child,
                                                 ParentLink parent) {
  PerDirection<std::vector<double>> values_ns{
      record.list_lowest_delays_ns(parent.link, parent.node),
      record.list_lowest_delays_ns(parent.link, child)};
  const PathLimits limits = compute_path_limits(scenario, parent.link);
  const std::vector<double> round_trips_ns = list_round_trips_ns(scenario, parent.link);
  std::vector<double> floors_ns =
      list_surveyed_floors_ns(scenario, record, child, parent, round_trips_ns);
  const auto apply_declaration = [&](double surveyed_ns, double round_trip_ns) {
    return std::max(surveyed_ns, std::min(round_trip_ns, limits.min_round_trip_ns.value_or(0)));
  };
  std::ranges::transform(floors_ns, round_trips_ns, floors_ns.begin(), apply_declaration);
  const double max_error_ns = 2 * compute_max_timestamp_error_ns(scenario);
  const auto compute_slack_ns = [&](double delay_ns, double floor_ns) {
    return std::max(0.0, delay_ns + max_error_ns - compute_min_delay_ns(limits, floor_ns));
  };
  for (std::vector<double>& series_ns : values_ns) {
    std::ranges::transform(series_ns, floors_ns, series_ns.begin(), compute_slack_ns);
  }
  return values_ns;
}

}  // namespace synctree::lab
