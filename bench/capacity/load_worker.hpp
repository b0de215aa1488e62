// Runs the load generator's clients on several threads.
#pragma once

#include "load_config.hpp"
#include "load_result.hpp"

namespace synctree::bench {

/// The load is open-loop: requests follow their schedule whether or not replies arrive.
[[nodiscard]] LoadResult generate_load(const LoadConfig& config);

}  // namespace synctree::bench
