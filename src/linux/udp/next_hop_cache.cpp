#include "linux/udp/next_hop_cache.hpp"

#include <utility>

namespace synctree {
namespace {

// A purge visits every entry, so next hops that change often must not cause one each time.
constexpr Duration kMinPurgeInterval = 20ms;

}  // namespace

void NextHopCache::store_next_hop(const IpAddress& address, const MacAddress& next_hop,
                                  MonotonicTime now) {
  std::uniform_int_distribution lifetime_ns(kMinLifetime.count(), kMaxLifetime.count());
  Entry& entry = entries_[find_index(address)];
  const Entry previous =
      std::exchange(entry, {address, next_hop, true, now + Duration{lifetime_ns(random_)}});
  if (!previous.is_used) {
    if (++used_count_ > entries_.size() * 3 / 4) rebuild_table(now, std::nullopt);
  } else if (previous.next_hop != next_hop && now >= purge_time_ + kMinPurgeInterval) {
    purge_time_ = now;
    rebuild_table(now, previous.next_hop);
  }
}

const MacAddress* NextHopCache::find_next_hop(const IpAddress& address, MonotonicTime now) const {
  const Entry& entry = entries_[find_index(address)];
  return now < entry.expiry ? &entry.next_hop : nullptr;
}

std::size_t NextHopCache::find_index(const IpAddress& address) const {
  std::size_t index = compute_first_index(address);
  while (entries_[index].is_used && entries_[index].address != address) {
    if (++index == entries_.size()) index = 0;
  }
  return index;
}

void NextHopCache::rebuild_table(MonotonicTime now,
                                 const std::optional<MacAddress>& stale_next_hop) {
  std::vector<Entry> kept_entries = std::move(entries_);
  std::erase_if(kept_entries, [&](const Entry& entry) {
    return entry.expiry <= now || entry.next_hop == stale_next_hop;
  });
  used_count_ = kept_entries.size();
  entries_.assign(std::max(2 * used_count_, kMinCapacity), {});
  for (const Entry& entry : kept_entries) entries_[find_index(entry.address)] = entry;
}

}  // namespace synctree
