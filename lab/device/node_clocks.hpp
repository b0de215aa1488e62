// Every clock that the program of one node can read, as a function of true time.
#pragma once

#include <sys/timex.h>

#include <mutex>

#include "lab/shared_state/shared_state.hpp"

namespace synctree::lab {

enum class ClockKind : std::uint8_t { kHardware, kSystem, kMonotonic, kMonotonicRaw };

/// An ideal CLOCK_MONOTONIC at scenario time 0.
inline constexpr Duration kMonotonicOrigin = 1000s;

/// Thread-safe.
class NodeClocks {
 public:
  NodeClocks(const SharedState& state, NodeIndex node, OscillatorDescription description);

  [[nodiscard]] Duration read_clock(ClockKind clock, ScenarioTime time);
  /// Returns the timestamp on `clock` of a packet that crosses the port at `time`.
  [[nodiscard]] Duration stamp_packet(ClockKind clock, ScenarioTime time);
  /// Returns the true duration of a `timeout` that starts at `time`.
  [[nodiscard]] Duration to_true_duration(ScenarioTime time, Duration timeout);
  [[nodiscard]] bool has_carrier(ScenarioTime time) const;
  /// Returns the last start or end of an event of the oscillator up to `time`, or 0.
  [[nodiscard]] ScenarioTime find_last_event(ScenarioTime time) const;

  /// Emulates clock_adjtime(2), errno included. Only a steerable clock accepts changes.
  int adjust_clock(ClockKind clock, ScenarioTime time, timex& request);
  /// Emulates clock_settime(2), errno included.
  int set_clock(ClockKind clock, ScenarioTime time, Duration value);

 private:
  /// Microseconds per tick at USER_HZ = 100.
  static constexpr std::int64_t kNominalTick = 10'000;

  [[nodiscard]] Duration apply_steering(ScenarioTime time, OscillatorTime oscillator_time) const;
  [[nodiscard]] OscillatorTime read_unsteered_system_clock(ScenarioTime time);
  [[nodiscard]] const ClockSteering& get_steering(ClockKind clock) const;
  [[nodiscard]] bool is_oscillator_clock(ClockKind clock) const;
  [[nodiscard]] bool is_steerable(ClockKind clock) const;
  [[nodiscard]] double compute_tick_ppb() const;
  /// Returns -1 and sets errno if the driver refuses an adjustment to `frequency_ppb`.
  [[nodiscard]] int check_driver_request(double frequency_ppb);
  /// Steers the clock as the driver does when it is asked for `frequency_ppb`.
  void apply_adjustment(ClockKind clock, ScenarioTime time, Duration step, double frequency_ppb);

  std::mutex mutex_;
  const NicProfile& nic_;
  std::vector<TimeSpan> link_down_spans_;
  std::vector<ScenarioTime> event_times_;  ///< Ascending.
  RandomStream failure_random_;
  Oscillator oscillator_;
  SteerableClock steerable_clock_;
  ClockSteering& steering_;
  ClockSteering& system_steering_;
  bool may_steer_system_clock_;
  Duration monotonic_offset_{};
  Duration system_offset_{};
  std::int64_t tick_ = kNominalTick;
};

}  // namespace synctree::lab
