// Draws a link's floor and asymmetry and compiles the events of one of its directions.
#include <algorithm>
#include <iterator>

#include "lab/model/path.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

Impairments select_impairments(const LinkClass& model, bool is_downstream) {
  return {is_downstream ? model.jitter_down : model.jitter_up, model.faults};
}

/// Removes `span` from each of `windows`.
void subtract_span(std::vector<BurstWindow>& windows, TimeSpan span) {
  std::vector<BurstWindow> remainder;
  for (const BurstWindow& window : windows) {
    for (const TimeSpan part : {TimeSpan{window.span.start, std::min(window.span.end, span.start)},
                                TimeSpan{std::max(window.span.start, span.end), window.span.end}}) {
      if (part.start < part.end) remainder.push_back({part, window.process});
    }
  }
  windows = std::move(remainder);
}

/// Appends the processes of one direction of `server`. The `set_burst` that started last applies.
void append_bursts(const Scenario& scenario, const ScenarioNode& server, bool is_downstream,
                   std::vector<BurstWindow>& bursts) {
  const std::uint64_t seed = derive_seed(
      derive_seed(scenario.seed, is_downstream ? "burst_down" : "burst_up"), server.name);
  std::vector<BurstWindow> windows;
  if (const auto burst_class = is_downstream ? server.burst_down : server.burst_up) {
    windows.push_back(
        {{-kNever}, {scenario.burst_classes[*burst_class].parameters, seed, 0s, !is_downstream}});
  }
  std::uint64_t override_count = 0;
  for (const ScenarioEvent& event : scenario.list_events(server)) {
    const auto burst_class = is_downstream ? event.burst_down : event.burst_up;
    if (!burst_class) continue;
    subtract_span(windows, event.span);
    windows.push_back({event.span,
                       {scenario.burst_classes[*burst_class].parameters,
                        derive_seed(seed, ~override_count++), event.span.start, !is_downstream}});
  }
  bursts.insert(bursts.end(), windows.begin(), windows.end());
}

/// Returns the ascending indices of the events that name a node for which `link` leads to a parent.
std::vector<std::uint32_t> list_client_events(const Scenario& scenario, const ScenarioLink& link) {
  if (!link.mutual) return scenario.nodes[link.client].events;
  std::vector<std::uint32_t> events;
  std::ranges::set_union(scenario.nodes[link.client].events, scenario.nodes[link.server].events,
                         std::back_inserter(events));
  return events;
}

void append_link_events(const Scenario& scenario, const ScenarioLink& link, PathDescription& path) {
  for (const std::uint32_t event_index : list_client_events(scenario, link)) {
    const ScenarioEvent& event = scenario.events[event_index];
    if (event.action == EventAction::kSetLink) {
      const LinkClass& model = scenario.link_classes[event.link_class];
      path.overrides.push_back(
          {event.span, select_impairments(model, path.sender == link.server), event.link_class});
    } else if (event.action == EventAction::kShiftDelay) {
      // An event that names both ends of a mutual link shifts it once, as seen from the client end.
      const NodeIndex named_node =
          std::ranges::binary_search(event.nodes, link.client) ? link.client : link.server;
      path.shifts.push_back(
          {event.span, event.ramp, path.receiver == named_node ? event.down_ns : event.up_ns});
    }
  }
}

}  // namespace

PathDescription describe_path(const Scenario& scenario, LinkIndex link, NodeIndex sender) {
  const ScenarioLink& entry = scenario.links[link];
  const LinkClass& model = scenario.link_classes[entry.link_class];
  const ScenarioNode& client = scenario.nodes[entry.client];
  const ScenarioNode& server = scenario.nodes[entry.server];
  const bool is_downstream = sender == entry.server;

  RandomStream random(
      derive_seed(derive_seed(derive_seed(scenario.seed, "link"), client.name), server.name));
  const double floor_ns = random.draw_uniform(model.floor_ns);
  RandomStream client_random(scenario.derive_node_seed(entry.client, "shared_asymmetry"));
  const double asymmetry_ns = random.draw_uniform(model.asymmetry_ns) +
                              client_random.draw_uniform(model.shared_asymmetry_ns);
  PathDescription path{.sender = sender,
                       .receiver = entry.get_peer(sender),
                       .seed = derive_seed(random.draw_bits(), is_downstream ? "down" : "up"),
                       .floor_ns = floor_ns + (is_downstream ? asymmetry_ns : -asymmetry_ns),
                       .ns_per_byte = model.ns_per_byte,
                       .ecmp = model.ecmp,
                       .trace_delays_ns = scenario.trace_delays_ns,
                       .impairments = select_impairments(model, is_downstream)};
  if (model.transparent_clock) {
    path.correction_scale =
        1 + random.draw_uniform(model.transparent_clock->frequency_error_ppm) * 1e-6;
  }
  append_link_events(scenario, entry, path);
  append_bursts(scenario, server, is_downstream, path.bursts);
  if (entry.mutual) append_bursts(scenario, client, !is_downstream, path.bursts);
  path.partitions = list_partitions(scenario, sender, path.receiver);
  return path;
}

}  // namespace synctree::lab
