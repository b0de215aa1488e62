// Divides a NIC's transmit timestamps among the clients. See journal/transmit-timestamps.md.
#pragma once

#include <cstdint>

#include "core/rate_limiter.hpp"
#include "ptp/server/grantee.hpp"
#include "ptp/server/server_load.hpp"

namespace synctree {

/// Relays and standard clients get a timestamp for every Sync. Radios in the short exchange divide
/// the rest in proportion to their rates. A reply without a timestamp still renews the lease and
/// completes the upstream sample.
class TimestampBudget {
 public:
  /// Admission keeps at least this share of the replies to radios stamped. A survey tolerates a
  /// gap of ten exchanges.
  static constexpr double kMinRadioShare = 1.0 / 8;
  /// The planned share of `ServerLoad::max_timestamp_rate`. The rest keeps the NIC's queue short.
  static constexpr double kMaxUtilization = 0.9;

  /// Call for each Sync of the standard exchange.
  void record_required_timestamp() { ++required_count_; }
  /// Returns whether the short-exchange reply with `sequence_id` gets a timestamp.
  [[nodiscard]] bool try_acquire(MonotonicTime now, Grantee& grantee, std::uint16_t sequence_id);
  /// Adapts the radios' share to the demand since the last call, and lowers `load` to the work for
  /// which there are enough timestamps.
  void limit_load(ServerLoad& load);

  [[nodiscard]] double get_radio_share() const { return radio_share_; }

 private:
  void apply_nic_limit(ServerLoad& load);

  double radio_share_ = 1;
  /// Limits a rise of the radios' demand until the next `limit_load`. Zero is no limit.
  Duration min_radio_interval_{};
  RateLimiter radio_limiter_;
  int overload_sample_count_ = 0;

  // Since the last `limit_load`.
  std::uint64_t required_count_ = 0;
  std::uint64_t radio_reply_count_ = 0;
};

}  // namespace synctree
