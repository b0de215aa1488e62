#include "selection/chain_lease.hpp"

#include <utility>

namespace synctree {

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
  if (!is_grandmaster_published_) grandmaster_start_ = publication_time;
  if (origin < std::max(edge_start_, grandmaster_start_)) return;
  if (origin >= edge_start_ + kMaxUnnoticedPause) proven_expiry_ = reply.chain_expiry;
  // One pause may cover all of a younger edge, so its leases only bridge the wait for a proven one.
  const MonotonicTime expiry = std::min(reply.chain_expiry, proven_expiry_ + kMaxUnnoticedPause);
  if (expiry <= expiry_) return;
  expiry_ = expiry;
  pause_ = reply.status.chain_pause;
}

void ChainLease::check_publication(ClockIdentity parent, ClockIdentity grandmaster) {
  if (parent != parent_.clock_identity) edge_expiry_ = MonotonicTime::min();
  is_grandmaster_published_ = grandmaster == grandmaster_;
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
    expiry_ = proven_expiry_ = MonotonicTime::min();
  }
  if (is_new_source || publication_time > edge_expiry_) edge_start_ = publication_time;
  edge_expiry_ = std::min(reply.get_edge_expiry(), publication_time + kMaxUnnoticedPause);
}

}  // namespace synctree
