#include "linux/udp/transmit_timestamp_table.hpp"

#include "core/prefetch.hpp"

namespace synctree {
namespace {

constexpr std::uint32_t kPrefetchDistance = 8;

}  // namespace

void TransmitTimestampTable::record_send(TimestampToken token, MonotonicTime now,
                                         std::span<const std::uint8_t> payload) {
  const std::uint32_t id = next_id_++;
  newest_index_ = id & (entries_.size() - 1);
  Entry& entry = entries_[newest_index_];
  prefetch_object(entries_[(id + kPrefetchDistance) & (entries_.size() - 1)]);
  if (entry.pending_count > 0 && entry.id != id) {
    overflow_entries_[entry.id] = entry;
    entry = {};
  }
  if (!overflow_entries_.empty() || needs_frames()) {
    if (const auto node = overflow_entries_.extract(id)) entry = node.mapped();
    if (now >= next_purge_time_) {
      std::erase_if(overflow_entries_, [&](const auto& item) { return item.second.expiry <= now; });
      reused_ids_.erase_expired_packets(now);
      next_purge_time_ = now + kTimestampTimeout;
    }
  }
  const auto digest = PayloadDigest::create(payload);
  if (entry.pending_count > 0 && now < entry.expiry) {
    if (entry.token != 0) reused_ids_.add_packet(id, entry.digest, entry.token, entry.expiry);
    entry.expiry = now + kTimestampTimeout;
    reused_ids_.add_packet(id, digest, token, entry.expiry);
    ++entry.pending_count;
    entry.token = 0;
    entry.is_unstamped = false;
    return;
  }
  entry.id = id;
  entry.pending_count = 1;
  entry.token = token;
  entry.expiry = now + kTimestampTimeout;
  entry.digest = digest;
  entry.is_unstamped = false;
  // Otherwise its timestamp could match a later packet with the same identifier and payload.
  if (token == 0) reused_ids_.add_packet(id, digest, token, entry.expiry);
}

TimestampToken TransmitTimestampTable::take_token(std::uint32_t id,
                                                  std::span<const std::uint8_t> frame) {
  Entry* const entry = find_pending_entry(id);
  if (entry == nullptr) return 0;
  --entry->pending_count;
  return entry->token != 0 ? entry->token : reused_ids_.take_token(id, frame);
}

TimestampToken TransmitTimestampTable::mark_unstamped(std::uint32_t id) {
  Entry* const entry = find_pending_entry(id);
  if (entry == nullptr || entry->pending_count > 1) return 0;
  entry->is_unstamped = true;
  return entry->token;
}

bool TransmitTimestampTable::is_marked_unstamped(std::uint32_t id) {
  const Entry* const entry = find_pending_entry(id);
  return entry != nullptr && entry->is_unstamped;
}

TransmitTimestampTable::Entry* TransmitTimestampTable::find_pending_entry(std::uint32_t id) {
  Entry* entry = &entries_[id & (entries_.size() - 1)];
  if (entry->id != id) {
    const auto overflow_entry = overflow_entries_.find(id);
    if (overflow_entry == overflow_entries_.end()) return nullptr;
    entry = &overflow_entry->second;
  }
  return entry->pending_count > 0 ? entry : nullptr;
}

}  // namespace synctree
