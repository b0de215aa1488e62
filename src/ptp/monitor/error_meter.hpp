// Turns one client's answers into its time error. No result reaches the node's clock or bound.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/static_vector.hpp>

#include "path/delay_limits.hpp"
#include "ptp/monitor/monitor_config.hpp"

namespace synctree {

struct ProbeExchange {
  MonotonicTime time;
  /// Receive minus transmit timestamp. Downstream is toward the client.
  PerDirection<double> delays_ns{};
  double delay_error_ns = 0;  ///< Limit on the error of each.
  double node_bound_ns = 0;

  [[nodiscard]] double get_round_trip_ns() const {
    return delays_ns[kDownstream] + delays_ns[kUpstream];
  }
};

class ErrorMeter {
 public:
  /// There is no result before this many exchanges, which the floor needs.
  static constexpr std::size_t kWarmUpCount = 64;
  static constexpr std::size_t kWindowCount = 32;
  static constexpr Duration kMaxExchangeAge = 40s;

  void add_exchange(const ProbeExchange& exchange);
  [[nodiscard]] bool is_warming_up() const { return exchange_count_ < kWarmUpCount; }
  /// Leaves the client's own statements at their defaults.
  [[nodiscard]] std::optional<ClientMeasurement> measure_error(MonotonicTime now,
                                                               const DelayLimits& limits) const;

 private:
  static constexpr std::size_t kFloorRank = 8;
  /// A longer route widens the margin for one to two of these.
  static constexpr std::size_t kFloorPeriodCount = 1024;
  using LowestValues = boost::container::static_vector<double, kFloorRank + 1>;

  [[nodiscard]] double estimate_floor_ns() const;

  std::size_t exchange_count_ = 0;
  boost::circular_buffer<ProbeExchange> exchanges_{kWindowCount};
  /// The lowest round trips in ascending order: since the previous period began, and of this one.
  std::array<LowestValues, 2> lowest_round_trips_ns_;
};

}  // namespace synctree
