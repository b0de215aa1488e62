// The proof that a node's chain of parents reached a healthy grandmaster a moment ago.
#pragma once

#include <algorithm>
#include <cstdint>

#include "ptp/session/parent_session.hpp"

namespace synctree {

/// What the node has concluded about the time that came with a lease. `kOffered` is a time
/// for a first lock, which the clock may still refuse.
enum class SourceTrust : std::uint8_t { kDisputed, kUnchecked, kOffered, kAccepted };

/// Invariant: when the lease left the grandmaster, this node's clock page named that grandmaster,
/// and its whole chain had existed for longer than an unnoticed pause. Each node proves it for its
/// own edge.
class ChainLease {
 public:
  /// Extends the lease from the active parent's `reply`. The clock page names that parent from
  /// `publication_time` on.
  void renew(MonotonicTime publication_time, const ParentReply& reply, SourceTrust trust);
  /// States that the clock has locked, and so took a time that the last renewal offered.
  void accept_offered_time() {
    if (trust_ == SourceTrust::kOffered) trust_ = SourceTrust::kAccepted;
  }
  /// Takes what the newest committed record names. If the page lags the last renewal, the edge or
  /// the wait for the new grandmaster's lease starts again.
  void check_publication(ClockIdentity parent, ClockIdentity grandmaster);

  [[nodiscard]] MonotonicTime get_expiry(MonotonicTime now) const { return std::max(expiry_, now); }
  /// Returns the `SourceStatus::chain_pause` that came with that lease.
  [[nodiscard]] Duration get_pause() const { return pause_; }
  /// Returns the last proven end of the chain or, without a lease, the parent's grandmaster.
  [[nodiscard]] ClockIdentity get_grandmaster() const { return grandmaster_; }

 private:
  void update_edge(MonotonicTime publication_time, const ParentReply& reply, SourceTrust trust);

  PortIdentity parent_;
  SourceTrust trust_ = SourceTrust::kUnchecked;
  ClockIdentity grandmaster_ = 0;
  bool is_grandmaster_published_ = true;
  MonotonicTime grandmaster_start_;
  MonotonicTime edge_start_;
  MonotonicTime edge_expiry_ = MonotonicTime::min();
  MonotonicTime expiry_ = MonotonicTime::min();
  Duration pause_{};
  MonotonicTime proven_expiry_ = MonotonicTime::min();  ///< Of the last lease with the invariant.
};

}  // namespace synctree
