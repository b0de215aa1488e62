#include "lab/checker/startup_metrics.hpp"

#include <algorithm>
#include <utility>

#include "lab/checker/error_monitor.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

/// Returns the scheduled time, so a live daemon's own start-up counts too.
ScenarioTime find_last_power_on(const NetworkHistory& history, NodeIndex node) {
  const NodeTimeline timeline = build_node_timeline(history.get_scenario(), node);
  ScenarioTime power_on_time = timeline.runs.empty() ? 0s : timeline.runs.front().start;
  for (const ScenarioTime time : timeline.power_cycles) {
    const auto run = std::ranges::lower_bound(timeline.runs, time, {}, &TimeSpan::start);
    if (run != timeline.runs.end() && run->start < history.get_end_time())
      power_on_time = std::max(power_on_time, run->start);
  }
  return power_on_time;
}

}  // namespace

void TransmitMonitor::observe_sample(const ClockObservation& sample) {
  const bool was_transmitting =
      std::exchange(is_transmitting_, sample.reading && can_transmit(*sample.reading, sample.time));
  if (is_transmitting_ != was_transmitting) span_start_ = is_transmitting_ ? sample.time : kNever;
  if (sample.time - kStableStartDuration >= span_start_)
    start_times_.push_back(std::exchange(span_start_, kNever));
}

std::vector<ScenarioTime> list_stable_lock_times(const NodeHistory& history) {
  std::vector<ScenarioTime> times;
  for (const Span& lock : history.locked) {
    if (get_length(lock) >= kStableStartDuration) times.push_back(lock.lower());
  }
  return times;
}

std::optional<Extremum> find_slowest_start(
    const NetworkHistory& history,
    const std::function<std::vector<ScenarioTime>(NodeIndex)>& list_times) {
  const Scenario& scenario = history.get_scenario();
  std::optional<Extremum> slowest;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (!scenario.nodes[node].is_synctree_radio()) continue;
    const ScenarioTime power_on_time = find_last_power_on(history, node);
    const std::vector<ScenarioTime> times = list_times(node);
    const auto time = std::ranges::lower_bound(times, power_on_time);
    if (time == times.end()) return std::nullopt;
    update_maximum(slowest, Extremum{to_seconds(*time - power_on_time), node, *time});
  }
  return slowest;
}

}  // namespace synctree::lab
