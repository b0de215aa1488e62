// The `hosts` key of report.json: where each host's time went.
#pragma once

#include "lab/report/report.hpp"
#include "util/json.hpp"

namespace synctree::lab {

[[nodiscard]] Json describe_hosts(const Scenario& scenario, const RunDescription& run,
                                  const CheckResult& result);

}  // namespace synctree::lab
