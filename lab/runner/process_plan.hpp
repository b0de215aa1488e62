// Assigns the nodes of a scenario to processes.
#pragma once

#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

inline constexpr std::size_t kMaxRadiosPerHost = 500;

struct PlannedProcess {
  std::vector<NodeIndex> nodes;  ///< Ascending. They crash, pause and restart together.
  bool is_radio_host = false;
};

[[nodiscard]] std::uint32_t count_usable_cores();

/// Every node has its own process while the radios are within `max_radio_processes`, whose default
/// is what `core_count` cores can run with slack. Past that, radios share hosts, except those that
/// a crash or pause names. If those exceed the limit too, they share hosts with radios that have
/// the same transitions.
[[nodiscard]] std::vector<PlannedProcess> plan_processes(const Scenario& scenario,
                                                         std::uint32_t core_count);

/// Returns the servers' `poll_interval`: the daemon's default, unless many servers share each core.
[[nodiscard]] Duration plan_poll_interval(const Scenario& scenario, std::uint32_t core_count);

/// Returns a name for messages, such as "relay-1" or "the radio host of radio-7".
[[nodiscard]] std::string describe_process(const Scenario& scenario, const PlannedProcess& process);

}  // namespace synctree::lab
