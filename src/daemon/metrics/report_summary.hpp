// What a server's metrics show of its clients' reports.
#pragma once

#include "telemetry/report_store.hpp"
#include "util/json.hpp"

namespace synctree {

/// Returns the radios' `counts` by state, in which a stale report has the state "stale", their
/// `max_bound_ns`, and as `exceptions` the first few that are not locked.
[[nodiscard]] Json summarize_reports(const ReportStore& store, MonotonicTime now);

}  // namespace synctree
