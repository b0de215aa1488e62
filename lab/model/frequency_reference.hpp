// When a node's oscillator follows its frequency reference, and what its feeder reports.
#pragma once

#include "lab/model/oscillator.hpp"

namespace synctree::lab {

/// Empty if `node` has no frequency reference.
[[nodiscard]] std::optional<FrequencyReferenceLimits> find_frequency_limits(
    const Scenario& scenario, const ScenarioNode& node);

/// Sets the segments and the reported spans of `description`, which has both sets of parameters.
void plan_frequency_reference(const Scenario& scenario, const ScenarioNode& node,
                              OscillatorDescription& description);

/// Returns since when the feeder has seen the reference at `time`; empty if it does not see it.
[[nodiscard]] std::optional<ScenarioTime> find_presence_start(
    const std::vector<TimeSpan>& reported_spans, ScenarioTime time);

}  // namespace synctree::lab
