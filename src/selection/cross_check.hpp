// Checks each source against the other sources.
#pragma once

#include "selection/source.hpp"

namespace synctree {

/// Returns whether a link that contradicts `source` has shown a jump that `source` has not.
[[nodiscard]] bool has_missed_fault(MonotonicTime now, const Source& source,
                                    const SourceList& sources);

/// Returns whether a parent's held clock and this node's both contradict the grandmaster of
/// `source`.
[[nodiscard]] bool has_contradicted_grandmaster(const Source& source, const SourceList& sources);

/// Disputes each of the assessed `sources` that the others show to be wrong, and
/// demotes each whose estimate they refute.
void cross_check_sources(MonotonicTime now, const SourceList& sources, const HeldClock& held_clock);

}  // namespace synctree
