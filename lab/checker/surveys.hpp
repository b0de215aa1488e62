// When a link needs a new survey of its delay floor, and how long one takes.
#pragma once

#include "lab/checker/span_set.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// A link may use this rate while it needs a survey.
inline constexpr double kSurveyRateHz = 64;

/// Returns the time for one window and 1,600 exchanges.
[[nodiscard]] Duration compute_survey_duration(double floor_window_s);
/// Returns 0 if `link` has no `floor_window_s`.
[[nodiscard]] Duration compute_survey_duration(const Scenario& scenario, LinkIndex link);

/// Returns true if `link` has no floor until it has been surveyed.
[[nodiscard]] bool needs_first_survey(const Scenario& scenario, LinkIndex link);

/// Returns the times at which `node` needs a new survey of its link to `parent`: from its boot, a
/// restart without its disk or a route change, until `service` has lasted for one survey.
[[nodiscard]] SpanSet list_survey_spans(const Scenario& scenario, NodeIndex node, ParentLink parent,
                                        const SpanSet& service);

/// Returns whether applying or undoing `edit` changes a limit on which a survey rests.
[[nodiscard]] bool changes_survey_limits(const ConfigEdit& edit);

[[nodiscard]] inline bool changes_limits(const ConfigEdit& edit) {
  return changes_survey_limits(edit) || edit.max_error_ns != 0;
}

}  // namespace synctree::lab
