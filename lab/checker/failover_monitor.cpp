#include "lab/checker/failover_monitor.hpp"

#include <cmath>

namespace synctree::lab {

FailoverMonitor::FailoverMonitor(const Scenario& scenario, NodeIndex node) : node_(node) {
  for (const ParentLink& parent : scenario.nodes[node].parents) {
    for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[parent.node])) {
      if (event.action == EventAction::kCrash) crashes_.push_back({parent.node, event.span.start});
    }
  }
}

void FailoverMonitor::observe_error(ScenarioTime time, double error_ns) {
  constexpr Duration kWindow = 30s;
  for (CandidateCrash& crash : crashes_) {
    if (time < crash.time - kWindow || time >= crash.time + kWindow) continue;
    ErrorSum& errors = time < crash.time ? crash.before : crash.after;
    errors.sum_ns += error_ns;
    ++errors.sample_count;
  }
}

std::optional<Extremum> FailoverMonitor::find_max_shift_ns(const StatusLog& status_log) const {
  std::optional<Extremum> maximum;
  for (const auto& [candidate, time, before, after] : crashes_) {
    if (before.sample_count == 0 || after.sample_count == 0) continue;
    if (status_log.find_status(time - 1ns).parent != candidate) continue;
    update_maximum(maximum,
                   Extremum{std::abs(after.get_mean_ns() - before.get_mean_ns()), node_, time});
  }
  return maximum;
}

}  // namespace synctree::lab
