#include "lab/report/node_details.hpp"

#include <set>

namespace synctree::lab {
namespace {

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

}  // namespace synctree::lab
