// Measures how much work this host can do, because machines of one size differ by a factor of 2.
#pragma once

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Returns a positive number that is proportional to the speed of all usable cores together. It
/// takes a second, unless `scenario` needs under a core on each of `host_count` hosts; then it
/// is 1. Its threads have ended when it returns.
[[nodiscard]] std::uint32_t measure_host_capacity(const Scenario& scenario, std::size_t host_count);

}  // namespace synctree::lab
