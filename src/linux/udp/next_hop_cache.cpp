#include "linux/udp/next_hop_cache.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace synctree {
namespace {

// A purge visits every entry, so next hops that change often must not cause one each time.
constexpr Duration kMinPurgeInterval = 20ms;
// Replies from any further address of this host take the UDP socket.
constexpr std::size_t kMaxLocalAddressCount = 256;

/// GCC expands this inline, but calls the library for the comparison of arrays.
bool is_same_address(const IpAddress& left, const IpAddress& right) {
  return std::memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

MonotonicTime select_route_expiry(MonotonicTime now, std::uint64_t flow_hash, bool has_expired) {
  constexpr Duration kPeriod = 1850ms;
  constexpr Duration kFirstLifetimeRange = 350ms;
  const Duration phase{static_cast<std::int64_t>(flow_hash >> 1U) % kPeriod.count()};
  return now + kPeriod -
         (has_expired ? (now.time_since_epoch() + phase) % kPeriod
                      : kFirstLifetimeRange * phase.count() / kPeriod.count());
}

void NextHopCache::store_next_hop(const Endpoint& client, const IpAddress& local_address,
                                  const MacAddress& next_hop, MonotonicTime now) {
  const auto local_index = static_cast<std::size_t>(
      std::ranges::find(local_addresses_, local_address) - local_addresses_.begin());
  if (local_index == kMaxLocalAddressCount) return;
  if (local_index == local_addresses_.size()) local_addresses_.push_back(local_address);
  Entry& entry = entries_[find_index(client)];
  const MonotonicTime expiry =
      select_route_expiry(now, hash_(client), entry.is_used && entry.get_expiry() <= now);
  const Entry previous = std::exchange(
      entry, {client.address, next_hop, client.event_port, true,
              static_cast<std::uint8_t>(local_index), expiry.time_since_epoch() / 1us});
  if (!previous.is_used) {
    if (++used_count_ > entries_.size() / 2) rebuild_table(now, std::nullopt);
  } else if (previous.next_hop != next_hop && now >= purge_time_ + kMinPurgeInterval) {
    purge_time_ = now;
    rebuild_table(now, previous.next_hop);
  }
}

const MacAddress* NextHopCache::find_next_hop(const Endpoint& client,
                                              const IpAddress& local_address,
                                              MonotonicTime now) const {
  const Entry& entry = entries_[find_index(client)];
  const bool is_valid = now < entry.get_expiry() &&
                        is_same_address(local_addresses_[entry.local_address_index], local_address);
  return is_valid ? &entry.next_hop : nullptr;
}

std::size_t NextHopCache::find_index(const Endpoint& client) const {
  std::size_t index = compute_first_index(client);
  while (entries_[index].is_used && (entries_[index].event_port != client.event_port ||
                                     !is_same_address(entries_[index].address, client.address))) {
    if (++index == entries_.size()) index = 0;
  }
  return index;
}

void NextHopCache::rebuild_table(MonotonicTime now,
                                 const std::optional<MacAddress>& stale_next_hop) {
  std::vector<Entry> kept_entries = std::move(entries_);
  std::erase_if(kept_entries, [&](const Entry& entry) {
    return entry.get_expiry() <= now || entry.next_hop == stale_next_hop;
  });
  used_count_ = kept_entries.size();
  entries_.assign(std::max(3 * used_count_, kMinCapacity), {});
  for (const Entry& entry : kept_entries)
    entries_[find_index({entry.address, entry.event_port})] = entry;
}

}  // namespace synctree
