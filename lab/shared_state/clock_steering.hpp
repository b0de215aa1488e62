// The adjustments that a node program has made to its simulated clock.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

/// How the frequency that a driver applies differs from the one that it reports.
struct DriverEffects {
  double truncated_ppb = 0;    ///< The part that is below the driver's resolution.
  Duration lifetime = kNever;  ///< After this, the clock runs at the oscillator's rate.
};

/// Lives in shared memory, where zero bytes mean no adjustment. One thread at a time may write.
/// Readers never block, and a writer may be stopped or killed at any instruction.
class ClockSteering {
 public:
  /// From `time` on, the clock is `step` later and runs `frequency_ppb` faster than the oscillator.
  void adjust_clock(ScenarioTime time, OscillatorTime oscillator_time, Duration step,
                    double frequency_ppb, DriverEffects effects = {});
  /// Removes all adjustments from `time` on, as a power cycle does.
  void reset_clock(ScenarioTime time);

  /// Returns the clock's value at `time`, when the oscillator read `oscillator_time`. A `time`
  /// before the last `kHistorySize` adjustments is extrapolated from the oldest of them.
  [[nodiscard]] Duration compute_clock_value(ScenarioTime time,
                                             OscillatorTime oscillator_time) const;
  [[nodiscard]] double get_frequency_ppb() const { return find_segment(kNever).frequency_ppb; }

  /// Returns the adjustment in effect at `time`, after the driver's effects.
  [[nodiscard]] double compute_applied_frequency_ppb(ScenarioTime time) const;

 private:
  struct Segment {
    ScenarioTime start{};
    OscillatorTime anchor;
    Duration offset{};       ///< Clock minus oscillator at `anchor`.
    double fraction_ns = 0;  ///< Adds to `offset`, so that rounding does not accumulate.
    double frequency_ppb = 0;
    DriverEffects effects;

    [[nodiscard]] double compute_gain_ns(OscillatorTime oscillator_time) const {
      return fraction_ns + (frequency_ppb - effects.truncated_ppb) *
                               to_seconds(std::min(oscillator_time - anchor, effects.lifetime));
    }
  };

  static constexpr std::uint64_t kHistorySize = 16;

  [[nodiscard]] Segment find_segment(ScenarioTime time) const;
  void append_segment(const Segment& segment);

  std::atomic<std::uint64_t> segment_count_{0};
  std::array<Segment, kHistorySize + 1> segments_{};  ///< The extra element is being written.
};

}  // namespace synctree::lab
