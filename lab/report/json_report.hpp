// Converts a result to JSON. docs/lab.md defines the keys.
#pragma once

#include <nlohmann/json.hpp>

#include "lab/report/report.hpp"
#include "util/json.hpp"

namespace synctree::lab {

/// Returns the content of report.json.
[[nodiscard]] Json build_report(const Scenario& scenario, const RunDescription& run,
                                const CheckResult& result);

/// Returns the time series and the trees, which only report.html holds.
[[nodiscard]] Json build_chart_data(const Scenario& scenario, const CheckResult& result);

}  // namespace synctree::lab
