// The contents of the timestamp token of a Sync.
#pragma once

#include <cstdint>

#include "core/packet.hpp"

namespace synctree {

struct SyncToken {
  static constexpr unsigned kSlotShift = 16;
  static constexpr unsigned kGenerationShift = 40;
  static constexpr unsigned kMarkerShift = 62;
  static constexpr std::uint32_t kSlotMask = (1U << (kGenerationShift - kSlotShift)) - 1;
  static constexpr std::uint32_t kGenerationMask = (1U << (kMarkerShift - kGenerationShift)) - 1;
  /// Keeps every token nonzero.
  static constexpr TimestampToken kMarker = TimestampToken{1} << kMarkerShift;
  static_assert(kMarker < kClientTokenFlag);

  std::uint32_t slot_index = 0;
  std::uint32_t generation = 0;
  std::uint16_t sequence_id = 0;

  [[nodiscard]] TimestampToken pack() const {
    return kMarker | TimestampToken{generation} << kGenerationShift |
           TimestampToken{slot_index} << kSlotShift | sequence_id;
  }
  [[nodiscard]] static SyncToken unpack(TimestampToken token) {
    return {static_cast<std::uint32_t>(token >> kSlotShift) & kSlotMask,
            static_cast<std::uint32_t>(token >> kGenerationShift) & kGenerationMask,
            static_cast<std::uint16_t>(token)};
  }
};

}  // namespace synctree
