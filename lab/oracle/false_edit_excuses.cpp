#include "lab/oracle/false_edit_excuses.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "lab/checker/excuses.hpp"
#include "lab/checker/liveness_miss.hpp"
#include "lab/checker/surveys.hpp"
#include "lab/model/config_edits.hpp"
#include "lab/model/declared_limits.hpp"
#include "lab/oracle/contradiction_search.hpp"
#include "lab/oracle/detectability.hpp"

namespace synctree::lab {
namespace {

struct PathEdit {
  NodeIndex node = 0;
  TimeSpan span;
  /// What the edit adds to the declared minimum of each delay, by sender and receiver.
  std::map<std::pair<NodeIndex, NodeIndex>, double> min_delay_changes_ns;
  std::set<std::pair<NodeIndex, NodeIndex>> omitted_links;
};

/// `sign` is 1 for the direction from `parent`, and -1 for the other.
double compute_declared_delay_ns(const ParentConfig& parent, double sign) {
  const double asymmetry_ns = sign * parent.delay_asymmetry_ns;
  return std::max(parent.path.min_round_trip_ns.value_or(0) / 2 + asymmetry_ns -
                      parent.path.max_asymmetry_ns.value_or(HUGE_VAL),
                  std::min(asymmetry_ns, 0.0));
}

/// Omits a link of `node` that is removed, needs a survey, or has a second declaration by its peer.
PathEdit describe_path_edit(const Scenario& scenario, NodeIndex node, TimeSpan span) {
  PathEdit edit{node, span};
  const NodeConfig before = make_node_config(scenario, node, {});
  const NodeConfig after = make_edited_config(scenario, node, span.start, span.start);
  for (std::size_t index = 0; index < before.parents.size(); ++index) {
    const ParentConfig& parent = before.parents[index];
    const ParentLink link = scenario.nodes[node].parents[index];
    const auto edited = std::ranges::find(after.parents, parent.name, &ParentConfig::name);
    if (edited == after.parents.end() || parent.path.floor_window_s ||
        scenario.links[link.link].mutual) {
      edit.omitted_links.insert({{link.node, node}, {node, link.node}});
      continue;
    }
    const auto compute_change_ns = [&](double sign) {
      return compute_declared_delay_ns(*edited, sign) -
             std::max(compute_declared_delay_ns(parent, sign), 0.0);
    };
    edit.min_delay_changes_ns[{link.node, node}] = compute_change_ns(1);
    edit.min_delay_changes_ns[{node, link.node}] = compute_change_ns(-1);
  }
  return edit;
}

/// Empty unless exactly one edit changes a limit of `nodes`, and it raises a minimum delay.
std::optional<PathEdit> find_only_edit(const Scenario& scenario,
                                       const std::vector<NodeIndex>& nodes) {
  std::vector<NodeIndex> edited_nodes;
  for (const NodeIndex node : nodes) {
    for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
      if (changes_limits(event.edit)) edited_nodes.push_back(node);
    }
  }
  if (edited_nodes.size() != 1) return std::nullopt;
  const std::vector<TimeSpan> spans = list_false_edit_spans(scenario, edited_nodes.front());
  if (spans.empty()) return std::nullopt;
  PathEdit edit =
      describe_path_edit(scenario, edited_nodes.front(), {spans.front().start, spans.back().end});
  if (std::ranges::none_of(edit.min_delay_changes_ns,
                           [](const auto& entry) { return entry.second > 0; })) {
    return std::nullopt;
  }
  return edit;
}

/// Returns the last crash of one of `nodes` by `time`, which may have erased earlier packets.
ScenarioTime find_last_crash(const Scenario& scenario, const std::vector<NodeIndex>& nodes,
                             ScenarioTime time) {
  ScenarioTime crash_time{};
  for (const NodeIndex node : nodes) {
    for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
      if (event.action == EventAction::kCrash && event.span.start <= time)
        crash_time = std::max(crash_time, event.span.start);
    }
  }
  return crash_time;
}

/// An edit reinterprets earlier packets and its correction later ones, so both are left out.
void apply_path_edit(const PathEdit& edit, ScenarioTime start, std::vector<PacketLimit>& limits) {
  std::erase_if(limits, [&](const PacketLimit& limit) {
    return limit.arrival_time < std::max(start, edit.span.start) ||
           edit.omitted_links.contains({limit.sender, limit.receiver}) ||
           (limit.arrival_time >= edit.span.end &&
            (limit.sender == edit.node || limit.receiver == edit.node));
  });
  for (PacketLimit& limit : limits) {
    const auto change = edit.min_delay_changes_ns.find({limit.sender, limit.receiver});
    if (change != edit.min_delay_changes_ns.end() && !limit.route_key)
      limit.slack_ns -= change->second;
  }
}

}  // namespace

void judge_false_edit_excuses(const Scenario& scenario, const SimulationOptions& options,
                              CheckResult& result) {
  std::map<std::pair<NodeIndex, Promise>, ScenarioTime> last_times;
  for (const Failure& read : result.reads_after_false_edits) {
    if (last_times.size() == kMaxProgramCount && !last_times.contains({read.node, read.promise}))
      continue;
    ScenarioTime& last_time = last_times[{read.node, read.promise}];
    last_time = std::max(last_time, read.last_time);
  }
  if (last_times.empty()) return;
  std::vector<NodeIndex> judged_nodes;
  judged_nodes.reserve(last_times.size());
  for (const auto& [key, last_time] : last_times) judged_nodes.push_back(key.first);
  DelayRecord record(scenario, judged_nodes);
  std::vector<MeasuredDelay> packets;
  for (const auto& [key, last_time] : last_times) {
    const auto [node, promise] = key;
    const ScenarioTime deadline = last_time - kExcuseDuration;
    const std::vector<NodeIndex> nodes = list_with_ancestors(scenario, {node});
    const std::optional<PathEdit> edit = find_only_edit(scenario, nodes);
    if (!edit || deadline <= edit->span.start ||
        std::ssize(nodes) * (deadline / 1s) > kMaxClockSeconds) {
      continue;
    }
    if (packets.empty()) packets = record_packets(scenario, options, record);
    std::vector<PacketLimit> limits = list_packet_limits(scenario, record, packets, node, deadline);
    apply_path_edit(*edit, find_last_crash(scenario, nodes, last_time), limits);
    const ScenarioTime time = find_contradiction(scenario, limits, kMaxSolverWork).infeasible_from;
    if (find_excuse_end(scenario, node, time) >= last_time) continue;
    add_failure({promise, node, last_time,
                 fmt::format("wrong after a false edit that packets contradicted at {:.3f} s",
                             to_seconds(time))},
                result);
  }
}

}  // namespace synctree::lab
