// The size of Sync and Delay_Req. A store-and-forward switch delays a packet in proportion to its
// size, so unequal sizes are asymmetry. See journal/event-message-size.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace synctree {

/// The messageLength of every event message between synctree nodes, signed or not. A change moves
/// the round-trip floor of every link.
inline constexpr std::size_t kEventMessageSize = 368;

/// Selects the encoding whose size equals that of the peer's event messages.
enum class EventFormat : std::uint8_t {
  kFixedSize,   ///< Padded to `kEventMessageSize`.
  kThirdParty,  ///< Not padded, and has no freshness item unless the peer sends one.
};

[[nodiscard]] constexpr bool is_undersized(EventFormat format, std::size_t message_size) {
  return format == EventFormat::kFixedSize && message_size < kEventMessageSize;
}

}  // namespace synctree
