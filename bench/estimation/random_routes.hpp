// Single links with random route changes, on the oscillator, link and burst classes of the sweep.
#pragma once

#include <cstdint>
#include <string>

namespace synctree::bench {

/// Returns the text of a scenario with one link that keeps its declared limits.
[[nodiscard]] std::string generate_route_scenario(std::uint64_t seed);

}  // namespace synctree::bench
