// Fuzzes the relation item's parser, and all that a relay or a radio derives from two such items.
#include <cstdlib>

#include "neighbor/neighbor_section.hpp"
#include "neighbor/relative_bound.hpp"

namespace synctree {
namespace {

/// As a relay does with its link and its parent's table.
void forward_anchors(const RelationItem& own, const RelationItem& parent) {
  RelationItem table{.kind = RelationKind::kAnchorTable, .time = own.time};
  for (Anchor anchor : parent.anchors) {
    const auto relation = compose_relations(own.anchors.front().relation, anchor.relation);
    if (!relation) continue;
    anchor.relation = *relation;
    table.anchors.push_back(anchor);
  }
  if (!decode_relation_item(encode_relation_item(table))) std::abort();
}

void read_neighbor(const RelationItem& own, const RelationItem& neighbor) {
  const NeighborRecord record = derive_neighbor_record(own.anchors, neighbor);
  PageSample sample;
  sample.record = {.activation_time = own.time, .has_locked = true};
  sample.oscillator_time = own.time + 2s;
  const synctree_neighbor result = convert_neighbor(record, sample);
  if (result.bound_ns < 0 || result.min_offset_ns > result.max_offset_ns) std::abort();
}

}  // namespace
}  // namespace synctree

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::span input(data, size);
  const auto own = synctree::decode_relation_item(input.first(size / 2));
  const auto other = synctree::decode_relation_item(input.subspan(size / 2));
  if (!own || !other || own->anchors.empty()) return 0;
  synctree::forward_anchors(*own, *other);
  if (other->kind == synctree::RelationKind::kCommitment) synctree::read_neighbor(*own, *other);
  return 0;
}
