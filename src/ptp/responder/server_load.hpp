// The cost model of admission, and the measured load of a server's thread.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "core/time.hpp"

namespace synctree {

/// Relative CPU costs of the socket operations, in work units. See journal/admission.md.
inline constexpr std::uint32_t kReceiveWork = 1;
inline constexpr std::uint32_t kSendWork = 6;
inline constexpr std::uint32_t kTimestampWork = 1;
inline constexpr std::uint32_t kShortExchangeWork = kReceiveWork + kSendWork + kTimestampWork;

/// A thread with a backlog drops older requests. This outlasts a scheduling delay, and the requests
/// that a full core receives in this time fit its receive buffer.
inline constexpr Duration kMaxBacklogAge = 100ms;

/// An overloaded thread keeps grants for this share of the work that it completes. The rest clears
/// its backlog; restoring all of the headroom would cancel several times as many.
inline constexpr double kKeptWorkShare = 0.9;

/// With the default values, only `max_clients` limits admission.
struct ServerLoad {
  /// Work units per second that the least rates of all clients together may require.
  std::uint64_t max_work_rate = std::numeric_limits<std::uint64_t>::max();
  /// Further capacity that may not last, so only rates that can be lowered again use it.
  double elastic_work_rate = 0;
  double cpu_share = 0;  ///< The thread's recent share of one core.
  double work_rate = 0;  ///< The work units per second that the thread has recently completed.
  bool is_overloaded = false;  ///< The thread persistently fails to serve its grants.
  bool is_congested = false;   ///< It has dropped a request, or its backlog has lasted.
  Duration interval{};         ///< Since the previous sample.
  /// The positive number of transmit timestamps per second that the NIC can give the server. Empty
  /// while no shortage is known.
  std::optional<double> max_timestamp_rate;

  [[nodiscard]] double compute_planned_timestamp_rate() const {
    constexpr double kMaxUtilization = 0.9;  // The rest keeps the NIC's queue short.
    return kMaxUtilization * max_timestamp_rate.value_or(std::numeric_limits<double>::infinity());
  }
};

}  // namespace synctree
