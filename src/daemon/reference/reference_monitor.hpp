// Tells a node whether its reference is healthy, and passes on the pulses of a local reference.
#pragma once

#include <optional>

#include "daemon/control/missed_pulses.hpp"
#include "daemon/reference/second_checker.hpp"
#include "feeder/second_counter.hpp"
#include "linux/phc/realtime_converter.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {

class ReferenceMonitor {
 public:
  ReferenceMonitor(EventLoop& loop, NodeRuntime& runtime, const DaemonConfig& config,
                   AlarmSet& alarms, LeapTableMonitor& leap_table_monitor);

  /// Throws `ControlError`, and revokes the lease, if TAI is unknown.
  void renew_lease(const LeaseTimes& times, const UtcReport& report);
  /// Revokes the lease. A pulse that was stamped at `clock_time` may have steered by `offset`.
  void refuse_pulse(std::optional<Duration> offset, std::optional<Duration> clock_time);
  /// On a grandmaster, pulses that agree with its clock renew the lease. Throws `ControlError`.
  void add_pulse(const PulseReport& pulse);
  /// The next pulse may have any second.
  void reset_second_count() { second_counter_.reset(); }
  /// As `read_clock_offset`.
  [[nodiscard]] Duration measure_clock_offset() const {
    return measure_age(read_clock(CLOCK_REALTIME));
  }

 private:
  void poll_reference();
  /// Revokes the lease if a pulse that the feeder could not deliver had an excessive offset.
  void check_missed_pulses();
  [[nodiscard]] bool is_excessive_offset(Duration offset) const;
  /// Marks a `pulse` that is whole seconds from the count, which a restarted feeder has lost.
  void count_second(PulseReport& pulse);
  void check_steered_clock(PulseReport pulse);
  [[nodiscard]] Duration measure_age(Duration clock_time) const;
  void forward_pulse(const PulseReport& report);

  NodeRuntime& runtime_;
  ReferenceConfig config_;
  const NodeConfig& node_config_;  ///< A reload changes it.
  bool has_phc_;
  LeaseKeeper lease_keeper_;
  SecondChecker second_checker_;
  std::optional<SecondCounter> second_counter_;  ///< Since the first pulse that gave a lease.
  RealtimeConverter converter_;
  MissedPulseFile missed_pulse_file_;
  std::optional<MissedPulses> missed_pulses_;  ///< As last read.
  int agreeing_pulse_count_ = 0;
  MonotonicTime previous_pulse_time_ = MonotonicTime::min();
  Timer poll_timer_;
};

}  // namespace synctree
