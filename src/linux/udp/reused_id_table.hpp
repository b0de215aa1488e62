// Identifies a packet by its payload, while several packets share a timestamp identifier.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <string_view>
#include <utility>

#include "core/packet.hpp"

namespace synctree {

struct PayloadDigest {
  /// Covers the sequenceId, and the receive time in a short-exchange reply.
  static constexpr std::size_t kHashedSize = 64;

  std::uint32_t size = 0;
  std::uint32_t hash = 0;

  [[nodiscard]] static PayloadDigest create(std::span<const std::uint8_t> payload) {
    const std::string_view bytes(reinterpret_cast<const char*>(payload.data()),
                                 std::min(payload.size(), kHashedSize));
    return {static_cast<std::uint32_t>(payload.size()),
            static_cast<std::uint32_t>(std::hash<std::string_view>{}(bytes))};
  }
  friend auto operator<=>(const PayloadDigest&, const PayloadDigest&) = default;
};

class ReusedIdTable {
 public:
  /// Two pending packets with equal `id` and `digest` are both left unmatched.
  void add_packet(std::uint32_t id, PayloadDigest digest, TimestampToken token,
                  MonotonicTime expiry) {
    const auto [entry, is_new] = packets_.try_emplace({id, digest});
    entry->second = {is_new ? token : 0, expiry};
    payload_sizes_.insert(digest.size);
    last_expiry_ = std::max(last_expiry_, expiry);
  }

  /// Returns the token of the packet with `id` whose payload ends `frame`, or zero.
  [[nodiscard]] TimestampToken take_token(std::uint32_t id, std::span<const std::uint8_t> frame) {
    for (const std::uint32_t size : payload_sizes_) {
      if (size == 0 || size > frame.size()) continue;
      const auto entry = packets_.find({id, PayloadDigest::create(frame.last(size))});
      if (entry == packets_.end()) continue;
      return entry->second.token == 0 ? 0 : packets_.extract(entry).mapped().token;
    }
    return 0;
  }

  void erase_expired_packets(MonotonicTime now) {
    std::erase_if(packets_, [&](const auto& entry) { return entry.second.expiry <= now; });
    if (last_expiry_ <= now) payload_sizes_.clear();
  }
  /// Returns false once every added packet has expired, whether or not it was matched.
  [[nodiscard]] bool is_active() const { return !payload_sizes_.empty(); }

 private:
  struct Packet {
    TimestampToken token = 0;
    MonotonicTime expiry;
  };

  std::map<std::pair<std::uint32_t, PayloadDigest>, Packet> packets_;
  std::set<std::uint32_t, std::greater<>> payload_sizes_;  ///< One for each event format in use.
  MonotonicTime last_expiry_;
};

}  // namespace synctree
