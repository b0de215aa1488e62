// The relation item, which a relay sends to its clients and a radio to its neighbours.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "clock/clock_commitment.hpp"
#include "neighbor/relation.hpp"

namespace synctree {

/// With the freshness item and a signature, this many fill one message.
inline constexpr std::size_t kMaxAnchorCount = 27;
inline constexpr std::uint8_t kMaxAnchorHopCount = 16;

/// One continuous run of a relay's raw oscillator. The default stands for true time.
struct AnchorId {
  ClockIdentity identity = 0;
  std::uint32_t oscillator_epoch = 0;

  friend auto operator<=>(const AnchorId&, const AnchorId&) = default;
};

/// The fewest links on a path to an anchor that leave each of two chains. One count for both would
/// be 0 on every mixture of the two, which can be more anchors than a table holds.
struct DetourCounts {
  std::uint8_t from_first_parents = 0;
  std::uint8_t from_active_parents = 0;

  friend bool operator==(const DetourCounts&, const DetourCounts&) = default;
};

/// A clock above the node, against the node's oscillator.
struct Anchor {
  AnchorId id;
  std::uint8_t hop_count = 0;
  DetourCounts detours;
  Relation relation;

  friend bool operator==(const Anchor&, const Anchor&) = default;
};

enum class RelationKind : std::uint8_t {
  kAnchorTable = 1,  ///< From a relay.
  kCommitment = 2,   ///< From a radio that has time.
  kNoTime = 3,       ///< From a radio that is free-running.
};

/// Every `OscillatorTime` in it is on the sender's oscillator.
struct RelationItem {
  RelationKind kind = RelationKind::kNoTime;
  std::uint32_t oscillator_epoch = 0;
  /// These two are as in the sender's `Premises`.
  std::uint32_t process_id = 0;
  std::uint8_t revocation_count = 0;
  OscillatorTime time;           ///< The anchor of each relation, and of `commitment`.
  std::uint32_t page_epoch = 0;  ///< Only with `kCommitment`.
  ClockCommitment commitment;    ///< Likewise.
  std::vector<Anchor> anchors;

  friend bool operator==(const RelationItem&, const RelationItem&) = default;
};

/// Rounds each interval outward. `item` has at most `kMaxAnchorCount` anchors.
[[nodiscard]] std::vector<std::uint8_t> encode_relation_item(const RelationItem& item);
/// Empty if `data` is malformed or of an unknown kind. Ignores bytes after the last anchor.
[[nodiscard]] std::optional<RelationItem> decode_relation_item(std::span<const std::uint8_t> data);

}  // namespace synctree
