#include "lab/checker/summaries.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/checker/fault_attribution.hpp"
#include "lab/checker/stability.hpp"

namespace synctree::lab {
namespace {

/// Keeps report.html small for a scenario with hundreds of events.
constexpr std::size_t kMaxEventsWithTrees = 40;

/// `values` must not be empty.
std::pair<double, double> compute_median_and_maximum(std::vector<double>& values) {
  std::ranges::sort(values);
  return {values[values.size() / 2], values.back()};
}

/// Counts the moves to a different parent after the warm-up. Regaining the same one is no change.
Extremum count_parent_changes(const NetworkHistory& history, NodeIndex node) {
  Extremum changes{.node = node};
  NodeIndex previous_parent = kNoNode;
  history.get_node(node).status_log->visit_segments(
      {0s, history.get_end_time()}, [&](const StatusSegment& segment, TimeSpan span) {
        const NodeIndex parent = segment.status.parent;
        if (parent == kNoNode || parent == previous_parent) return;
        if (previous_parent != kNoNode && span.start >= history.get_scenario().warmup) {
          changes = {changes.value + 1, node, span.start};
        }
        previous_parent = parent;
      });
  return changes;
}

std::optional<Extremum> find_last_first_lock(const NetworkHistory& history) {
  std::optional<Extremum> last;
  const Scenario& scenario = history.get_scenario();
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (!scenario.nodes[node].is_synctree_radio()) continue;
    const SpanSet& locked = history.get_node(node).locked;
    if (locked.empty()) return std::nullopt;
    const ScenarioTime time = locked.begin()->lower();
    update_maximum(last, Extremum{to_seconds(time), node, time});
  }
  return last;
}

/// A node needs a restarted relay if its working path begins with that relay's first lock. A wait
/// also ends at the next crash, at the loss of the path and at the end of the run.
std::optional<Extremum> find_slowest_restart(const NetworkHistory& history) {
  const Scenario& scenario = history.get_scenario();
  std::optional<Extremum> slowest;
  std::map<ScenarioTime, ScenarioTime> restarts_by_lock_time;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (scenario.nodes[node].role != Role::kRelay || !scenario.nodes[node].lock_required) continue;
    const std::vector<ProcessRun>& runs = history.get_node(node).runs;
    for (std::size_t index = 1; index < runs.size(); ++index) {
      const auto& [start, end] = runs[index].span;
      const ScenarioTime lock_time = runs[index].first_lock.value_or(end);
      update_maximum(slowest, Extremum{to_seconds(lock_time - start), node, start});
      if (lock_time < end) restarts_by_lock_time.emplace(lock_time, start);
    }
  }
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (!scenario.nodes[node].lock_required) continue;
    const NodeHistory& node_history = history.get_node(node);
    for (const Span& wait :
         (node_history.working_path & node_history.active) - node_history.locked) {
      const auto restart = restarts_by_lock_time.find(wait.lower());
      if (restart == restarts_by_lock_time.end()) continue;
      update_maximum(slowest,
                     Extremum{to_seconds(wait.upper() - restart->second), node, restart->second});
    }
  }
  return slowest;
}

void compute_means(const Scenario& scenario, const std::vector<NodeMonitor>& monitors,
                   Metrics& metrics) {
  double observed_s = 0;
  double locked_s = 0;
  double usable_s = 0;
  double transmit_s = 0;
  double squared_error_sum = 0;
  std::uint64_t sample_count = 0;
  std::uint64_t exchange_count = 0;
  for (const NodeMonitor& monitor : monitors) {
    if (!monitor.is_radio) continue;
    const ErrorTotals& totals = monitor.errors.get_totals();
    observed_s += to_seconds(totals.observed_time);
    locked_s += to_seconds(totals.locked_time);
    usable_s += to_seconds(totals.usable_time);
    transmit_s += to_seconds(totals.transmit_time);
    squared_error_sum += totals.squared_error_sum;
    sample_count += totals.bounded_sample_count;
    exchange_count += monitor.active_exchange_count;
  }
  if (observed_s > 0) {
    metrics.locked_ratio = locked_s / observed_s;
    metrics.usable_ratio = usable_s / observed_s;
    metrics.transmit_ratio = transmit_s / observed_s;
    metrics.exchange_ratio =
        static_cast<double>(exchange_count) / (scenario.radio_rate_hz * observed_s);
  }
  if (sample_count > 0) {
    metrics.rms_error_ns = std::sqrt(squared_error_sum / static_cast<double>(sample_count));
  }
}

/// Returns each node's least number of links to a grandmaster; the node count if it has no route.
std::vector<std::uint32_t> compute_depths(const Scenario& scenario) {
  const auto node_count = static_cast<std::uint32_t>(scenario.nodes.size());
  std::vector<std::uint32_t> depths(node_count, node_count);
  for (bool changed = true; changed;) {
    changed = false;
    for (NodeIndex node = 0; node < node_count; ++node) {
      std::uint32_t depth = scenario.nodes[node].role == Role::kGrandmaster ? 0 : depths[node];
      for (const ParentLink& parent : scenario.nodes[node].parents) {
        depth = std::min(depth, depths[parent.node] + 1);
      }
      changed |= std::exchange(depths[node], depth) != depth;
    }
  }
  return depths;
}

/// Returns the end of the re-lock timeout of `event`, or the next start or undo if that is earlier.
ScenarioTime find_settled_time(const NetworkHistory& history, const ScenarioEvent& event) {
  ScenarioTime settled = std::min(event.span.start + kRelockTimeout, history.get_end_time());
  for (const ScenarioEvent& other : history.get_scenario().events) {
    for (const ScenarioTime time : {other.span.start, other.span.end}) {
      if (time > event.span.start) settled = std::min(settled, time);
    }
  }
  return settled;
}

/// Returns, for each node, the times at which it or a node that follows it has a need. A node that
/// publishes no parent counts for each of its candidates.
std::vector<SpanSet> list_subtree_needs(const NetworkHistory& history,
                                        const std::vector<NodeMonitor>& monitors) {
  std::vector<SpanSet> need_spans(monitors.size());
  std::vector<std::pair<NodeIndex, Span>> pending;
  for (const NodeMonitor& monitor : monitors) {
    for (const Span& span : monitor.exchanges.get_need_spans())
      pending.emplace_back(monitor.node, span);
  }
  while (!pending.empty()) {
    const auto [node, span] = pending.back();
    pending.pop_back();
    if (contains(need_spans[node], span)) continue;
    need_spans[node] += span;
    const std::vector<ParentLink>& candidates = history.get_scenario().nodes[node].parents;
    history.get_node(node).status_log->visit_segments(
        {span.lower(), span.upper()}, [&](const StatusSegment& segment, TimeSpan overlap) {
          for (const ParentLink& candidate : candidates) {
            if (segment.status.parent == candidate.node || segment.status.parent == kNoNode)
              pending.emplace_back(candidate.node, Span(overlap.start, overlap.end));
          }
        });
  }
  return need_spans;
}

}  // namespace

Metrics compute_metrics(const NetworkHistory& history, const std::vector<NodeMonitor>& monitors,
                        const std::vector<Recovery>& recoveries) {
  const Scenario& scenario = history.get_scenario();
  Metrics metrics;
  std::uint64_t sent_packet_count = 0;
  const std::vector<SpanSet> need_spans = list_subtree_needs(history, monitors);
  for (NodeIndex node = 0; node < monitors.size(); ++node) {
    const NodeMonitor& monitor = monitors[node];
    sent_packet_count += monitor.sent_packet_count;
    metrics.vendor_radios.merge(monitor.site.get_vendor_totals());
    const Extremum parent_changes = count_parent_changes(history, node);
    update_maximum(metrics.max_parent_changes, parent_changes);
    if (scenario.nodes[node].role == Role::kRelay) {
      update_maximum(metrics.max_relay_rate_share,
                     monitor.exchanges.find_max_rate_share(history, need_spans[node]));
    }
    update_minimum(metrics.min_bound_slack_ns, monitor.clock.get_min_bound_slack_ns());
    if (scenario.nodes[node].role == Role::kGrandmaster) continue;
    const ErrorTotals& totals = monitor.errors.get_totals();
    update_maximum(metrics.max_node_error_ns, totals.max_abs_error_ns);
    if (!monitor.is_radio) continue;
    if (history.get_node(node).locked.empty()) ++metrics.never_locked_radio_count;
    update_maximum(metrics.max_failover_shift_ns,
                   monitor.failovers.find_max_shift_ns(monitor.clock.get_status_log()));
    update_maximum(metrics.max_abs_error_ns, totals.max_abs_error_ns);
    update_maximum(metrics.max_bound_ns, totals.max_bound_ns);
    update_maximum(metrics.max_filtered_error_ns,
                   monitor.errors.get_wander().get_max_abs_error_ns());
    update_maximum(metrics.max_frequency_error_ppb, totals.max_frequency_error_ppb);
    update_maximum(metrics.max_radio_parent_changes, parent_changes);
    update_maximum(metrics.max_radio_rate_share,
                   monitor.exchanges.find_max_rate_share(history, need_spans[node]));
    update_minimum(metrics.min_rate_share, monitor.exchanges.get_min_rate_share());
  }
  compute_means(scenario, monitors, metrics);
  metrics.max_restart_lock_s = find_slowest_restart(history);
  metrics.all_locked_s = find_last_first_lock(history);
  metrics.all_stably_locked_s = find_slowest_start(
      history, [&](NodeIndex radio) { return list_stable_lock_times(history.get_node(radio)); });
  metrics.all_transmitting_s = find_slowest_start(
      history, [&](NodeIndex radio) { return monitors[radio].transmissions.get_start_times(); });
  if (const Duration duration = history.get_end_time() - scenario.warmup; duration > 0s)
    metrics.packets_per_s = static_cast<double>(sent_packet_count) / to_seconds(duration);
  if (!scenario.events.empty() && scenario.events.front().span.start <= history.get_end_time()) {
    metrics.max_relock_s = Extremum{.node = kNoNode};
    for (const auto& [radio, span] : recoveries) {
      update_maximum(metrics.max_relock_s,
                     Extremum{to_seconds(get_length(span)), radio, span.lower()});
    }
  }
  return metrics;
}

std::vector<DepthSummary> summarize_depths(const Scenario& scenario,
                                           const std::vector<NodeMonitor>& monitors) {
  const std::vector<std::uint32_t> depths = compute_depths(scenario);
  struct Group {
    std::vector<double> errors_ns;
    std::vector<double> mean_bounds_ns;
    double max_bound_ns = 0;
  };
  std::map<std::pair<std::uint32_t, Role>, Group> groups;
  for (NodeIndex node = 0; node < monitors.size(); ++node) {
    const ErrorTotals& totals = monitors[node].errors.get_totals();
    if (!totals.max_abs_error_ns) continue;
    Group& group = groups[{depths[node], scenario.nodes[node].role}];
    group.errors_ns.push_back(totals.max_abs_error_ns->value);
    if (totals.locked_sample_count == 0) continue;
    group.mean_bounds_ns.push_back(totals.locked_bound_sum_ns /
                                   static_cast<double>(totals.locked_sample_count));
    group.max_bound_ns = std::max(group.max_bound_ns, totals.max_locked_bound_ns);
  }
  std::vector<DepthSummary> summaries;
  for (auto& [key, group] : groups) {
    const auto [median_ns, maximum_ns] = compute_median_and_maximum(group.errors_ns);
    summaries.push_back({key.first, key.second, group.errors_ns.size(), median_ns, maximum_ns});
    if (group.mean_bounds_ns.empty()) continue;
    summaries.back().median_bound_ns = compute_median_and_maximum(group.mean_bounds_ns).first;
    summaries.back().max_bound_ns = group.max_bound_ns;
  }
  return summaries;
}

std::vector<StabilityPoint> summarize_stability(const std::vector<NodeMonitor>& monitors) {
  std::vector<StabilityPoint> worst;
  for (NodeIndex node = 0; node < monitors.size(); ++node) {
    merge_stability(compute_stability(monitors[node].errors.get_series(), kGridPeriod), node,
                    worst);
  }
  return worst;
}

std::vector<StabilityPoint> summarize_wander(const std::vector<NodeMonitor>& monitors) {
  std::vector<StabilityPoint> worst;
  for (NodeIndex node = 0; node < monitors.size(); ++node) {
    if (!monitors[node].is_radio) continue;
    merge_stability(monitors[node].errors.get_wander().compute_wander(), node, worst);
  }
  return worst;
}

void attribute_outages(const NetworkHistory& history, CheckResult& result) {
  const Scenario& scenario = history.get_scenario();
  for (NodeIndex radio = 0; radio < scenario.nodes.size(); ++radio) {
    const SpanSet& locked = history.get_node(radio).locked;
    if (scenario.nodes[radio].role != Role::kRadio || locked.empty()) continue;
    for (const Span& span : SpanSet(Span(lower(locked), history.get_end_time())) - locked) {
      const auto cause = find_cause(history, radio, {span.lower(), span.lower()});
      if (!cause && span.upper() <= scenario.warmup) continue;
      std::vector<RadioOutage>& outages =
          cause ? result.events[cause->event_index].outages : result.unexplained_outages;
      if (outages.empty() || outages.back().radio != radio) outages.push_back({radio});
      outages.back().duration += get_length(span);
      outages.back().is_unfinished = span.upper() == history.get_end_time();
    }
  }
  const auto sort_outages = [](std::vector<RadioOutage>& outages) {
    std::ranges::stable_sort(outages, std::greater{}, &RadioOutage::duration);
  };
  for (EventResult& event : result.events) sort_outages(event.outages);
  sort_outages(result.unexplained_outages);
}

std::vector<EventResult> summarize_events(const NetworkHistory& history,
                                          const std::vector<Recovery>& recoveries) {
  const Scenario& scenario = history.get_scenario();
  std::vector<std::vector<double>> relocks_s(scenario.events.size());
  std::vector<EventResult> results(scenario.events.size());
  for (const Recovery& recovery : recoveries) {
    const auto edge =
        find_cause(history, recovery.radio, {recovery.span.lower(), recovery.span.upper()});
    if (!edge) continue;
    relocks_s[edge->event_index].push_back(to_seconds(get_length(recovery.span)));
    if (recovery.span.upper() == history.get_end_time()) {
      ++results[edge->event_index].relocks.unfinished_count;
    }
  }
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (!relocks_s[index].empty()) {
      const auto [median_s, maximum_s] = compute_median_and_maximum(relocks_s[index]);
      RelockSummary& relocks = results[index].relocks;
      relocks = {relocks_s[index].size(), median_s, maximum_s, relocks.unfinished_count};
    }
    const ScenarioEvent& event = scenario.events[index];
    if (index < kMaxEventsWithTrees && event.span.start < history.get_end_time()) {
      results[index].trees = {capture_tree(history, event.span.start),
                              capture_tree(history, find_settled_time(history, event))};
    }
  }
  return results;
}

TreeSnapshot capture_tree(const NetworkHistory& history, ScenarioTime time) {
  const Scenario& scenario = history.get_scenario();
  TreeSnapshot tree{.time = time};
  std::vector<std::uint32_t> radio_counts(scenario.nodes.size());
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (scenario.nodes[node].is_vendor_radio) continue;
    const NodeHistory& node_history = history.get_node(node);
    const PublishedStatus& status = node_history.status_log->find_status(time - 1ns);
    if (scenario.nodes[node].role == Role::kRadio) {
      if (status.parent != kNoNode) ++radio_counts[status.parent];
      if (status.is_locked()) ++tree.locked_radio_count;
    } else if (contains(node_history.active, time - 1ns)) {
      tree.servers.push_back({node, status.parent, status.state});
    } else {
      tree.servers.push_back({node});
    }
  }
  for (TreeNode& server : tree.servers) server.radio_count = radio_counts[server.node];
  return tree;
}

}  // namespace synctree::lab
