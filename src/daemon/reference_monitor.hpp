// Tells a node whether its reference is healthy, and passes on the pulses of a local reference.
#pragma once

#include <sys/timex.h>

#include <optional>

#include "daemon/config/daemon_config.hpp"
#include "daemon/control/reference_client.hpp"
#include "daemon/system_timescale.hpp"
#include "daemon/utc_offset_store.hpp"
#include "linux/node_runtime.hpp"
#include "linux/realtime_converter.hpp"

namespace synctree {

/// What a healthy reference says about UTC.
struct UtcReport {
  std::optional<std::int16_t> utc_offset_s;  ///< Absent if unknown.
  int leap_s = 0;

  friend bool operator==(const UtcReport&, const UtcReport&) = default;
};

/// Interprets the result `clock_state` and the output `status` of adjtimex(2). Empty unless the
/// kernel's limit on the error of the system clock is within `max_error_ns`.
[[nodiscard]] std::optional<UtcReport> interpret_kernel_status(int clock_state, const timex& status,
                                                               double max_error_ns);

class ReferenceMonitor {
 public:
  ReferenceMonitor(EventLoop& loop, NodeRuntime& runtime, const DaemonConfig& config);

  void renew_lease(MonotonicTime expiry, const UtcReport& report);
  void revoke_lease();
  /// On a grandmaster, pulses that agree with its clock renew the lease. Throws `ControlError`.
  void add_pulse(const PulseReport& pulse);

 private:
  void poll_reference();
  void check_steered_clock(const PulseReport& pulse);
  void forward_pulse(const PulseReport& report);
  void apply_lease(MonotonicTime expiry);

  NodeRuntime& runtime_;
  ReferenceConfig config_;
  const NodeConfig& node_config_;                    ///< A reload changes it.
  std::optional<SystemTimescale> system_timescale_;  ///< Absent for a PHC, which keeps TAI.
  UtcOffsetStore utc_offset_store_;
  ReferenceLease lease_;
  RealtimeConverter converter_;
  int agreeing_pulse_count_ = 0;
  Duration previous_pulse_time_{};
  Timer poll_timer_;
};

}  // namespace synctree
