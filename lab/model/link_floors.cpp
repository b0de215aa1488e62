#include "lab/model/link_floors.hpp"

#include <algorithm>

#include "ptp/wire/event_format.hpp"

namespace synctree::lab {

LinkDescription::LinkDescription(const Scenario& scenario, LinkIndex link)
    : down(describe_path(scenario, link, scenario.links[link].server)),
      up(describe_path(scenario, link, scenario.links[link].client)),
      event_message_size(scenario.nodes[down.sender].third_party ? kBareEventMessageSize
                                                                 : kEventMessageSize) {}

std::vector<FloorVertex> list_floor_vertices(const LinkDescription& link, ScenarioTime end_time) {
  std::vector<FloorVertex> vertices(1);
  for (const DelayShift& shift : link.down.shifts) {
    if (shift.span.start == 0s && shift.ramp == 0s) vertices.front().shift_time = 0s;
    for (const ScenarioTime edge : {shift.span.start, shift.span.end}) {
      if (edge >= end_time) continue;
      for (const Duration offset : {-1ns, 0ns, shift.ramp}) {
        const ScenarioTime time = std::min(edge + offset, end_time);
        if (time > 0s) vertices.push_back({.time = time, .shift_time = shift.span.start});
      }
    }
  }
  std::ranges::stable_sort(vertices, {}, &FloorVertex::time);
  for (FloorVertex& vertex : vertices) {
    const ScenarioTime time = std::min(vertex.time, end_time - 1ns);
    vertex.down_ns = link.down.compute_floor_ns(time, link.event_message_size);
    vertex.up_ns = link.up.compute_floor_ns(time, link.event_message_size);
  }
  return vertices;
}

}  // namespace synctree::lab
