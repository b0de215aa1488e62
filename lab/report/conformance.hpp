// Compares a result with the ITU-T network limits. docs/lab.md names their sources.
#pragma once

#include "lab/report/json_values.hpp"
#include "lab/report/report.hpp"

namespace synctree::lab {

/// Returns the value of the key `conformance`.
[[nodiscard]] Json describe_conformance(const Scenario& scenario, const RunDescription& run,
                                        const CheckResult& result);

}  // namespace synctree::lab
