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
    const Route route{reply.identity.clock_identity, reply.status.grandmaster.identity};
    if (route != route_ || publication_time > edge_expiry_) {
      route_ = route;
      route_start_ = publication_time;
    }
    edge_expiry_ = reply.get_edge_expiry();
    // Every node accepts only a lease that left the grandmaster after its own edge was made. So
    // the whole chain existed at the lease's origin, however the parents changed before or since.
    if (reply.chain_expiry - kLeaseDuration >= route_start_) {
      expiry_ = std::max(expiry_, reply.chain_expiry);
    }
  }

  [[nodiscard]] MonotonicTime get_expiry(MonotonicTime now) const { return std::max(expiry_, now); }

 private:
  struct Route {
    ClockIdentity parent = 0;
    ClockIdentity grandmaster = 0;

    friend bool operator==(const Route&, const Route&) = default;
  };

  Route route_;
  MonotonicTime route_start_;
  MonotonicTime edge_expiry_ = MonotonicTime::min();
  MonotonicTime expiry_ = MonotonicTime::min();
};

}  // namespace synctree
