// The grantees of one server, indexed by address, slot, deadline and rank.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/unordered_set.hpp>
#include <cstdint>
#include <memory>
#include <vector>

#include "core/endpoint_hash.hpp"
#include "core/prefetch.hpp"
#include "ptp/responder/deadline_heap.hpp"
#include "ptp/responder/grantee.hpp"

namespace synctree {

/// Slots are allocated in blocks and reused, and the indexes are intrusive, so only growth
/// allocates. References to a grantee stay valid until it is removed.
class GrantTable {
 public:
  explicit GrantTable(std::uint64_t hash_seed);

  /// A client is an address and a clock identity. Its UDP ports may be ephemeral or translated.
  /// It has separate grants at each address of the server, which it may list as separate parents.
  [[nodiscard]] Grantee* find_grantee(const Endpoint& endpoint, ClockIdentity identity);
  [[nodiscard]] std::size_t count_at_address(const Endpoint& endpoint) const {
    return by_endpoint_.count(endpoint);
  }
  /// Starts to load what `find_grantee` will read, so that the cache misses of a batch overlap.
  void prefetch_grantees(std::span<const Endpoint> endpoints) const;
  /// The same for `find_slot`.
  void prefetch_slot(std::uint32_t slot_index) const;
  /// Returns null if the slot is unused.
  [[nodiscard]] Grantee* find_slot(std::uint32_t slot_index);
  /// Returns the grantee with the earliest deadline, if that is not after `now`.
  [[nodiscard]] Grantee* find_due_grantee(MonotonicTime now);
  /// Returns the newest grantee of the lowest rank. The table must not be empty.
  [[nodiscard]] Grantee& get_lowest_grantee();

  /// Copies `grantee` into a slot. It must not be in the table.
  Grantee& add_grantee(const Grantee& grantee, MonotonicTime now);
  /// Recomputes the rank, demand and deadline of `grantee`, or removes it if that is due.
  void reindex_grantee(Grantee& grantee, MonotonicTime now);
  void remove_grantee(Grantee& grantee);

  template <typename Visitor>
  void visit_grantees(Visitor visitor) {
    for (std::uint32_t index = 0; index < slot_count_; ++index) {
      if (Grantee& grantee = get_slot(index).grantee; grantee.in_table) visitor(grantee);
    }
  }
  template <typename Visitor>
  void visit_grantees(Visitor visitor) const {
    for (std::uint32_t index = 0; index < slot_count_; ++index) {
      if (const Grantee& grantee = get_slot(index).grantee; grantee.in_table) visitor(grantee);
    }
  }

  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_deadline_; }
  [[nodiscard]] std::size_t get_size() const { return by_endpoint_.size(); }
  [[nodiscard]] std::size_t get_count(AdmissionRank rank) const;
  /// Used slots have an index below this.
  [[nodiscard]] std::uint32_t get_slot_count() const { return slot_count_; }
  [[nodiscard]] const DemandTotals& get_demand() const { return demand_; }
  /// Returns what the grantees of `min_rank` and above need at their least rates.
  [[nodiscard]] ResourceRates get_reservation(AdmissionRank min_rank = {}) const;
  /// Returns the work units per second of all grantees if they were active at up to their base
  /// rates.
  [[nodiscard]] double get_base_work_rate() const { return base_work_rate_; }

 private:
  // The indexes never outlive the slots, so the hooks need not check for that.
  using LinkMode = boost::intrusive::link_mode<boost::intrusive::normal_link>;
  using EndpointHook = boost::intrusive::unordered_set_member_hook<LinkMode>;
  using RankHook = boost::intrusive::list_member_hook<LinkMode>;

  struct alignas(kCacheLineSize) Slot {
    EndpointHook endpoint_hook;
    Grantee grantee;
    RankHook rank_hook;  ///< Links an unused slot into `free_slots_`.
  };

  // NOLINTBEGIN(readability-identifier-naming): Boost.Intrusive names the member `type`.
  struct EndpointKey {
    using type = Endpoint;
    const Endpoint& operator()(const Slot& slot) const { return slot.grantee.endpoint; }
  };
  // NOLINTEND(readability-identifier-naming)

  static Endpoint get_host(const Endpoint& endpoint) {
    return {
        .address = endpoint.address, .event_port = 0, .interface_index = endpoint.get_scope_id()};
  }
  struct AddressHash {
    EndpointHash hash;
    std::uint64_t operator()(const Endpoint& endpoint) const { return hash(get_host(endpoint)); }
  };
  struct AddressEqual {
    bool operator()(const Endpoint& left, const Endpoint& right) const {
      return get_host(left) == get_host(right);
    }
  };

  using EndpointIndex = boost::intrusive::unordered_multiset<
      Slot, boost::intrusive::member_hook<Slot, EndpointHook, &Slot::endpoint_hook>,
      boost::intrusive::key_of_value<EndpointKey>, boost::intrusive::hash<AddressHash>,
      boost::intrusive::equal<AddressEqual>, boost::intrusive::power_2_buckets<true>>;
  using SlotList =
      boost::intrusive::list<Slot, boost::intrusive::member_hook<Slot, RankHook, &Slot::rank_hook>>;
  static constexpr std::uint32_t kBlockSize = 64;

  [[nodiscard]] Slot& get_slot(std::uint32_t slot_index) const {
    return (*blocks_[slot_index / kBlockSize])[slot_index % kBlockSize];
  }
  Slot& allocate_slot();
  SlotList& get_rank_list(AdmissionRank rank);
  /// `sign` is 1 to add `Grantee::demand` to the totals, and -1 to remove it.
  void add_demand(const Grantee& grantee, int sign);
  void cache_next_deadline();

  /// Not a deque, whose subscript operator divides by a variable.
  std::vector<std::unique_ptr<std::array<Slot, kBlockSize>>> blocks_;
  std::uint32_t slot_count_ = 0;
  std::vector<EndpointIndex::bucket_type> buckets_;
  EndpointIndex by_endpoint_;
  DeadlineHeap by_deadline_;
  /// Read after every packet, so it is kept here instead of in the heap.
  MonotonicTime next_deadline_ = MonotonicTime::max();
  std::array<SlotList, kAdmissionRankCount> by_rank_;
  std::array<ResourceRates, kAdmissionRankCount> reservation_by_rank_{};
  double base_work_rate_ = 0;
  DemandTotals demand_;
  SlotList free_slots_;
};

}  // namespace synctree
