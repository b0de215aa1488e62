#include "lab/oracle/delay_record.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "lab/model/link_floors.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

std::size_t to_second_index(ScenarioTime time) {
  return std::chrono::ceil<std::chrono::seconds>(time).count();
}

}  // namespace

std::vector<NodeIndex> list_with_ancestors(const Scenario& scenario, std::vector<NodeIndex> nodes) {
  std::set<NodeIndex> visited;
  while (!nodes.empty()) {
    const NodeIndex node = nodes.back();
    nodes.pop_back();
    if (!visited.insert(node).second) continue;
    for (const ParentLink& parent : scenario.nodes[node].parents) nodes.push_back(parent.node);
  }
  return {visited.begin(), visited.end()};
}

double compute_max_delay_ns(const Scenario& scenario, const MeasuredDelay& packet) {
  const double delay_ns = to_nanoseconds(packet.delay);
  if (packet.correction_ns == 0) return delay_ns;
  const NodeIndex peer_index = scenario.count_peers_below(packet.sender, packet.receiver);
  const ScenarioLink& link = scenario.links[scenario.nodes[packet.sender].links[peer_index]];
  const double max_error_ppm =
      scenario.link_classes[link.link_class].declared.max_correction_error_ppm;
  return delay_ns + packet.correction_ns * max_error_ppm * 1e-6;
}

DelayRecord::DelayRecord(const Scenario& scenario, const std::vector<NodeIndex>& nodes)
    : scenario_(scenario) {
  const std::size_t second_count = to_second_index(scenario.duration) + 1;
  for (const NodeIndex node : list_with_ancestors(scenario, nodes)) {
    for (const ParentLink& parent : scenario.nodes[node].parents) {
      delays_ns_.try_emplace({node, parent.node}, second_count, HUGE_VAL);
      delays_ns_.try_emplace({parent.node, node}, second_count, HUGE_VAL);
    }
  }
}

bool DelayRecord::record_delay(const MeasuredDelay& packet) {
  const auto entry = delays_ns_.find({packet.sender, packet.receiver});
  if (entry == delays_ns_.end()) return false;
  double& lowest_ns = entry->second.at(to_second_index(packet.arrival_time));
  lowest_ns = std::min(lowest_ns, compute_max_delay_ns(scenario_, packet));
  return true;
}

std::vector<double> DelayRecord::list_lowest_delays_ns(LinkIndex link, NodeIndex sender) const {
  const NodeIndex receiver = scenario_.links[link].get_peer(sender);
  const NodeTimeline sender_timeline = build_node_timeline(scenario_, sender);
  const NodeTimeline receiver_timeline = build_node_timeline(scenario_, receiver);
  const std::size_t message_size = LinkDescription(scenario_, link).event_message_size;
  Path path(describe_path(scenario_, link, sender));
  std::vector<double> delays_ns = delays_ns_.at({sender, receiver});
  ScenarioTime time{};
  ScenarioTime idle_start{};
  for (double& delay_ns : delays_ns) {
    if (std::isfinite(delay_ns) || !sender_timeline.is_active(time) ||
        !receiver_timeline.is_active(time)) {
      idle_start = time;
    } else if (time - idle_start > kMaxIdleDuration) {
      const Transit transit = path.draw_transit(time, PacketClass::kTiming, 0, message_size);
      const double correction_ns = transit.corrections_ns[0];
      const MeasuredDelay packet{sender, receiver, time,
                                 transit.delays[0] - round_to_duration(correction_ns),
                                 correction_ns};
      if (transit.copy_count > 0) delay_ns = compute_max_delay_ns(scenario_, packet);
    }
    time += 1s;
  }
  return delays_ns;
}

}  // namespace synctree::lab
