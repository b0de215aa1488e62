#include "selection/chain_lease.hpp"

#include <utility>

namespace synctree {
namespace {

/// A paused node is a break in the chain, so a longer gap between renewals starts a new edge.
constexpr Duration kMaxRenewalGap = 200ms;
/// The promised 2 s from a whole chain to the end of the lock, less the error of the timer clocks.
constexpr Duration kMaxChainAge = 1995ms;

}  // namespace

void ChainLease::renew(MonotonicTime publication_time, const ParentReply& reply,
                       SourceTrust trust) {
  update_edge(publication_time, reply, trust);
  const MonotonicTime origin = reply.chain_expiry - kLeaseDuration;
  // A new identity travels down the chain on the old lease, one trip ahead of its own first lease.
  const ClockIdentity grandmaster = reply.status.grandmaster.identity;
  const bool is_proven = reply.chain_expiry > reply.request_time && origin >= edge_start_;
  if (grandmaster != grandmaster_ && (is_proven || expiry_ < publication_time)) {
    grandmaster_ = grandmaster;
    grandmaster_start_ = publication_time;
  }
  if (origin >= std::max(edge_start_, grandmaster_start_) && reply.chain_expiry > expiry_) {
    expiry_ = reply.chain_expiry;
    record_origin(origin);
  }
}

MonotonicTime ChainLease::get_lock_expiry(MonotonicTime now) const {
  return std::max(std::min(expiry_, earlier_origin_ + kMaxChainAge), now);
}

void ChainLease::record_origin(MonotonicTime origin) {
  const auto first_recent = std::ranges::upper_bound(recent_origins_, origin - kMaxRenewalGap);
  if (first_recent != recent_origins_.begin()) earlier_origin_ = *std::prev(first_recent);
  recent_origins_.erase(recent_origins_.begin(), first_recent);
  recent_origins_.push_back(origin);
}

void ChainLease::check_publication(ClockIdentity parent, ClockIdentity grandmaster) {
  if (parent != parent_.clock_identity || grandmaster != grandmaster_) {
    edge_expiry_ = MonotonicTime::min();
  }
}

void ChainLease::update_edge(MonotonicTime publication_time, const ParentReply& reply,
                             SourceTrust trust) {
  const SourceTrust previous_trust = std::exchange(trust_, trust);
  const bool has_dispute_ended =
      previous_trust == SourceTrust::kDisputed && trust != previous_trust;
  const bool is_new_source =
      std::exchange(parent_, reply.identity) != reply.identity || has_dispute_ended;
  // A lease proves its grandmaster healthy only if the time that came with it was accepted.
  // A disputed time must not travel under the identity of the previous grandmaster.
  if (is_new_source &&
      (previous_trust != SourceTrust::kAccepted || trust == SourceTrust::kDisputed)) {
    expiry_ = MonotonicTime::min();
  }
  if (is_new_source || publication_time > edge_expiry_) edge_start_ = publication_time;
  edge_expiry_ = std::min(reply.get_edge_expiry(), publication_time + kMaxRenewalGap);
}

}  // namespace synctree
