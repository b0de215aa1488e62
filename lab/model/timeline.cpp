#include "lab/model/timeline.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "lab/model/random_stream.hpp"

namespace synctree::lab {
namespace {

/// `outages` is ascending and disjoint. An empty outage still ends one run and starts the next.
std::vector<TimeSpan> list_runs(ScenarioTime boot_time, const std::vector<TimeSpan>& outages) {
  std::vector<TimeSpan> runs;
  ScenarioTime start = boot_time;
  for (const TimeSpan& outage : outages) {
    if (outage.start > start) runs.push_back({start, outage.start});
    start = std::max(start, outage.end);
  }
  if (start != kNever) runs.push_back({start, kNever});
  return runs;
}

/// Returns the most destructive `disk` of the crashes of `node` that start within [from, to].
DiskState find_disk_state(const Scenario& scenario, NodeIndex node, ScenarioTime from,
                          ScenarioTime to) {
  DiskState disk = DiskState::kKept;
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (from <= event.span.start && event.span.start <= to) disk = std::max(disk, event.disk);
  }
  return disk;
}

bool is_orderly_exit(const Scenario& scenario, NodeIndex node, const NodeTimeline& timeline,
                     ScenarioTime time) {
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (event.is_orderly && event.span.start == time) return timeline.is_active(time - 1ns);
  }
  return false;
}

void append_operations(const Scenario& scenario, NodeIndex node, const NodeTimeline& timeline,
                       std::vector<Transition>& transitions) {
  for (const std::uint32_t index : scenario.nodes[node].events) {
    const ScenarioEvent& event = scenario.events[index];
    const auto append_transition = [&](ScenarioTime time, TransitionType type) {
      transitions.push_back({.time = time, .node = node, .type = type, .event_index = index});
    };
    if (event.action == EventAction::kRestoreFiles)
      append_transition(event.backup_time, TransitionType::kBackUpFiles);
    if (!event.files.empty()) append_transition(event.span.start, TransitionType::kReplaceFiles);
    if (event.action != EventAction::kReconfigure) continue;
    for (ScenarioTime time : {event.span.start, event.span.end}) {
      for (const TimeSpan& pause : timeline.pauses) {
        if (pause.contains(time)) time = pause.end;
      }
      if (timeline.is_active(time) && timeline.is_running(time - 1ns))
        append_transition(time, TransitionType::kReload);
    }
  }
}

void sort_transitions(std::vector<Transition>& transitions) {
  std::ranges::sort(transitions, {}, [](const Transition& transition) {
    return std::tuple(transition.time, transition.node, transition.type);
  });
}

}  // namespace

std::vector<TimeSpan> merge_spans(std::vector<TimeSpan> spans) {
  std::ranges::sort(spans, {}, &TimeSpan::start);
  std::vector<TimeSpan> merged;
  for (const TimeSpan& span : spans) {
    if (!merged.empty() && span.start <= merged.back().end) {
      merged.back().end = std::max(merged.back().end, span.end);
    } else {
      merged.push_back(span);
    }
  }
  return merged;
}

ScenarioTime compute_reference_return(const ScenarioEvent& event) {
  if (event.span.end == kNever) return kNever;
  const double phase_ns = std::abs(event.step_ppb) * to_seconds(event.span.end - event.span.start);
  return std::min(kNever, event.span.end + from_seconds(phase_ns / kReferenceRecoveryPpb));
}

NodeTimeline build_node_timeline(const Scenario& scenario, NodeIndex node) {
  const ScenarioNode& entry = scenario.nodes[node];
  NodeTimeline timeline;
  std::vector<TimeSpan> outages;
  std::vector<TimeSpan> requested_pauses;
  for (const ScenarioEvent& event : scenario.list_events(entry)) {
    if (event.action == EventAction::kCrash) outages.push_back(event.span);
    if (event.power_cycle) timeline.power_cycles.push_back(event.span.start);
    if (event.span.start == event.span.end) continue;
    if (event.action == EventAction::kPause) requested_pauses.push_back(event.span);
    if (is_silent_fault(event.action)) timeline.silent_faults.push_back(event.span);
    if (event.action == EventAction::kReferenceLoss) {
      timeline.reference_losses.push_back({event.span.start, compute_reference_return(event)});
    }
    if (event.action == EventAction::kLinkFlap && event.step_ns != 0 &&
        entry.role == Role::kGrandmaster) {
      // Only the pulse after the step back can confirm it.
      timeline.reference_losses.push_back(
          {event.span.start, std::min(event.span.end + 1s, kNever)});
    }
  }

  RandomStream random(scenario.derive_node_seed(node, "boot"));
  timeline.runs = list_runs(from_seconds(random.draw_uniform(entry.start_s)), merge_spans(outages));
  for (const TimeSpan& pause : requested_pauses) {
    for (const TimeSpan& run : timeline.runs) {
      if (!run.contains(pause.start)) continue;
      timeline.pauses.push_back({pause.start, std::min(pause.end, run.end)});
    }
  }
  for (auto* spans : {&timeline.pauses, &timeline.reference_losses, &timeline.silent_faults}) {
    *spans = merge_spans(*spans);
  }
  return timeline;
}

std::vector<TimeSpan> list_partitions(const Scenario& scenario, NodeIndex sender,
                                      NodeIndex receiver) {
  std::vector<TimeSpan> spans;
  const auto append_spans = [&](NodeIndex node, NodeIndex peer, PartitionDirection direction) {
    for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
      if (event.action != EventAction::kPartition && event.action != EventAction::kLinkFlap)
        continue;
      if (event.span.start == event.span.end) continue;
      if (event.direction != PartitionDirection::kBoth && event.direction != direction) continue;
      if (event.has_peer(peer)) spans.push_back(event.span);
    }
  };
  append_spans(sender, receiver, PartitionDirection::kOut);
  append_spans(receiver, sender, PartitionDirection::kIn);
  return merge_spans(std::move(spans));
}

std::vector<TimeSpan> list_removals(const Scenario& scenario, NodeIndex node, NodeIndex parent) {
  std::vector<TimeSpan> spans;
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (event.edit.removes_parents && event.has_peer(parent)) spans.push_back(event.span);
  }
  return merge_spans(std::move(spans));
}

std::vector<Transition> list_transitions(const Scenario& scenario, NodeIndex node) {
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  std::vector<Transition> transitions;
  const auto append_transition = [&](ScenarioTime time, TransitionType type) {
    if (time != kNever) transitions.push_back({time, node, type});
  };
  ScenarioTime crash_time = 0s;
  for (const TimeSpan& run : timeline.runs) {
    transitions.push_back({run.start, node, TransitionType::kStart,
                           find_disk_state(scenario, node, crash_time, run.start)});
    append_transition(run.end, TransitionType::kCrash);
    transitions.back().is_orderly = is_orderly_exit(scenario, node, timeline, run.end);
    crash_time = run.end;
    for (const TimeSpan& pause : timeline.pauses) {
      if (pause.end <= run.start || pause.start >= run.end) continue;
      append_transition(std::max(pause.start, run.start), TransitionType::kPause);
      if (pause.end < run.end) append_transition(pause.end, TransitionType::kResume);
    }
  }
  for (const TimeSpan& loss : timeline.reference_losses) {
    append_transition(loss.start, TransitionType::kReferenceLost);
    append_transition(loss.end, TransitionType::kReferenceRestored);
  }
  for (const ScenarioTime time : timeline.power_cycles) {
    append_transition(time, TransitionType::kPowerCycle);
  }
  append_operations(scenario, node, timeline, transitions);
  sort_transitions(transitions);
  return transitions;
}

std::vector<Transition> list_transitions(const Scenario& scenario) {
  std::vector<Transition> transitions;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    std::ranges::copy(list_transitions(scenario, node), std::back_inserter(transitions));
  }
  sort_transitions(transitions);
  return transitions;
}

}  // namespace synctree::lab
