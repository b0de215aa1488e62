// Single links with random route changes, on the oscillator, link and burst classes of the sweep.
#pragma once

#include <cstdint>
#include <string>

namespace synctree::bench {

struct RouteOptions {
  double first_event_s = 120;
  bool has_oscillator_fault = false;  ///< Replaces the route changes.
  bool is_standby = false;
  bool is_start_up_only = false;  ///< A short trial with bursts in both directions and no event.
};

/// Returns the text of a scenario with one link that keeps its declared limits.
[[nodiscard]] std::string generate_route_scenario(std::uint64_t seed,
                                                  const RouteOptions& options = {});

}  // namespace synctree::bench
