// Whether a link needs more than the configured rate to keep its calibration.
#pragma once

namespace synctree {

class LinkBound;

/// Without another source, a changeable route loses its calibration for good in one long gap
/// between packets near the floor. Returns whether the jitter and the oscillators make such a gap
/// likely.
[[nodiscard]] bool needs_frequent_route_proofs(const LinkBound& link);

}  // namespace synctree
