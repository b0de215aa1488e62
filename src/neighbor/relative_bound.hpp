// Derives a neighbour's clock from its commitment and the anchors that both radios know.
#pragma once

#include <span>

#include "neighbor/neighbor_record.hpp"
#include "neighbor/relation_item.hpp"

namespace synctree {

/// Returns a record without the name, the identity and the local epochs. `item` has a commitment.
[[nodiscard]] NeighborRecord derive_neighbor_record(std::span<const Anchor> own_anchors,
                                                    const RelationItem& item);

}  // namespace synctree
