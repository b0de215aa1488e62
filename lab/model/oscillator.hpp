// A node's clocks as deterministic functions of true time.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// The random walk turns back at this distance from its start.
inline constexpr double kRandomWalkLimitPpb = 10;
inline constexpr double kAmbientPeriodS = 600;
inline constexpr double kWhiteFmClipSigmas = 3;

/// A frequency term: `amplitude_ppb` * sin(`radians_per_s` * t + `phase_radians`).
struct FrequencySine {
  double amplitude_ppb = 0;
  double radians_per_s = 1;
  double phase_radians = 0;
};

/// `amplitude` for the first half of each period from time 0, and minus that for the second.
struct SquareWave {
  double amplitude = 0;
  double period_s = 1;
};

/// One node's draws. Trivially copyable.
struct OscillatorParameters {
  std::uint64_t noise_seed = 0;
  double offset_ppb = 0;
  double ageing_ppb_per_s = 0;
  double white_fm_ppb = 0;
  double random_walk_ppb = 0;
  FrequencySine wobble;
  FrequencySine ambient;
  SquareWave drift_ppb_per_s;
  SquareWave wander_ppb;
  double temperature_ppb_per_c = 0;
  double initial_phase_ns = 0;
  double monotonic_offset_ns = 0;
  double monotonic_skew_ppb = 0;
  SquareWave monotonic_drift_ppb_per_s;
  SquareWave monotonic_wander_ppb;
  double timestamp_quantum_ns = 0;
  double timestamp_noise_ns = 0;
  TimestampBias timestamp_bias;
};

enum class TimestampKind : std::uint8_t { kReceive, kTransmit };

/// The phase that an event adds during `span`: a polynomial in the time since `span.start`.
struct PhaseTerm {
  TimeSpan span;
  double phase_ns = 0;
  double frequency_ppb = 0;
  double drift_ppb_per_s = 0;
  bool is_power_on = false;   ///< The new phase after a power cycle.
  bool is_link_down = false;  ///< Adds no phase. The NIC has no carrier during `span`.
};

/// From `start` on, the phase is that of the frequency reference or of the node's own oscillator,
/// plus a polynomial.
struct OscillatorSegment {
  ScenarioTime start{};
  double phase_ns = 0;
  double frequency_ppb = 0;
  double drift_ppb_per_s = 0;
  bool follows_reference = false;

  [[nodiscard]] double compute_phase_ns(ScenarioTime time) const {
    const double elapsed_s = to_seconds(time - start);
    return phase_ns + elapsed_s * (frequency_ppb + elapsed_s * drift_ppb_per_s / 2);
  }
  [[nodiscard]] double compute_frequency_ppb(ScenarioTime time) const {
    return frequency_ppb + to_seconds(time - start) * drift_ppb_per_s;
  }
};

struct OscillatorDescription {
  OscillatorParameters parameters;
  std::vector<PhaseTerm> event_terms;
  // Only with a frequency reference.
  std::vector<OscillatorSegment> segments;
  OscillatorParameters reference_parameters;
  std::vector<PhaseTerm> thermal_terms;  ///< They apply to the node's own oscillator.
  std::vector<TimeSpan> reported_spans;  ///< In which the feeder sees the reference.
};

[[nodiscard]] OscillatorDescription describe_oscillator(const Scenario& scenario, NodeIndex node);

/// Returns the limit on the difference between a packet timestamp and the oscillator's time.
[[nodiscard]] double compute_max_timestamp_error_ns(const Scenario& scenario);

/// Results do not depend on the order of the calls. The object caches one second of noise, so each
/// thread needs its own copy, and a call costs about 20 ns more for each second between its `time`
/// and that of the previous call, forward or backward. No call allocates.
class Oscillator {
 public:
  explicit Oscillator(OscillatorDescription description);

  /// Returns oscillator time minus true time.
  [[nodiscard]] double compute_phase_ns(ScenarioTime time);
  /// Returns the derivative of that phase, apart from its steps.
  [[nodiscard]] double compute_frequency_ppb(ScenarioTime time);
  [[nodiscard]] OscillatorTime read_time(ScenarioTime time);
  /// The monotonic clock is a second crystal, with its own offset, skew and noise. Events do not
  /// affect it, so it never steps.
  [[nodiscard]] MonotonicTime read_monotonic_time(ScenarioTime time) const;
  [[nodiscard]] Instant read_clocks(ScenarioTime time);
  /// Returns `read_time(time)` with timestamp bias and noise, rounded to the timestamp quantum.
  [[nodiscard]] OscillatorTime stamp_packet(ScenarioTime time,
                                            TimestampKind kind = TimestampKind::kReceive);
  /// Returns a true duration in which the monotonic clock advances by at least `monotonic_duration`
  /// from `time` on. The excess is a few ns plus the share that that clock's noise can take.
  [[nodiscard]] Duration to_true_duration(ScenarioTime time, Duration monotonic_duration) const;

 private:
  static constexpr std::size_t kSineTermCount = 7;

  /// The noise during one second. The sums are integers, so that seeking backward is exact.
  struct NoiseCursor {
    std::int64_t second = 0;
    std::int64_t walk_position = 0;  ///< Steps from the start, before reflection.
    std::int64_t walk_sum = 0;       ///< Twice the integral of the reflected position.
    std::int64_t white_sum = 0;
    double phase_ns = 0;
    double frequency_ppb = 0;
    double drift_ppb_per_s = 0;
    /// The phase from the slow sines, as a polynomial in the fraction of the second.
    std::array<double, kSineTermCount> sines_ns{};
  };

  [[nodiscard]] const OscillatorSegment& find_segment(ScenarioTime time) const;
  void seek_noise(std::int64_t second);
  [[nodiscard]] double compute_fault_free_phase_ns(ScenarioTime time);
  [[nodiscard]] double compute_event_phase_ns(ScenarioTime time) const;
  [[nodiscard]] double compute_fault_free_frequency_ppb(ScenarioTime time);
  [[nodiscard]] double compute_event_frequency_ppb(ScenarioTime time) const;

  OscillatorParameters parameters_;
  std::vector<PhaseTerm> event_terms_;
  std::vector<OscillatorSegment> segments_;
  /// With `segments_`: the own oscillator, and the reference.
  std::vector<Oscillator> components_;
  double sine_integral_at_start_ns_;
  bool has_slow_wobble_;
  NoiseCursor noise_;
};

}  // namespace synctree::lab
