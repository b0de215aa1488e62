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
    const bool is_extension =
        reply.chain_expiry - kLeaseDuration >= edge_start_ && reply.chain_expiry > expiry_;
    if (is_extension || expiry_ < publication_time)
      grandmaster_ = reply.status.grandmaster.identity;
    if (is_extension) expiry_ = reply.chain_expiry;
  }

  /// Records whether the parent of the last renewal is usable.
  void set_source_usable(bool is_usable) { is_source_usable_ = is_usable; }

  /// A lease obtained during a dispute proves nothing, so the end of the dispute revokes it.
  void set_disputed(bool is_disputed) {
    if (is_disputed_ && !is_disputed) *this = {};
    is_disputed_ = is_disputed;
  }

  [[nodiscard]] MonotonicTime get_expiry(MonotonicTime now) const { return std::max(expiry_, now); }
  /// Returns the issuer of the lease or, once it has expired, the parent's grandmaster.
  [[nodiscard]] ClockIdentity get_grandmaster() const { return grandmaster_; }

 private:
  PortIdentity parent_;
  ClockIdentity grandmaster_ = 0;
  bool is_disputed_ = false;
  bool is_source_usable_ = true;
  MonotonicTime edge_start_;
  MonotonicTime edge_expiry_ = MonotonicTime::min();
  MonotonicTime expiry_ = MonotonicTime::min();
};

}  // namespace synctree
