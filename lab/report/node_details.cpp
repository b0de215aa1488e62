#include "lab/report/node_details.hpp"

#include <map>
#include <set>

namespace synctree::lab {
namespace {

/// Of the groups of radios that never locked, and of the names in each.
constexpr std::size_t kMaxListedCount = 100;

const char* get_state_name(const StatusChange& status) {
  return status.state ? to_string(*status.state) : "unreadable";
}

/// Each point is [time_s, error_ns, bound_ns], and each status is [time_s, state, parent].
Json describe_history(const Scenario& scenario, const NodeRecord& record) {
  ErrorHistory reduced(compute_chart_period(scenario));
  for (const ErrorPoint& point : record.errors) {
    reduced.record_read(from_seconds(point.time_s), point.error_ns, point.bound_ns);
  }
  Json points = Json::array();
  for (const ErrorPoint& point : reduced.list_points()) {
    points.push_back({to_rounded_number(point.time_s), to_rounded_number(point.error_ns),
                      to_rounded_number(point.bound_ns)});
  }
  Json statuses = Json::array();
  for (const StatusChange& status : record.statuses) {
    statuses.push_back({to_json_seconds(status.time), get_state_name(status),
                        get_node_name(scenario, status.parent)});
  }
  return {{"points", std::move(points)}, {"statuses", std::move(statuses)}};
}

bool has_locked(const NodeRecord& record) {
  return std::ranges::any_of(record.statuses, [](const StatusChange& status) {
    return status.state == ClockState::kLocked;
  });
}

/// Returns the most preferred parent of `node` that was locked at some time, or null.
const ParentLink* find_locked_parent(const ScenarioNode& node, const CheckResult& result) {
  const auto parent = std::ranges::find_if(
      node.parents, [&](const ParentLink& link) { return has_locked(result.nodes[link.node]); });
  return parent == node.parents.end() ? nullptr : &*parent;
}

}  // namespace

Json describe_context(const Scenario& scenario, const CheckResult& result, NodeIndex node,
                      ScenarioTime time) {
  Json chain = Json::array();
  std::set<NodeIndex> visited;
  for (NodeIndex member = node; member != kNoNode && visited.insert(member).second;) {
    const StatusChange status = result.nodes[member].find_status(time);
    Json& entry = chain.emplace_back();
    entry = {{"node", scenario.nodes[member].name}, {"state", get_state_name(status)}};
    member = result.nodes[member].find_last_parent(time);
    entry["parent_lost"] = member != status.parent;
  }
  Json active_events = Json::array();
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const TimeSpan& span = scenario.events[index].span;
    if (span.start <= time && time < span.end + kRelockTimeout) active_events.push_back(index);
  }
  return {{"node", scenario.nodes[node].name},
          {"time_s", to_json_seconds(time)},
          {"chain", std::move(chain)},
          {"active_events", std::move(active_events)}};
}

Json describe_nodes(const Scenario& scenario, const CheckResult& result) {
  Json extremes = Json::array();
  Json histories = Json::object();
  const auto add_history = [&](NodeIndex node) {
    histories[scenario.nodes[node].name] = describe_history(scenario, result.nodes[node]);
  };
  for (const PromiseResult& promise : result.promises) {
    for (const Failure& failure : promise.first_violations) add_history(failure.node);
  }
  const Metrics& metrics = result.metrics;
  for (const auto& [label, extremum] :
       {std::pair{"worst time error of any node", metrics.max_any_node_error_ns},
        {"worst time error of a radio", metrics.max_abs_error_ns},
        {"least slack of a bound", metrics.min_bound_slack_ns},
        {"slowest re-lock", metrics.max_relock_s}}) {
    if (!extremum || extremum->node == kNoNode) continue;
    extremes.push_back(describe_context(scenario, result, extremum->node, extremum->time));
    extremes.back()["label"] = label;
    add_history(extremum->node);
  }
  return {{"extremes", std::move(extremes)}, {"histories", std::move(histories)}};
}

Json list_never_locked_radios(const Scenario& scenario, const CheckResult& result) {
  using Names = std::vector<std::string_view>;
  std::map<NodeIndex, Names> radios_by_origin;
  for (NodeIndex radio = 0; radio < result.nodes.size(); ++radio) {
    if (!scenario.nodes[radio].is_synctree_radio() || has_locked(result.nodes[radio])) continue;
    NodeIndex origin = radio;
    for (std::set<NodeIndex> visited; visited.insert(origin).second;) {
      const ScenarioNode& node = scenario.nodes[origin];
      if (node.parents.empty() || find_locked_parent(node, result) != nullptr) break;
      origin = node.parents.front().node;
    }
    radios_by_origin[origin].emplace_back(scenario.nodes[radio].name);
  }
  Json groups = Json::array();
  std::vector<std::pair<NodeIndex, Names>> largest(radios_by_origin.begin(),
                                                   radios_by_origin.end());
  std::ranges::stable_sort(largest, std::greater{},
                           [](const auto& entry) { return entry.second.size(); });
  largest.resize(std::min(largest.size(), kMaxListedCount));
  for (auto& [origin, radios] : largest) {
    Json& group = groups.emplace_back();
    group = {{"node", scenario.nodes[origin].name},
             {"locked_parent", nullptr},
             {"link", nullptr},
             {"radio_count", radios.size()}};
    radios.resize(std::min(radios.size(), kMaxListedCount));
    group["radios"] = radios;
    if (const ParentLink* parent = find_locked_parent(scenario.nodes[origin], result)) {
      group["locked_parent"] = scenario.nodes[parent->node].name;
      group["link"] = scenario.link_classes[scenario.links[parent->link].link_class].name;
    }
  }
  return groups;
}

}  // namespace synctree::lab
