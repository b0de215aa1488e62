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
  /// Admission keeps at least this share of the replies to radios stamped. A survey tolerates a
  /// gap of ten exchanges.
  static constexpr double kMinRadioShare = 1.0 / 8;
  /// The same for radios with `SessionTlv::accepts_sparse_timestamps`. At this share, the bound of
  /// a TCXO on a loaded access link exceeds 1.5 µs for about 1% of the time.
  static constexpr double kMinSparseShare = 1.0 / 24;
  /// The planned share of `ServerLoad::max_timestamp_rate`. The rest keeps the NIC's queue short.
  static constexpr double kMaxUtilization = 0.9;

  /// Call for each Sync of the standard exchange.
  void record_required_timestamp() { ++demand_.required_count; }
  /// Returns whether the next short-exchange reply to `grantee` gets a timestamp.
  [[nodiscard]] bool try_acquire(MonotonicTime now, Grantee& grantee);
  /// Adapts the radios' share to the demand since the last call, and lowers `load` to the work for
  /// which there are enough timestamps.
  void limit_load(ServerLoad& load);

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

  void apply_nic_limit(ServerLoad& load);

  double radio_share_ = 1;
  double acquisition_share_ = 0;  ///< Added for `Grantee::is_acquiring`.
  /// Limits a rise of the radios' demand until the next `limit_load`. Zero is no limit.
  Duration min_radio_interval_{};
  int max_radio_burst_count_ = 1;
  RateLimiter radio_limiter_;
  int overload_sample_count_ = 0;
  Demand demand_;  ///< Since the last `limit_load`.
};

}  // namespace synctree
