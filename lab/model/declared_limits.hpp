// Detects scenarios whose draws exceed the limits that they declare to the nodes.
#pragma once

#include <string>
#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

struct BrokenLimit {
  std::string key;  ///< For example "link.fibre.declared.max_asymmetry_ns".
  double declared_value = 0;
  double worst_value = 0;          ///< The most extreme value of the run.
  std::string cause;               ///< For example "class parameters" or "shift_delay at 200 s".
  ScenarioTime end_time = kNever;  ///< The limit holds from this time on.
};

/// Returns at most one entry for each key. Silent oscillator faults are not listed.
[[nodiscard]] std::vector<BrokenLimit> find_broken_limits(const Scenario& scenario);

/// Returns the ascending spans in which a `reconfigure` event makes a limit of `node` false.
[[nodiscard]] std::vector<TimeSpan> list_false_edit_spans(const Scenario& scenario, NodeIndex node);

/// Returns whether the oscillator of `node` keeps its frequency limits with all of its
/// `frequency_ramp` events added. Their undos remain steps. False if an edit scales those limits.
[[nodiscard]] bool are_ramps_within_limits(const Scenario& scenario, NodeIndex node);

}  // namespace synctree::lab
