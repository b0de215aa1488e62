// Tells a node whether its reference is healthy, and passes on the pulses of a local reference.
#pragma once

#include <sys/timex.h>

#include <optional>

#include "daemon/alarm_set.hpp"
#include "daemon/config/daemon_config.hpp"
#include "daemon/control/missed_pulses.hpp"
#include "daemon/control/reference_client.hpp"
#include "daemon/reference/second_verdict_file.hpp"
#include "daemon/reference/utc_offset_tracker.hpp"
#include "linux/node_runtime.hpp"
#include "linux/phc/realtime_converter.hpp"

namespace synctree {

/// Interprets the result `clock_state` and the output `status` of adjtimex(2). Empty unless the
/// kernel's limit on the error of the system clock is within `max_error_ns`.
[[nodiscard]] std::optional<UtcReport> interpret_kernel_status(int clock_state, const timex& status,
                                                               double max_error_ns);

/// The times of a `LeaseRequest`, on the daemon's clock.
struct LeaseTimes {
  MonotonicTime issue_time;
  MonotonicTime confirmed_expiry;
  MonotonicTime expiry;
  MonotonicTime measurement_time = issue_time;  ///< As in `ReferenceLease`.
};

class ReferenceMonitor {
 public:
  ReferenceMonitor(EventLoop& loop, NodeRuntime& runtime, const DaemonConfig& config,
                   AlarmSet& alarms);

  /// Throws `ControlError`, and revokes the lease, if TAI is unknown.
  void renew_lease(const LeaseTimes& times, const UtcReport& report);
  /// Revokes the lease. A pulse that was stamped at `clock_time` may have steered by `offset`.
  void refuse_pulse(std::optional<Duration> offset, std::optional<Duration> clock_time);
  /// On a grandmaster, pulses that agree with its clock renew the lease. Throws `ControlError`.
  void add_pulse(const PulseReport& pulse);

 private:
  void poll_reference();
  /// Revokes the lease if a pulse that the feeder could not deliver had an excessive offset.
  void check_missed_pulses();
  [[nodiscard]] bool is_excessive_offset(Duration offset) const;
  void check_steered_clock(const PulseReport& pulse);
  /// Throws `ControlError`, and revokes the lease, if the system clock refutes the second of the
  /// present `tai_time`, or if that `is_doubtful` and unconfirmed.
  void check_second(Duration tai_time, const TimeProperties& properties, bool is_doubtful,
                    bool has_system_clock_moved);
  /// Revokes the node's time if it is whole seconds from the system clock. `pulse_offset` is the
  /// last pulse minus that clock.
  void check_node_second(Duration pulse_offset);
  /// The same for a holdover on unconfirmed pulses, while no pulse reaches `check_second`.
  void check_holdover_second();
  /// Sets `node_offset_`, and revokes the node's time if `offset` is new and not zero.
  void update_node_offset(std::chrono::seconds offset);
  void update_system_offset(Duration tai_time, const TimeProperties& properties);
  /// Whether the node serves no time, and a synchronized system clock confirms `pulse`.
  [[nodiscard]] bool can_step_clock(const PulseReport& pulse, Duration age) const;
  void revoke_lease(const ReferenceLease& loss = {});
  [[nodiscard]] Duration measure_age(Duration clock_time) const;
  void forward_pulse(const PulseReport& report);
  /// Returns the UTC fields at `time`, which is UTC if it has a `realtime_offset`, and else TAI.
  /// Throws like `renew_lease`.
  [[nodiscard]] TimeProperties resolve_utc(Duration time, std::optional<Duration> realtime_offset,
                                           const UtcReport& report, MonotonicTime expiry);

  NodeRuntime& runtime_;
  AlarmSet& alarms_;
  ReferenceConfig config_;
  const NodeConfig& node_config_;  ///< A reload changes it.
  bool has_phc_;                   ///< A PHC keeps TAI, and the system clock UTC.
  bool steers_system_clock_;
  Duration raw_tai_offset_{};  ///< TAI minus CLOCK_MONOTONIC_RAW, by the last pulse.
  /// The pulses' UTC minus a synchronized system clock. Zero lasts until `raw_tai_offset_`
  /// steps, so that one wrong NTP server cannot end the lock of every grandmaster.
  std::optional<std::chrono::seconds> system_offset_;
  /// The node's UTC minus a synchronized system clock, since the last accepted pulse.
  std::optional<std::chrono::seconds> node_offset_;
  MonotonicTime second_check_time_ = MonotonicTime::min();  ///< Of the last `check_second`.
  UtcOffsetStore utc_offset_store_;
  UtcOffsetTracker utc_offset_tracker_;
  MonotonicTime report_expiry_ = MonotonicTime::min();  ///< The reference was healthy until then.
  RealtimeConverter converter_;
  SecondVerdictFile second_verdict_file_;
  MissedPulseFile missed_pulse_file_;
  std::optional<MissedPulses> missed_pulses_;  ///< As last read.
  int agreeing_pulse_count_ = 0;
  MonotonicTime previous_pulse_time_ = MonotonicTime::min();
  Timer poll_timer_;
};

}  // namespace synctree
