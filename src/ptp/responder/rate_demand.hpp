// What the requested rates cost a server at each service level.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "ptp/responder/rate_policy.hpp"

namespace synctree {

/// Admission keeps at least this share of a radio's base rate stamped. A survey tolerates a gap of
/// ten exchanges.
inline constexpr double kMinRadioShare = 1.0 / 8;
/// The same for radios with `SessionTlv::accepts_sparse_timestamps`. At this share, the bound of a
/// TCXO on a loaded access link exceeds 1.5 µs for about 1% of the time.
inline constexpr double kMinSparseShare = 1.0 / 24;

/// Amounts per second of the two resources of a server.
struct ResourceRates {
  double work = 0;  ///< In the units of server_load.hpp.
  double timestamps = 0;

  [[nodiscard]] bool fits_into(const ResourceRates& limit) const {
    return work <= limit.work && timestamps <= limit.timestamps;
  }
  ResourceRates& operator+=(const ResourceRates& other) { return *this = *this + other; }
  friend ResourceRates operator+(const ResourceRates& left, const ResourceRates& right) {
    return {left.work + right.work, left.timestamps + right.timestamps};
  }
};

/// The intervals that one client has requested for its valid grants.
struct RateDemand {
  RatePolicy policy;
  bool is_standby = false;
  bool is_silent = false;  ///< It keeps its reservation, but uses no capacity.
  bool uses_short_exchange = false;
  bool accepts_sparse_timestamps = false;
  std::optional<std::int8_t> request_log_interval;
  std::optional<std::int8_t> sync_log_interval;
  std::optional<std::int8_t> announce_log_interval;

  /// Counts a standby as if it were promoted to its base rate.
  [[nodiscard]] ResourceRates compute_reservation(ServiceLevel level) const;

  friend bool operator==(const RateDemand&, const RateDemand&) = default;
};

/// The sum of the demands of a server's clients, with a standby at its present rate. Its size does
/// not grow with their number.
class DemandTotals {
 public:
  enum class Stamping : std::uint8_t { kNone, kEveryMessage, kDense, kSparse };

  /// Messages that the server sends at one requested interval.
  struct Stream {
    RatePolicy policy;
    std::int8_t log_interval = 0;
    Stamping stamping = Stamping::kNone;
    std::uint8_t work = 0;  ///< Of one message.

    friend bool operator==(const Stream&, const Stream&) = default;
  };

  /// `sign` is 1 to add `demand`, and -1 to remove it.
  void add_demand(const RateDemand& demand, int sign);
  /// Up to `kBaseLevel`, a radio's replies count with their least acceptable share of timestamps.
  [[nodiscard]] ResourceRates compute_cost(ServiceLevel work_level,
                                           ServiceLevel timestamp_level) const;
  /// Changes with each `add_demand`.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  std::vector<std::pair<Stream, int>> stream_counts_;
  double fixed_work_rate_ = 0;
  std::uint64_t version_ = 0;
};

/// Returns the lower of the limits that the two resources set. A shortage of timestamps keeps a
/// radio in the short exchange at its base rate, because its replies need not all be stamped.
[[nodiscard]] RateLimit compute_joint_limit(RatePolicy policy, bool can_omit_timestamps,
                                            ServiceLevel work_level, ServiceLevel timestamp_level);

}  // namespace synctree
