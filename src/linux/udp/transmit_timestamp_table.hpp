// Matches the kernel's transmit timestamp identifiers to the tokens of sent packets.
#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "core/packet.hpp"
#include "linux/udp/reused_id_table.hpp"

namespace synctree {

/// Mirrors a socket's SOF_TIMESTAMPING_OPT_ID counter. After the counter restarts, one identifier
/// can belong to several packets in flight, which only their payloads distinguish.
class TransmitTimestampTable {
 public:
  /// A packet waits at most 3 s for address resolution, so no timestamp arrives later than this.
  static constexpr Duration kTimestampTimeout = 4s;
  static constexpr std::size_t kServerCapacity = 512;
  static constexpr std::size_t kRadioCapacity = 16;

  /// `capacity` must be a power of two.
  explicit TransmitTimestampTable(std::size_t capacity) : entries_(capacity) {}

  /// `token` is zero for a failed send, whose timestamp must match no packet.
  void record_send(TimestampToken token, MonotonicTime now,
                   std::span<const std::uint8_t> payload = {});
  void set_next_id(std::uint32_t id) { next_id_ = id; }
  void restart_counter() {
    next_id_ = 0;
    has_restarted_ = true;
  }

  /// Returns the token of the packet with `id`, or zero if it is unknown or ambiguous. `frame` is
  /// the copy that came with the timestamp, if any.
  [[nodiscard]] TimestampToken take_token(std::uint32_t id,
                                          std::span<const std::uint8_t> frame = {});
  /// Returns whether some timestamps can be matched only with their frames.
  [[nodiscard]] bool needs_frames() const { return reused_ids_.is_active(); }

  /// Notes that the kernel reported the packet with `id` without a hardware timestamp, which may
  /// still follow. Returns its token, as `take_token` would.
  [[nodiscard]] TimestampToken mark_unstamped(std::uint32_t id);
  [[nodiscard]] bool is_marked_unstamped(std::uint32_t id);

  /// Returns whether to read the error queue: until the timestamp of the newest packet is taken,
  /// and always after a restart, because an unread timestamp must not outlast its entry.
  [[nodiscard]] bool expects_reports() const {
    return has_restarted_ || entries_[newest_index_].pending_count > 0;
  }

 private:
  struct Entry {
    std::uint32_t id = 0;
    std::uint32_t pending_count = 0;
    TimestampToken token = 0;  ///< Zero once the packets with `id` are in `reused_ids_`.
    MonotonicTime expiry;
    PayloadDigest digest;
    bool is_unstamped = false;
  };

  [[nodiscard]] Entry* find_pending_entry(std::uint32_t id);

  std::vector<Entry> entries_;
  std::uint32_t next_id_ = 0;
  bool has_restarted_ = false;
  std::size_t newest_index_ = 0;
  /// Entries whose index was reused while they were pending. Empty unless timestamps are lost.
  std::unordered_map<std::uint32_t, Entry> overflow_entries_;
  ReusedIdTable reused_ids_;
  MonotonicTime next_purge_time_;
};

}  // namespace synctree
