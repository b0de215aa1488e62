#include "lab/oracle/packet_limits.hpp"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <cmath>

#include "lab/checker/surveys.hpp"
#include "lab/model/gnss_receiver.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/model/path.hpp"
#include "lab/model/path_limits.hpp"
#include "lab/model/timeline.hpp"
#include "lab/oracle/ideal_survey.hpp"

namespace synctree::lab {
namespace {

/// Adds the least burst delay of each second to `delays_ns`. A survey takes a queue that outlasts
/// its window for a longer route.
void add_standing_queues(PathDescription path, std::vector<double>& delays_ns) {
  if (path.correction_scale != 0) return;
  const Duration packet_interval = from_seconds(1 / kSurveyRateHz);
  RandomStream random(path.seed);
  ScenarioTime time{};
  for (std::size_t index = 0; index < delays_ns.size(); ++index) {
    double lowest_ns = HUGE_VAL;
    for (; time <= std::chrono::seconds(index); time += packet_interval) {
      double queue_ns = 0;
      for (BurstWindow& burst : path.bursts) {
        if (burst.span.contains(time)) queue_ns += burst.process.draw_delay_ns(time, random);
      }
      lowest_ns = std::min(lowest_ns, queue_ns);
    }
    delays_ns[index] += lowest_ns;
  }
}

/// Returns the least round trip of each second. A route must not shorten, so it never falls.
std::vector<double> list_floors_ns(const Scenario& scenario, const DelayRecord& record,
                                   NodeIndex child, ParentLink parent) {
  std::vector<double> round_trips_ns = list_round_trips_ns(scenario, parent.link);
  for (const NodeIndex sender : {child, parent.node}) {
    add_standing_queues(describe_path(scenario, parent.link, sender), round_trips_ns);
  }
  std::vector<double> floors_ns =
      list_surveyed_floors_ns(scenario, record, child, parent, round_trips_ns);
  double highest_ns = compute_path_limits(scenario, parent.link).min_round_trip_ns.value_or(0);
  for (double& floor_ns : floors_ns) floor_ns = highest_ns = std::max(highest_ns, floor_ns);
  return floors_ns;
}

struct DeclaredLink {
  PathLimits limits;
  std::vector<double> floors_ns;
  NodeIndex parent = 0;
  double delay_asymmetry_ns = 0;

  /// `limit` must be that of a link whose delay may be 0.
  void append_limits(const PacketLimit& limit, std::vector<PacketLimit>& output) const {
    const double floor_ns = floors_ns.at(limit.arrival_time / 1s);
    const double asymmetry_ns = limit.sender == parent ? delay_asymmetry_ns : -delay_asymmetry_ns;
    output.emplace_back(limit).slack_ns -=
        compute_min_delay_ns(limits, floor_ns + 2 * asymmetry_ns);
    if (!limits.max_asymmetry_change_ns || floor_ns == 0) return;
    output.emplace_back(limit).slack_ns -= (floor_ns - *limits.max_asymmetry_change_ns) / 2;
    output.back().route_key = limits.max_round_trip_change_ns ? 0 : floor_ns;
  }
};

}  // namespace

std::vector<MeasuredDelay> list_reference_pulses(const Scenario& scenario, NodeIndex node) {
  if (!scenario.nodes[node].gnss_error_ns) return {};
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  std::vector<MeasuredDelay> pulses;
  for (ScenarioTime time{}; time < scenario.duration; time += 1s) {
    if (!timeline.reads_reference(time)) continue;
    pulses.push_back({kTrueTimeNode, node, time,
                      to_reference_time(time) - read_gnss_time(scenario, node, time)});
  }
  return pulses;
}

std::vector<PacketLimit> list_packet_limits(const Scenario& scenario, const DelayRecord& record,
                                            const std::vector<MeasuredDelay>& packets,
                                            NodeIndex node, ScenarioTime end_time) {
  std::map<std::pair<NodeIndex, NodeIndex>, DeclaredLink> links;  // By parent first.
  for (const NodeIndex child : list_with_ancestors(scenario, {node})) {
    for (const ParentLink& parent : scenario.nodes[child].parents) {
      links[{parent.node, child}] = {compute_path_limits(scenario, parent.link),
                                     list_floors_ns(scenario, record, child, parent), parent.node,
                                     get_delay_asymmetry_ns(scenario, parent.link, parent.node)};
    }
  }
  const double max_error_ns = 2 * compute_max_timestamp_error_ns(scenario);
  // For each node, when its knowledge at the time of the current packet reaches `node`.
  std::vector<ScenarioTime> report_times(scenario.nodes.size(), kNever);
  std::vector<PacketLimit> limits;
  for (const MeasuredDelay& packet : boost::adaptors::reverse(packets)) {
    if (packet.arrival_time > end_time) continue;
    report_times[node] = packet.arrival_time;
    const ScenarioTime report_time = report_times[packet.receiver];
    if (report_time == kNever) continue;
    const auto make_limit = [&](NodeIndex sender, NodeIndex receiver, double slack_ns) {
      return PacketLimit{sender, receiver, packet.arrival_time, slack_ns, report_time};
    };
    const double delay_ns = compute_max_delay_ns(scenario, packet);
    if (packet.sender == kTrueTimeNode) {
      // Both times of a pulse are rounded to 1 ns.
      const double max_pulse_error_ns = scenario.nodes[packet.receiver].gnss_error_ns.value() + 1;
      limits.push_back(make_limit(kTrueTimeNode, packet.receiver, max_pulse_error_ns + delay_ns));
      limits.push_back(make_limit(packet.receiver, kTrueTimeNode, max_pulse_error_ns - delay_ns));
      continue;
    }
    auto link = links.find({packet.sender, packet.receiver});
    if (link == links.end()) {
      link = links.find({packet.receiver, packet.sender});
    } else {
      report_times[packet.sender] = std::min(report_times[packet.sender], report_time);
    }
    if (link == links.end()) continue;
    link->second.append_limits(make_limit(packet.sender, packet.receiver, delay_ns + max_error_ns),
                               limits);
  }
  std::ranges::stable_sort(limits, {}, &PacketLimit::report_time);
  return limits;
}

}  // namespace synctree::lab
