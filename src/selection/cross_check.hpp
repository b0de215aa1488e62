// Checks each source against the other sources.
#pragma once

#include "selection/source.hpp"

namespace synctree {

/// Disputes each of the assessed `sources` whose grandmaster the others show to be wrong.
void cross_check_sources(MonotonicTime now, const SourceList& sources);

}  // namespace synctree
