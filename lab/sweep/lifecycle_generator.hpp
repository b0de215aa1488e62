// Generates small calm networks in which edits meet restarts, lost files and snapshots.
#pragma once

#include "lab/sweep/generator.hpp"

namespace synctree::lab {

/// Every limit is true, and every node is running, for the last 60 s. Reads `options.lifecycle`.
[[nodiscard]] GeneratedScenario generate_lifecycle(std::uint64_t seed, std::uint64_t index,
                                                   const GeneratorOptions& options);

}  // namespace synctree::lab
