// Feeds the checker scripted readings, so that each expected count is known exactly.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <string>

#include "lab/checker/checker.hpp"
#include "lab/model/addressing.hpp"
#include "lab/model/timeline.hpp"
#include "lab/scenario_file/scenario_file.hpp"

namespace synctree::lab {

enum TestNode : NodeIndex { kGrandmasterA, kGrandmasterB, kRelayA, kRelayB, kRadio };

/// `events` is the content of the `event` array.
inline Scenario make_test_scenario(std::string_view events = "",
                                   const std::vector<std::string>& overrides = {}) {
  constexpr std::string_view kNetwork = R"(
duration_s = 200
warmup_s = 20
node = [
  { name = "gm-a", role = "grandmaster", oscillator = "reference" },
  { name = "gm-b", role = "grandmaster", oscillator = "reference" },
  { name = "relay-a", role = "relay", oscillator = "ocxo", link = "fibre", parents = ["gm-a", "relay-b"] },
  { name = "relay-b", role = "relay", oscillator = "ocxo", link = "fibre", parents = ["gm-b", "relay-a"] },
  { name = "radio", role = "radio", oscillator = "ocxo", link = "fibre", parents = ["relay-a", "relay-b"] },
]
[oscillator.reference]
declared = { max_offset_ppb = 10, max_drift_ppb_per_s = 0, max_wander_ppb = 2.5, max_error_ns = 40 }
[oscillator.ocxo]
offset_ppb = 1000
declared = { max_offset_ppb = 1100, max_drift_ppb_per_s = 0.1, max_wander_ppb = 0.1 }
[link.fibre]
floor_ns = [50000, 50000]
jitter_down = { model = "exponential", mean_ns = 200 }
jitter_up = { model = "exponential", mean_ns = 200 }
declared = { max_asymmetry_ns = 30, min_round_trip_ns = 100000 }
[link.dead]
floor_ns = [50000, 50000]
loss = 1
[burst.cross]
delay_ns = [0, 2000000]
on_s = { model = "exponential", mean = 2, max = 15 }
off_s = { model = "exponential", mean = 4, min = 0.5 }
)";
  return parse_scenario(fmt::format("event = [{}]{}", events, kNetwork), "test.toml", overrides);
}

using Counts = std::map<std::string, std::uint64_t>;

/// Returns the counts that are not zero, by promise name.
inline Counts collect_counts(const CheckResult& result, std::uint64_t PromiseResult::*member) {
  Counts counts;
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    const std::uint64_t count = result.promises.at(index).*member;
    if (count > 0) counts[kPromiseNames.at(index)] = count;
  }
  return counts;
}

inline Counts count_violations(const CheckResult& result) {
  return collect_counts(result, &PromiseResult::violation_count);
}

inline Counts count_excused(const CheckResult& result) {
  return collect_counts(result, &PromiseResult::excused_count);
}

inline constexpr Duration kScriptPeriod = 50ms;

/// One sample. It starts as that of a perfect node that is locked to its preferred parent.
struct ScriptedRead {
  NodeIndex node = 0;
  ScenarioTime time{};
  NodeIndex parent = kNoNode;
  NodeIndex grandmaster = kNoNode;
  std::optional<ClockState> state = ClockState::kLocked;
  Duration error{};
  double bound_ns = 1000;
  double frequency_bound_ppb = ClockReading{}.frequency_bound_ppb;
  std::uint32_t exchange_count = 1;
  std::uint32_t power_cycle_count = 0;
  ParentMask weighted_standbys = 0;
  std::uint32_t standby_exchange_count = 1;
  bool has_healthy_holdover = false;
  bool is_rejected = false;  ///< Only a new reader gets the reading.

  [[nodiscard]] bool matches(NodeIndex expected_node, ScenarioTime start,
                             ScenarioTime end = kNever) const {
    return node == expected_node && start <= time && time < end;
  }
};

using Script = std::function<void(ScriptedRead&)>;

inline Script set_radio_state(ClockState state, ScenarioTime start, ScenarioTime end) {
  return [=](ScriptedRead& read) {
    if (read.matches(kRadio, start, end)) read.state = state;
  };
}

inline void feed_lifecycle(const NodeTimeline& timeline, NodeIndex node, Checker& checker) {
  using enum LifecycleEvent;
  const auto feed_spans = [&](const auto& spans, LifecycleEvent start, LifecycleEvent end) {
    for (const TimeSpan& span : spans) {
      checker.record_lifecycle_event(node, span.start, start);
      checker.record_lifecycle_event(node, span.end, end);
    }
  };
  feed_spans(timeline.runs, kStarted, kCrashed);
  feed_spans(timeline.pauses, kPaused, kResumed);
  feed_spans(timeline.reference_losses, kReferenceLost, kReferenceRestored);
}

/// A node reads as in holdover while it is crashed, paused or off its reference.
inline void feed_node(const Scenario& scenario, NodeIndex node, const Script& script,
                      Checker& checker) {
  constexpr std::array<NodeIndex, 5> kParents{kNoNode, kNoNode, kGrandmasterA, kGrandmasterB,
                                              kRelayA};
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  feed_lifecycle(timeline, node, checker);
  for (ScenarioTime time = 0s; time <= scenario.duration; time += kScriptPeriod) {
    ScriptedRead read{node, time, kParents.at(node), node % 2};
    if (!timeline.is_running(time) || timeline.is_paused(time) || !timeline.has_reference(time)) {
      read.state = ClockState::kHoldover;
    }
    script(read);
    ClockObservation sample{time, OscillatorTime{time}, std::nullopt, read.power_cycle_count};
    if (read.state) {
      sample.reading = {.time = to_reference_time(time) + read.error,
                        .bound_ns = read.bound_ns,
                        .state = *read.state,
                        .parent = read.parent == kNoNode ? 0 : to_clock_identity(read.parent),
                        .grandmaster = to_clock_identity(read.grandmaster),
                        .weighted_standbys = read.weighted_standbys,
                        .has_healthy_holdover = read.has_healthy_holdover};
    }
    if (read.state) sample.reading->frequency_bound_ppb = read.frequency_bound_ppb;
    if (read.is_rejected) std::swap(sample.reading, sample.rejected_reading);
    const std::vector<ParentLink>& parents = scenario.nodes[node].parents;
    for (std::size_t index = 0; index < parents.size(); ++index) {
      if ((read.weighted_standbys & (1U << index)) != 0)
        checker.observe_exchanges(node, parents[index].node, read.standby_exchange_count);
    }
    checker.observe_exchanges(node, read.parent, read.exchange_count);
    checker.observe_sample(node, sample);
  }
}

inline CheckResult run_script(const Scenario& scenario, const Script& script, Checker& checker) {
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    feed_node(scenario, node, script, checker);
  }
  return checker.finish_checks(scenario.duration);
}

inline CheckResult run_script(const Scenario& scenario, const Script& script) {
  Checker checker(scenario, {});
  return run_script(scenario, script, checker);
}

}  // namespace synctree::lab
