#include "lab/report/json_report.hpp"

#include <cmath>
#include <set>

#include "lab/model/declared_limits.hpp"
#include "lab/report/conformance.hpp"
#include "lab/report/host_details.hpp"
#include "lab/report/node_details.hpp"

namespace synctree::lab {
namespace {

constexpr int kReportVersion = 1;
constexpr std::size_t kMaxListedVerdicts = 100;
/// For each event in report.json. The page lists all.
constexpr std::size_t kMaxListedOutageCount = 100;

Json to_json_index(NodeIndex node) { return node == kNoNode ? Json() : Json(node); }

/// Leaves out the nodes whose last wait is an unavoidable miss.
std::size_t count_final_unlocked_nodes(const CheckResult& result) {
  std::set<NodeIndex> nodes(result.final_unlocked_nodes.begin(), result.final_unlocked_nodes.end());
  for (const LivenessMiss& miss : result.liveness_misses) {
    if (!miss.is_avoidable && miss.wait.end >= result.final_tree.time)
      nodes.erase(miss.failure.node);
  }
  return nodes.size();
}

void add_detectability(const Scenario& scenario, const CheckResult& result, Json& report) {
  report["detectability"] = Json::object();
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    const auto detectability = result.find_detectability(static_cast<Promise>(index));
    if (detectability) report["detectability"][kPromiseNames.at(index)] = to_string(*detectability);
  }
  Json& entries = report["detectability_by_node"] = Json::array();
  for (const DetectabilityVerdict& verdict : result.detectability_verdicts) {
    if (entries.size() == kMaxListedVerdicts) break;
    entries.push_back({{"promise", kPromiseNames.at(to_index(verdict.promise))},
                       {"node", scenario.nodes[verdict.node].name},
                       {"verdict", to_string(verdict.detectability)},
                       {"first_violation_s", to_json_seconds(verdict.first_time)},
                       {"last_violation_s", to_json_seconds(verdict.last_time)},
                       {"infeasible_s", to_json_seconds(verdict.contradiction_time)}});
  }
}

void add_verdict(const Scenario& scenario, const CheckResult& result, Json& report) {
  Json first_violations = Json::array();
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    const PromiseResult& promise = result.promises.at(index);
    report["violations"][kPromiseNames.at(index)] = promise.violation_count;
    report["excused"][kPromiseNames.at(index)] = promise.excused_count;
    for (const Failure& failure : promise.first_violations) {
      Json& entry = first_violations.emplace_back();
      entry["promise"] = kPromiseNames.at(index);
      entry.update(describe_context(scenario, result, failure.node, failure.time));
      entry["count"] = failure.count;
      entry["detail"] = failure.detail;
    }
  }
  report["unavoidable"] = Json::object();
  report["avoidable_by_centering"] = Json::object();
  for (const LivenessMiss& miss : result.liveness_misses) {
    if (miss.is_avoidable) continue;
    const char* name = kPromiseNames.at(to_index(miss.failure.promise));
    const auto count_miss = [name](Json& counts) { counts[name] = counts.value(name, 0) + 1; };
    count_miss(report["unavoidable"]);
    if (miss.is_avoidable_by_centering) count_miss(report["avoidable_by_centering"]);
  }
  add_detectability(scenario, result, report);
  report["first_violations"] = std::move(first_violations);
  report["final_unlocked_count"] = count_final_unlocked_nodes(result);
  report["warnings"] = list_warnings(scenario, result);
  report["broken_limits"] = Json::array();
  for (const BrokenLimit& limit : find_broken_limits(scenario)) {
    report["broken_limits"].push_back({{"key", limit.key},
                                       {"declared", to_number(limit.declared_value)},
                                       {"worst", to_number(limit.worst_value)},
                                       {"cause", limit.cause}});
  }
}

void add_metrics(const Scenario& scenario, const Metrics& metrics, Json& report) {
  Json worst = Json::object();
  const auto add_extremum = [&](const char* key, const std::optional<Extremum>& extremum) {
    report[key] = extremum ? to_number(extremum->value) : Json();
    if (!extremum || extremum->node == kNoNode) return;
    worst[key] = {{"node", scenario.nodes[extremum->node].name},
                  {"time_s", to_json_seconds(extremum->time)}};
  };
  add_extremum("max_abs_error_ns", metrics.max_abs_error_ns);
  add_extremum("max_node_error_ns", metrics.max_node_error_ns);
  add_extremum("max_any_node_error_ns", metrics.max_any_node_error_ns);
  add_extremum("min_bound_slack_ns", metrics.min_bound_slack_ns);
  add_extremum("max_failover_shift_ns", metrics.max_failover_shift_ns);
  report["rms_error_ns"] = to_number(metrics.rms_error_ns);
  report["locked_ratio"] = to_number(metrics.locked_ratio);
  report["usable_ratio"] = to_number(metrics.usable_ratio);
  report["transmit_ratio"] = to_number(metrics.transmit_ratio);
  report["bound_p50_ns"] = to_number(metrics.bound_p50_ns);
  report["bound_p99_ns"] = to_number(metrics.bound_p99_ns);
  add_extremum("max_bound_ns", metrics.max_bound_ns);
  report["neighbor_pair_count"] =
      std::ranges::count_if(scenario.links, &ScenarioLink::joins_neighbors);
  report["relative_bound_p99_ns"] = to_number(metrics.relative_bound_p99_ns);
  add_extremum("max_relative_bound_ns", metrics.max_relative_bound_ns);
  add_extremum("max_relative_error_ns", metrics.max_relative_error_ns);
  add_extremum("max_frequency_error_ppb", metrics.max_frequency_error_ppb);
  add_extremum("max_relock_s", metrics.max_relock_s);
  add_extremum("max_restart_lock_s", metrics.max_restart_lock_s);
  add_extremum("all_locked_s", metrics.all_locked_s);
  add_extremum("all_stably_locked_s", metrics.all_stably_locked_s);
  add_extremum("all_transmitting_s", metrics.all_transmitting_s);
  report["packets_per_s"] = to_number(metrics.packets_per_s);
  report["exchange_ratio"] = to_number(metrics.exchange_ratio);
  add_extremum("max_parent_changes", metrics.max_parent_changes);
  add_extremum("max_radio_parent_changes", metrics.max_radio_parent_changes);
  add_extremum("min_rate_share", metrics.min_rate_share);
  add_extremum("max_radio_rate_share", metrics.max_radio_rate_share);
  add_extremum("max_relay_rate_share", metrics.max_relay_rate_share);
  const VendorTotals& vendor = metrics.vendor_radios;
  add_extremum("vendor_max_abs_error_ns", vendor.max_abs_error_ns);
  add_extremum("vendor_max_traceable_error_ns", vendor.max_traceable_error_ns);
  report["vendor_traceable_ratio"] = to_number(vendor.compute_ratio(vendor.traceable_s));
  report["vendor_usable_ratio"] = to_number(vendor.compute_ratio(vendor.usable_s));
  report["worst"] = std::move(worst);
}

/// Returns the keys that are specific to the action of `event`, except `peers`, zeros and
/// changes of limits.
Json describe_parameters(const Scenario& scenario, const ScenarioEvent& event) {
  Json parameters = Json::object();
  if (event.action == EventAction::kCrash) parameters["disk"] = to_string(event.disk);
  if (event.power_cycle) parameters["power_cycle"] = true;
  if (event.is_orderly) parameters["orderly"] = true;
  if (event.edit.removes_parents) parameters["remove"] = true;
  for (const NodeFile file : event.files) parameters["files"].push_back(to_string(file));
  if (event.action == EventAction::kPartition) parameters["direction"] = to_string(event.direction);
  if (event.action == EventAction::kSetLink) {
    parameters["link"] = scenario.link_classes[event.link_class].name;
  }
  if (event.burst_down) parameters["burst_down"] = scenario.burst_classes[*event.burst_down].name;
  if (event.burst_up) parameters["burst_up"] = scenario.burst_classes[*event.burst_up].name;
  const std::initializer_list<std::pair<const char*, double>> numbers{
      {"down_ns", event.down_ns},         {"up_ns", event.up_ns},
      {"ramp_s", to_seconds(event.ramp)}, {"step_ns", event.step_ns},
      {"step_ppb", event.step_ppb},       {"ppb_per_s", event.ppb_per_s},
      {"c_per_min", event.c_per_min}};
  for (const auto& [key, value] : numbers) {
    if (value != 0) parameters[key] = to_number(value);
  }
  return parameters;
}

/// Each radio is [name, seconds out of lock, whether the run ended first].
Json list_outages(const Scenario& scenario, std::span<const RadioOutage> outages) {
  Json radios = Json::array();
  for (const RadioOutage& outage : outages) {
    radios.push_back({scenario.nodes[outage.radio].name,
                      to_rounded_number(to_seconds(outage.duration)), outage.is_unfinished});
  }
  return radios;
}

Json summarize_outages(const Scenario& scenario, std::span<const RadioOutage> outages) {
  return {{"radio_count", outages.size()},
          {"unfinished_count", std::ranges::count_if(outages, &RadioOutage::is_unfinished)},
          {"max_s", to_json_seconds(outages.empty() ? 0s : outages.front().duration)},
          {"longest",
           list_outages(scenario, outages.first(std::min(outages.size(), kMaxListedOutageCount)))}};
}

Json list_events(const Scenario& scenario, const CheckResult& result) {
  Json events = Json::array();
  for (std::size_t index = 0; index < result.events.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    const RelockSummary& relocks = result.events[index].relocks;
    if (event.span.start >= result.end_time) break;
    events.push_back({{"action", to_string(event.action)},
                      {"nodes", event.node_patterns},
                      {"parameters", describe_parameters(scenario, event)},
                      {"at_s", to_json_seconds(event.span.start)},
                      {"undo_s", to_json_seconds(event.span.end)},
                      {"relock_count", relocks.relock_count},
                      {"unfinished_relock_count", relocks.unfinished_count},
                      {"median_relock_s", to_number(relocks.median_s)},
                      {"max_relock_s", to_number(relocks.max_s)},
                      {"outages", summarize_outages(scenario, result.events[index].outages)}});
  }
  return events;
}

Json list_depths(const CheckResult& result) {
  Json depths = Json::array();
  for (const DepthSummary& summary : result.depths) {
    depths.push_back({{"depth", summary.depth},
                      {"role", to_string(summary.role)},
                      {"node_count", summary.node_count},
                      {"median_error_ns", to_number(summary.median_error_ns)},
                      {"max_abs_error_ns", to_number(summary.max_abs_error_ns)},
                      {"median_bound_ns", to_number(summary.median_bound_ns)},
                      {"max_bound_ns", to_number(summary.max_bound_ns)}});
  }
  return depths;
}

Json list_stability(const CheckResult& result) {
  Json points = Json::array();
  for (const StabilityPoint& point : result.stability) {
    points.push_back(
        {{"interval_s", point.interval_s}, {"mtie_ns", point.mtie_ns}, {"tdev_ns", point.tdev_ns}});
  }
  return points;
}

Json list_buckets(const CheckResult& result) {
  Json buckets = Json::array();
  ScenarioTime midpoint = -result.bucket_duration / 2;
  for (const TimeBucket& bucket : result.buckets) {
    midpoint += result.bucket_duration;
    if (bucket.sample_count == 0) continue;
    Json& entry = buckets.emplace_back();
    entry["time_s"] = to_json_seconds(midpoint);
    entry["locked_ratio"] =
        static_cast<double>(bucket.locked_count) / static_cast<double>(bucket.sample_count);
    if (bucket.bounded_count == 0) continue;
    entry["max_error_ns"] = bucket.max_abs_error_ns;
    entry["mean_error_ns"] = bucket.abs_error_sum_ns / bucket.bounded_count;
    entry["max_bound_ns"] = bucket.max_bound_ns;
    entry["mean_bound_ns"] = bucket.bound_sum_ns / bucket.bounded_count;
  }
  return buckets;
}

/// Each server is [node, parent, state, radio count], which is a third of the size of an object.
Json describe_tree(const TreeSnapshot& tree) {
  Json servers = Json::array();
  for (const TreeNode& server : tree.servers) {
    servers.push_back({server.node, to_json_index(server.parent),
                       server.state ? to_string(*server.state) : "stopped", server.radio_count});
  }
  return {{"time_s", to_json_seconds(tree.time)},
          {"locked_radio_count", tree.locked_radio_count},
          {"servers", std::move(servers)}};
}

}  // namespace

Json build_report(const Scenario& scenario, const RunDescription& run, const CheckResult& result) {
  Json report{{"report_version", kReportVersion},
              {"scenario", scenario.name},
              {"mode", run.mode},
              {"timestamping", to_string(scenario.timestamping)},
              {"seed", scenario.seed},
              {"duration_s", to_json_seconds(result.end_time)},
              {"warmup_s", to_json_seconds(scenario.warmup)},
              {"phase_budget_ns", to_number(scenario.phase_budget_ns)},
              {"grandmaster_count", scenario.count_nodes(Role::kGrandmaster)},
              {"relay_count", scenario.count_nodes(Role::kRelay)},
              {"radio_count", scenario.count_nodes(Role::kRadio)},
              {"vendor_radio_count", scenario.count_vendor_radios()},
              {"process_count", run.process_count},
              {"sample_count", result.sample_count},
              {"update_count", result.update_count},
              {"verdict", get_verdict(run, result)},
              {"void_reason", run.void_reason ? Json(*run.void_reason) : Json()}};
  add_verdict(scenario, result, report);
  add_metrics(scenario, result.metrics, report);
  report["lab"] = run.lab_metrics;
  if (!run.hosts.empty()) report["hosts"] = describe_hosts(scenario, run, result);
  report["events"] = list_events(scenario, result);
  report["unexplained_outages"] = summarize_outages(scenario, result.unexplained_outages);
  report["never_locked"] = list_never_locked_radios(scenario, result);
  report["depths"] = list_depths(result);
  report["stability"] = list_stability(result);
  report["conformance"] = describe_conformance(scenario, run, result);
  return report;
}

Json build_chart_data(const Scenario& scenario, const CheckResult& result) {
  // `nlohmann::json` has logarithmic insertion; `Json` has linear insertion.
  nlohmann::json server_names = nlohmann::json::object();
  for (const TreeNode& server : result.final_tree.servers) {
    server_names[std::to_string(server.node)] = scenario.nodes[server.node].name;
  }
  Json event_trees = Json::array();
  for (const EventResult& event : result.events) {
    if (event.trees.empty()) break;
    Json& trees = event_trees.emplace_back();
    for (const TreeSnapshot& tree : event.trees) trees.push_back(describe_tree(tree));
  }
  Json event_outages = Json::array();
  for (const EventResult& event : result.events) {
    event_outages.push_back(list_outages(scenario, event.outages));
  }
  return {{"usable_bound_ns", kUsableBoundNs},
          {"nodes", describe_nodes(scenario, result)},
          {"event_outages", std::move(event_outages)},
          {"unexplained_outages", list_outages(scenario, result.unexplained_outages)},
          {"buckets", list_buckets(result)},
          {"server_names", server_names},
          {"event_trees", std::move(event_trees)},
          {"final_tree", describe_tree(result.final_tree)}};
}

}  // namespace synctree::lab
