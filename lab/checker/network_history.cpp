#include "lab/checker/network_history.hpp"

#include <algorithm>
#include <deque>
#include <map>

#include "lab/checker/false_edits.hpp"
#include "lab/checker/parallel_visit.hpp"
#include "lab/checker/surveys.hpp"
#include "lab/model/healthy_holdover.hpp"
#include "lab/model/path.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

SpanSet list_total_losses(const PathDescription& path) {
  SpanSet losses;
  if (path.impairments.faults.loss >= 1) losses += Span(-kNever, kNever);
  for (const ImpairmentOverride& change : path.overrides) {
    const Span span(change.span.start, change.span.end);
    losses -= span;
    if (change.impairments.faults.loss >= 1) losses += span;
  }
  return losses;
}

std::optional<ScenarioTime> find_first_lock(const SpanSet& locked, TimeSpan run) {
  const auto [first, last] = locked.equal_range(Span(run.start, run.end));
  for (auto lock = first; lock != last; ++lock) {
    if (lock->lower() >= run.start) return lock->lower();
    // The previous process's lock may outlast a quick restart, but not by this long.
    if (lock->upper() > run.start + kTraceabilityWindow) return run.start;
  }
  return std::nullopt;
}

}  // namespace

SpanSet list_link_outages(const Scenario& scenario, LinkIndex link) {
  const bool has_total_loss =
      std::ranges::any_of(scenario.link_classes,
                          [](const LinkClass& link_class) { return link_class.faults.loss >= 1; });
  const ScenarioLink& ends = scenario.links[link];
  SpanSet outages;
  for (const NodeIndex sender : {ends.client, ends.server}) {
    outages += to_span_set(list_partitions(scenario, sender, ends.get_peer(sender)));
    if (has_total_loss) outages += list_total_losses(describe_path(scenario, link, sender));
  }
  return outages;
}

NetworkHistory::NetworkHistory(const Scenario& scenario,
                               const std::vector<const StatusLog*>& status_logs,
                               std::span<const ExchangeSeconds* const> exchanges,
                               std::vector<LifecycleRecord> lifecycle, ScenarioTime end_time)
    : scenario_(scenario), end_time_(end_time), nodes_(scenario.nodes.size()) {
  visit_in_parallel(nodes_.size(), [&](NodeIndex node) {
    nodes_[node].status_log = status_logs[node];
    nodes_[node].outside_bound = status_logs[node]->get_outside_bound_spans();
    const std::vector<ParentLink>& parents = scenario.nodes[node].parents;
    for (std::size_t index = 0; index < parents.size(); ++index) {
      nodes_[node].steering_spans.push_back(
          status_logs[node]->select_spans({0s, end_time}, [&](const PublishedStatus& status) {
            return status.parent == parents[index].node || status.has_weighted_standby(index);
          }));
    }
    if (scenario.nodes[node].role == Role::kGrandmaster || scenario.nodes[node].gnss_error_ns) {
      nodes_[node].healthy += Span(-kNever, end_time);
    }
  });
  std::ranges::stable_sort(lifecycle, {}, &LifecycleRecord::time);
  for (const LifecycleRecord& record : lifecycle) {
    if (record.time < end_time) apply_lifecycle_record(record);
  }
  visit_in_parallel(nodes_.size(), [&](NodeIndex node) { compute_locks(nodes_[node]); });
  link_outages_.resize(scenario.links.size());
  visit_in_parallel(scenario.links.size(), [&](LinkIndex link) {
    link_outages_[link] = list_link_outages(scenario, link);
  });
  for (NodeIndex node = 0; node < nodes_.size(); ++node) compute_service(node);
  compute_paths(&NodeHistory::working_path, [&](NodeIndex node, ParentLink parent) {
    return list_parent_outages(node, parent);
  });
  compute_paths(&NodeHistory::surveyed_path, [&](NodeIndex node, ParentLink parent) {
    return list_parent_outages(node, parent) +
           list_survey_spans(scenario, node, parent, list_service_spans(node, parent));
  });
  const std::vector<SpanSet> false_limits = list_false_limit_spans(*this, exchanges);
  for (NodeIndex node = 0; node < nodes_.size(); ++node)
    nodes_[node].false_limit = false_limits[node];
}

SpanSet NetworkHistory::list_parent_outages(NodeIndex node, ParentLink parent) const {
  return link_outages_[parent.link] + to_span_set(list_removals(scenario_, node, parent.node));
}

void NetworkHistory::apply_lifecycle_record(const LifecycleRecord& record) {
  NodeHistory& history = nodes_[record.node];
  const Span remainder(record.time, end_time_);
  const bool running = !history.runs.empty() && history.runs.back().span.contains(record.time);
  switch (record.event) {
    case LifecycleEvent::kStarted:
      if (running) history.runs.back().span.end = record.time;
      history.runs.push_back({.span = {record.time, end_time_}});
      history.active += remainder;
      break;
    case LifecycleEvent::kCrashed:
      if (running) history.runs.back().span.end = record.time;
      [[fallthrough]];
    case LifecycleEvent::kPaused:
      history.active -= remainder;
      break;
    case LifecycleEvent::kResumed:
      if (running) history.active += remainder;
      break;
    case LifecycleEvent::kReferenceLost:
      history.healthy -= remainder;
      break;
    case LifecycleEvent::kReferenceRestored:
      history.healthy += remainder;
      break;
    case LifecycleEvent::kFirstService:
      if (!history.runs.empty() && !history.runs.back().first_service) {
        history.runs.back().first_service = record.time;
      }
      break;
  }
}

void NetworkHistory::compute_locks(NodeHistory& history) const {
  SpanSet rejected_locks;
  history.status_log->visit_segments({-kNever, end_time_},
                                     [&](const StatusSegment& segment, TimeSpan span) {
                                       if (segment.status.is_locked()) {
                                         history.locked += Span(span.start, span.end);
                                       } else if (segment.status.is_locked_for_new_readers) {
                                         rejected_locks += Span(span.start, span.end);
                                       }
                                     });
  for (ProcessRun& run : history.runs) {
    if (run.span.start < run.span.end)
      run.first_lock = find_first_lock(history.locked + rejected_locks, run.span);
  }
}

void NetworkHistory::compute_service(NodeIndex node) {
  NodeHistory& history = nodes_[node];
  const SpanSet holdovers = to_span_set(list_healthy_holdovers(scenario_, node)) - history.healthy;
  history.healthy += holdovers;
  if (!history.healthy.empty()) {
    history.healthy &= history.active;
    history.healthy -= to_span_set(build_node_timeline(scenario_, node).silent_faults);
    // A pause or restart widens a holdover, which can thus end before its declared limits require.
    history.surveyed_path = history.working_path = history.healthy - (holdovers - history.locked);
  }
  if (scenario_.nodes[node].role == Role::kGrandmaster) {
    history.serving = history.active;
  } else if (scenario_.nodes[node].role == Role::kRelay) {
    for (const ProcessRun& run : history.runs) {
      if (run.first_lock) history.serving += history.active & Span(*run.first_lock, run.span.end);
    }
  }
}

void NetworkHistory::compute_paths(
    SpanSet NodeHistory::*path, const std::function<SpanSet(NodeIndex, ParentLink)>& list_outages) {
  // Returns true if the path grew.
  const auto extend_path = [&](NodeIndex node) {
    SpanSet spans = nodes_[node].healthy;
    for (const ParentLink& parent : scenario_.nodes[node].parents) {
      const NodeHistory& server = nodes_[parent.node];
      spans += (server.*path & server.serving) - list_outages(node, parent);
    }
    spans.swap(nodes_[node].*path);
    return spans != nodes_[node].*path;
  };
  for (bool changed = true; std::exchange(changed, false);) {
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      if (scenario_.nodes[node].role == Role::kRelay) changed |= extend_path(node);
    }
  }
  visit_in_parallel(nodes_.size(), [&](NodeIndex node) {
    if (!scenario_.nodes[node].is_synctree_radio()) return;
    extend_path(node);
    for (const NodeIndex vendor_radio : scenario_.nodes[node].vendor_radios)
      extend_path(vendor_radio);
  });
}

SpanSet NetworkHistory::list_service_spans(NodeIndex node, ParentLink parent) const {
  return (nodes_[node].active & nodes_[parent.node].serving) - list_parent_outages(node, parent);
}

void NetworkHistory::visit_chains(NodeIndex node, TimeSpan span, const ChainVisitor& visit) const {
  struct Step {
    NodeIndex node;
    TimeSpan span;
    std::size_t depth;
  };
  std::vector<Step> stack{{node, span, 0}};
  std::vector<NodeIndex> chain;
  while (!stack.empty()) {
    const Step step = stack.back();
    stack.pop_back();
    chain.resize(step.depth);
    const bool closes_cycle = std::ranges::find(chain, step.node) != chain.end();
    if (step.node != kNoNode) chain.push_back(step.node);
    if (closes_cycle || step.node == kNoNode) {
      visit(chain, Span(step.span.start, step.span.end));
      continue;
    }
    nodes_[step.node].status_log->visit_segments(
        step.span, [&](const StatusSegment& segment, TimeSpan overlap) {
          const bool same_parent = !stack.empty() && stack.back().depth == chain.size() &&
                                   stack.back().node == segment.status.parent;
          if (same_parent) {
            stack.back().span.end = overlap.end;
          } else {
            stack.push_back({segment.status.parent, overlap, chain.size()});
          }
        });
  }
}

SpanSet NetworkHistory::list_cycle_spans(NodeIndex node) const {
  std::map<NodeIndex, SpanSet> ancestor_spans;
  std::deque<std::pair<NodeIndex, SpanSet>> queue{{node, SpanSet(Span(0s, end_time_))}};
  for (; !queue.empty(); queue.pop_front()) {
    const auto& [child, child_spans] = queue.front();
    const std::vector<ParentLink>& parents = scenario_.nodes[child].parents;
    for (std::size_t index = 0; index < parents.size(); ++index) {
      const NodeIndex parent = parents[index].node;
      if (parent < node) continue;
      SpanSet new_spans =
          (child_spans & nodes_[child].steering_spans[index]) - ancestor_spans[parent];
      if (new_spans.empty()) continue;
      ancestor_spans[parent] += new_spans;
      queue.emplace_back(parent, std::move(new_spans));
    }
  }
  return ancestor_spans[node];
}

SpanSet NetworkHistory::compute_healthy_spans(std::span<const NodeIndex> chain, Span span) const {
  SpanSet healthy = nodes_[chain.back()].healthy & span;
  for (const NodeIndex node : chain) {
    if (!contains(nodes_[node].active, span)) healthy &= nodes_[node].active;
  }
  return healthy;
}

SpanSet NetworkHistory::list_chain_outages(std::span<const NodeIndex> chain) const {
  SpanSet outages;
  for (std::size_t index = 0; index + 1 < chain.size(); ++index) {
    for (const ParentLink& parent : scenario_.nodes[chain[index]].parents) {
      if (parent.node == chain[index + 1]) outages += link_outages_[parent.link];
    }
  }
  return outages;
}

}  // namespace synctree::lab
