// The proof that a node's chain of parents reached a healthy grandmaster a moment ago.
#pragma once

#include <algorithm>

#include "client/parent_session.hpp"

namespace synctree {

class ChainLease {
 public:
  /// Extends the lease from the active parent's `reply`. The clock page names that parent from
  /// `publication_time` on.
  void renew(MonotonicTime publication_time, const ParentReply& reply) {
    const bool is_new_parent = reply.identity != parent_;
    // A lease from a source that never passed its checks is not carried to another parent.
    if (is_new_parent && !is_source_usable_) expiry_ = MonotonicTime::min();
    if (is_new_parent || publication_time > edge_expiry_) {
      parent_ = reply.identity;
      edge_start_ = publication_time;
    }
    // A paused node is a break in the chain, so a longer gap between renewals starts a new edge.
    constexpr Duration kMaxRenewalGap = 200ms;
    edge_expiry_ = std::min(reply.get_edge_expiry(), publication_time + kMaxRenewalGap);
    // Every node accepts only a lease that left the grandmaster after its own edge was made. So
    // the whole chain existed at the lease's origin, however the parents changed before or since.
    const MonotonicTime origin = reply.chain_expiry - kLeaseDuration;
    const ClockIdentity grandmaster = reply.status.grandmaster.identity;
    if (grandmaster != grandmaster_ && (origin >= edge_start_ || expiry_ < publication_time)) {
      grandmaster_ = grandmaster;
      grandmaster_start_ = publication_time;
    }
    // The page must also have named the chain's grandmaster at the origin. A new identity thus
    // travels down the chain on the old lease, one trip ahead of its own first lease.
    if (origin >= std::max(edge_start_, grandmaster_start_))
      expiry_ = std::max(expiry_, reply.chain_expiry);
  }

  /// Records whether the parent of the last renewal is usable.
  void set_source_usable(bool is_usable) { is_source_usable_ = is_usable; }

  /// A lease obtained during a dispute proves nothing, so the end of the dispute revokes it.
  void set_disputed(bool is_disputed) {
    if (is_disputed_ && !is_disputed) *this = {};
    is_disputed_ = is_disputed;
  }

  [[nodiscard]] MonotonicTime get_expiry(MonotonicTime now) const { return std::max(expiry_, now); }
  /// Returns the last proven end of the chain or, without a lease, the parent's grandmaster.
  [[nodiscard]] ClockIdentity get_grandmaster() const { return grandmaster_; }

 private:
  PortIdentity parent_;
  ClockIdentity grandmaster_ = 0;
  bool is_disputed_ = false;
  bool is_source_usable_ = true;
  MonotonicTime grandmaster_start_;
  MonotonicTime edge_start_;
  MonotonicTime edge_expiry_ = MonotonicTime::min();
  MonotonicTime expiry_ = MonotonicTime::min();
};

}  // namespace synctree
