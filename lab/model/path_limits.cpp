#include "lab/model/path_limits.hpp"

#include <algorithm>
#include <cmath>

#include "lab/model/link_floors.hpp"

namespace synctree::lab {

PathLimits compute_path_limits(const Scenario& scenario, LinkIndex link, bool is_commissioned) {
  const ScenarioLink& entry = scenario.links[link];
  PathLimits limits = scenario.link_classes[entry.link_class].declared;
  const bool lacks_floor =
      limits.max_asymmetry_change_ns && !limits.floor_window_s && !limits.min_round_trip_ns;
  const Commissioning commissioning = scenario.commissioned || is_commissioned
                                          ? scenario.link_classes[entry.link_class].commissioning
                                          : Commissioning::kNone;
  if (commissioning != Commissioning::kNone && (limits.max_asymmetry_ns || lacks_floor)) {
    const FloorVertex shortest =
        std::ranges::min(list_floor_vertices({scenario, link}, scenario.duration), {},
                         &FloorVertex::get_round_trip_ns);
    const double surveyed_ns =
        std::fdim(shortest.get_round_trip_ns(), scenario.round_trip_slack_ns);
    limits.min_round_trip_ns =
        std::fdim(surveyed_ns, shortest.get_round_trip_ns() * scenario.round_trip_slack_ppm * 1e-6);
    limits.cooling_allowance_ns.reset();
    if (commissioning == Commissioning::kFixedRoute) limits.floor_window_s.reset();
    if (commissioning == Commissioning::kCappedSurvey && limits.floor_window_s)
      limits.cooling_allowance_ns = surveyed_ns - *limits.min_round_trip_ns;
  }
  if (limits.floor_window_s && entry.mutual && scenario.peer_floor_window_s) {
    limits.floor_window_s = scenario.peer_floor_window_s;
  }
  return limits;
}

double get_delay_asymmetry_ns(const Scenario& scenario, LinkIndex link, NodeIndex parent) {
  const ScenarioLink& entry = scenario.links[link];
  const double asymmetry_ns = scenario.link_classes[entry.link_class].declared_delay_asymmetry_ns;
  return parent == entry.server ? asymmetry_ns : 0 - asymmetry_ns;
}

}  // namespace synctree::lab
