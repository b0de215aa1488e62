// Divides a NIC's transmit timestamps among the clients. See journal/transmit-timestamps.md.
#pragma once

#include <cstdint>

#include "core/rate_limiter.hpp"
#include "ptp/responder/grantee.hpp"
#include "ptp/responder/server_load.hpp"

namespace synctree {

/// Relays and standard clients get a timestamp for every Sync. Radios in the short exchange divide
/// the rest in proportion to their rates, and those that cannot lock yet get more. A reply without
/// a timestamp still renews the lease and completes the upstream sample.
class TimestampBudget {
 public:
  /// Call for each Sync of the standard exchange.
  void record_required_timestamp() { ++demand_.required_count; }
  /// Returns whether the next short-exchange reply to `grantee` gets a timestamp.
  [[nodiscard]] bool try_acquire(MonotonicTime now, Grantee& grantee);
  /// Adapts the radios' share to the demand since the last call.
  void set_load(const ServerLoad& load);

  [[nodiscard]] double get_radio_share() const { return radio_share_; }

 private:
  struct Demand {
    double required_count = 0;
    // Replies to radios.
    double dense_count = 0;
    double sparse_count = 0;
    double acquiring_count = 0;  ///< Part of the other two.

    /// Returns the timestamps that the minimum shares need.
    [[nodiscard]] double compute_min_count() const;
    /// Returns the `radio_share_` that uses `timestamp_count`.
    [[nodiscard]] double compute_share(double timestamp_count) const;
  };

  void apply_nic_limit(const ServerLoad& load);

  double radio_share_ = 1;
  double acquisition_share_ = 0;  ///< Added for `Grantee::is_acquiring`.
  /// Limits a rise of the radios' demand until the next `set_load`. Zero is no limit.
  Duration min_radio_interval_{};
  int max_radio_burst_count_ = 1;
  RateLimiter radio_limiter_;
  Demand demand_;  ///< Since the last `set_load`.
};

}  // namespace synctree
