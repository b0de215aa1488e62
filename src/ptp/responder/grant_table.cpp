#include "ptp/responder/grant_table.hpp"

#include <algorithm>
#include <numeric>

namespace synctree {
namespace {

constexpr std::size_t kInitialBucketCount = 16;
/// The start of a slot, up to `Grantee::key_id`.
constexpr std::size_t kShortExchangeSize = 2 * kCacheLineSize;

void prefetch_start(const auto& slot) {
  prefetch_bytes(std::as_bytes(std::span(&slot, 1)).first(kShortExchangeSize));
}

}  // namespace

GrantTable::GrantTable(std::uint64_t hash_seed)
    : buckets_(kInitialBucketCount),
      by_endpoint_({buckets_.data(), buckets_.size()}, AddressHash{{hash_seed}}) {}

Grantee* GrantTable::find_grantee(const Endpoint& endpoint, ClockIdentity identity) {
  const std::size_t bucket_index = by_endpoint_.bucket(endpoint);
  const auto end = by_endpoint_.end(bucket_index);
  const auto match = std::find_if(by_endpoint_.begin(bucket_index), end, [&](const Slot& slot) {
    return slot.grantee.identity.clock_identity == identity &&
           slot.grantee.endpoint.local_address_index == endpoint.local_address_index &&
           AddressEqual{}(slot.grantee.endpoint, endpoint);
  });
  return match == end ? nullptr : &match->grantee;
}

// Each pass reads only what the previous one has started to load.
void GrantTable::prefetch_grantees(std::span<const Endpoint> endpoints) const {
  constexpr std::size_t kGroupSize = 32;
  for (std::size_t count = 0; !endpoints.empty(); endpoints = endpoints.subspan(count)) {
    count = std::min(endpoints.size(), kGroupSize);
    std::array<std::size_t, kGroupSize> bucket_indexes;
    for (std::size_t index = 0; index < count; ++index) {
      bucket_indexes[index] = by_endpoint_.bucket(endpoints[index]);
      prefetch_object(buckets_[bucket_indexes[index]]);
    }
    for (const std::size_t bucket_index : std::span(bucket_indexes).first(count)) {
      if (const auto slot = by_endpoint_.begin(bucket_index);
          slot != by_endpoint_.end(bucket_index))
        prefetch_start(*slot);
    }
    for (std::size_t index = 0; index < count; ++index) {
      auto slot = by_endpoint_.begin(bucket_indexes[index]);
      const auto end = by_endpoint_.end(bucket_indexes[index]);
      if (slot == end) continue;
      const bool needs_whole_slot = !slot->grantee.uses_short_exchange();
      if (!AddressEqual{}(slot->grantee.endpoint, endpoints[index]) && ++slot == end) continue;
      needs_whole_slot ? prefetch_object(*slot) : prefetch_start(*slot);
    }
  }
}

void GrantTable::prefetch_slot(std::uint32_t slot_index) const {
  if (slot_index < slot_count_) prefetch_start(get_slot(slot_index));
}

Grantee* GrantTable::find_slot(std::uint32_t slot_index) {
  if (slot_index >= slot_count_) return nullptr;
  Slot& slot = get_slot(slot_index);
  return slot.grantee.in_table ? &slot.grantee : nullptr;
}

Grantee* GrantTable::find_due_grantee(MonotonicTime now) {
  return next_deadline_ <= now ? &get_slot(by_deadline_.get_first_slot()).grantee : nullptr;
}

Grantee& GrantTable::get_lowest_grantee() {
  return std::ranges::find_if_not(by_rank_, &SlotList::empty)->back().grantee;
}

Grantee& GrantTable::add_grantee(const Grantee& grantee, MonotonicTime now) {
  Slot& slot = allocate_slot();
  const std::uint32_t slot_index = slot.grantee.slot_index;
  slot.grantee = grantee;
  slot.grantee.slot_index = slot_index;
  slot.grantee.in_table = true;
  slot.grantee.rank = grantee.compute_rank(now);
  slot.grantee.demand = slot.grantee.compute_demand(now);
  add_demand(slot.grantee, 1);
  by_endpoint_.insert(slot);
  by_deadline_.add_slot(slot_index, grantee.compute_deadline(now));
  get_rank_list(slot.grantee.rank).push_back(slot);
  cache_next_deadline();
  return slot.grantee;
}

void GrantTable::reindex_grantee(Grantee& grantee, MonotonicTime now) {
  if (grantee.compute_removal_time() <= now) {
    remove_grantee(grantee);
    return;
  }
  Slot& slot = get_slot(grantee.slot_index);
  const AdmissionRank rank = grantee.compute_rank(now);
  if (rank != grantee.rank || grantee.compute_demand(now) != grantee.demand) {
    add_demand(grantee, -1);
    if (rank != grantee.rank) {
      get_rank_list(grantee.rank).erase(SlotList::s_iterator_to(slot));
      grantee.rank = rank;
      get_rank_list(rank).push_back(slot);
    }
    grantee.demand = grantee.compute_demand(now);
    add_demand(grantee, 1);
  }
  by_deadline_.set_deadline(grantee.slot_index, grantee.compute_deadline(now));
  cache_next_deadline();
}

void GrantTable::remove_grantee(Grantee& grantee) {
  Slot& slot = get_slot(grantee.slot_index);
  by_endpoint_.erase(by_endpoint_.iterator_to(slot));
  by_deadline_.remove_slot(grantee.slot_index);
  get_rank_list(slot.grantee.rank).erase(SlotList::s_iterator_to(slot));
  add_demand(grantee, -1);
  slot.grantee.in_table = false;
  free_slots_.push_back(slot);
  cache_next_deadline();
}

std::size_t GrantTable::get_count(AdmissionRank rank) const {
  return by_rank_.at(static_cast<std::size_t>(rank)).size();
}

ResourceRates GrantTable::get_reservation(AdmissionRank min_rank) const {
  return std::reduce(reservation_by_rank_.begin() + static_cast<int>(min_rank),
                     reservation_by_rank_.end());
}

GrantTable::Slot& GrantTable::allocate_slot() {
  if (!free_slots_.empty()) {
    Slot& slot = free_slots_.front();
    free_slots_.pop_front();
    return slot;
  }
  if (slot_count_ == buckets_.size() / 2) {
    std::vector<EndpointIndex::bucket_type> buckets(2 * buckets_.size());
    by_endpoint_.rehash({buckets.data(), buckets.size()});
    buckets_.swap(buckets);
  }
  if (slot_count_ % kBlockSize == 0)
    blocks_.push_back(std::make_unique<std::array<Slot, kBlockSize>>());
  Slot& slot = get_slot(slot_count_);
  slot.grantee.slot_index = slot_count_++;
  return slot;
}

GrantTable::SlotList& GrantTable::get_rank_list(AdmissionRank rank) {
  return by_rank_.at(static_cast<std::size_t>(rank));
}

void GrantTable::add_demand(const Grantee& grantee, int sign) {
  demand_.add_demand(grantee.demand, sign);
  const ResourceRates reservation = grantee.demand.compute_reservation(0);
  reservation_by_rank_.at(static_cast<std::size_t>(grantee.rank)) +=
      {sign * reservation.work, sign * reservation.timestamps};
  base_work_rate_ += sign * grantee.demand.compute_reservation(kBaseLevel).work;
}

void GrantTable::cache_next_deadline() {
  next_deadline_ =
      by_deadline_.is_empty() ? MonotonicTime::max() : by_deadline_.get_first_deadline();
}

}  // namespace synctree
