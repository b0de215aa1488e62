// Checks each source against the other sources.
#pragma once

#include "selection/source.hpp"

namespace synctree {

/// Disputes each of the assessed `sources` that the others show to be wrong, and
/// demotes each whose estimate they refute.
void cross_check_sources(MonotonicTime now, const SourceList& sources,
                         const std::optional<TimeMap>& held_map);

}  // namespace synctree
