// The MAC address to which the kernel last sent each client's packet.
#pragma once

#include <vector>

#include "core/endpoint_hash.hpp"
#include "core/prefetch.hpp"
#include "linux/udp/frame_header.hpp"

namespace synctree {

/// Returns until when the kernel's routing and firewall verdict on a packet at `now` is repeated.
/// With the time that a request may wait, a change applies to every client within 2 s. If the flow
/// with `flow_hash` had a verdict that `has_expired`, the new one ends at that flow's own phase of
/// a common period. So clients that came together take the UDP socket at an even rate.
[[nodiscard]] MonotonicTime select_route_expiry(MonotonicTime now, std::uint64_t flow_hash,
                                                bool has_expired);

/// An open-addressed table, because the cache misses of std::unordered_map cannot be prefetched.
/// The key is a client's address and event port, because rules can differ between ports.
class NextHopCache {
 public:
  explicit NextHopCache(std::uint32_t random_seed) : hash_{random_seed} {}

  /// If the next hop of `client` has changed, also removes every entry with the previous one, so
  /// that the first client to be rerouted moves all the others.
  void store_next_hop(const Endpoint& client, const IpAddress& local_address,
                      const MacAddress& next_hop, MonotonicTime now);
  /// Returns null unless `client` has an unexpired entry, of a packet from `local_address`.
  [[nodiscard]] const MacAddress* find_next_hop(const Endpoint& client,
                                                const IpAddress& local_address,
                                                MonotonicTime now) const;
  void prefetch_entry(const Endpoint& client) const {
    const auto entries = std::span(entries_).subspan(compute_first_index(client));
    prefetch_bytes(std::as_bytes(entries.first(std::min<std::size_t>(entries.size(), 2))));
  }
  [[nodiscard]] std::size_t get_capacity() const { return entries_.size(); }

 private:
  static constexpr std::size_t kMinCapacity = 64;

  struct alignas(32) Entry {
    IpAddress address{};
    MacAddress next_hop{};
    std::uint16_t event_port = 0;
    bool is_used : 1 = false;
    std::uint64_t local_address_index : 8 = 0;
    std::int64_t expiry_us : 55 = 0;

    [[nodiscard]] MonotonicTime get_expiry() const { return MonotonicTime{expiry_us * 1us}; }
  };
  static_assert(sizeof(Entry) == 32, "two entries must share a cache line");

  [[nodiscard]] std::size_t compute_first_index(const Endpoint& client) const {
    return (hash_(client) & UINT32_MAX) * entries_.size() >> 32U;
  }
  /// Returns the index of the entry for `client`, or of the unused entry where it belongs.
  [[nodiscard]] std::size_t find_index(const Endpoint& client) const;
  /// Keeps the unexpired entries without `stale_next_hop`, in a table that they fill to a third.
  void rebuild_table(MonotonicTime now, const std::optional<MacAddress>& stale_next_hop);

  EndpointHash hash_;
  std::vector<Entry> entries_{kMinCapacity};
  std::vector<IpAddress> local_addresses_;
  std::size_t used_count_ = 0;
  MonotonicTime purge_time_ = MonotonicTime::min();
};

}  // namespace synctree
