// Spreads the checks of a large network over the cores.
#pragma once

#include <tbb/parallel_for.h>

namespace synctree::lab {

/// Calls `visit` with each index below `count`, concurrently if there are thousands.
void visit_in_parallel(std::size_t count, const auto& visit) {
  constexpr std::size_t kGrainSize = 2048;
  tbb::parallel_for(tbb::blocked_range<std::size_t>(0, count, kGrainSize), [&](const auto& range) {
    for (std::size_t index = range.begin(); index < range.end(); ++index) visit(index);
  });
}

}  // namespace synctree::lab
