// A floor survey at the highest rate and without a margin.
#pragma once

#include "lab/oracle/delay_record.hpp"

namespace synctree::lab {

/// Returns the sum of the two true floors of `link` at each second of the run.
[[nodiscard]] std::vector<double> list_round_trips_ns(const Scenario& scenario, LinkIndex link);

/// Returns, for each second, the floor that a survey of `round_trips_ns` has found. It is 0 before
/// the first survey ends, and on a link without `floor_window_s`.
[[nodiscard]] std::vector<double> list_surveyed_floors_ns(
    const Scenario& scenario, const DelayRecord& record, NodeIndex child, ParentLink parent,
    const std::vector<double>& round_trips_ns);

/// Returns the least one-way delay on a path with `limits` and a round trip of `floor_ns`.
[[nodiscard]] double compute_min_delay_ns(const PathLimits& limits, double floor_ns);

}  // namespace synctree::lab
