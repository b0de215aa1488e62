#include "lab/model/oscillator.hpp"

#include <algorithm>
#include <cmath>
#include <functional>

#include "lab/model/random_stream.hpp"

namespace synctree::lab {
namespace {

constexpr double kTimestampTruncationSigmas = 4;
/// White FM is drawn as an integer, in units of 1 / `kWhiteFmUnitsPerSigma` sigma.
constexpr double kWhiteFmUnitsPerSigma = 1 << 20;
/// Over one second, the polynomial of a slower sine is within 2e-10 ns for each ppb of amplitude.
constexpr double kMaxSlowRadiansPerS = 0.1;

// Added to the noise seed.
enum NoiseStream : std::uint8_t { kWalkStream, kWhiteFmStream, kTimestampStream };

RandomStream open_stream(const OscillatorParameters& parameters, NoiseStream stream,
                         std::int64_t key) {
  return RandomStream(derive_seed(parameters.noise_seed + stream, static_cast<std::uint64_t>(key)));
}

std::int64_t draw_walk_step(const OscillatorParameters& parameters, std::int64_t second) {
  return open_stream(parameters, kWalkStream, second).draw_bernoulli(0.5) ? 1 : -1;
}

std::int64_t draw_white_fm_units(const OscillatorParameters& parameters, std::int64_t second) {
  if (parameters.white_fm_ppb == 0) return 0;
  const double sigmas = open_stream(parameters, kWhiteFmStream, second).draw_gaussian();
  return std::llrint(std::clamp(sigmas, -kWhiteFmClipSigmas, kWhiteFmClipSigmas) *
                     kWhiteFmUnitsPerSigma);
}

/// Folds the unbounded walk at `position` into the whole steps that fit within the walk's limit.
std::int64_t reflect_walk(const OscillatorParameters& parameters, std::int64_t position) {
  const double limit_steps = kRandomWalkLimitPpb / parameters.random_walk_ppb + 1e-9;
  if (static_cast<double>(std::abs(position)) <= limit_steps) return position;
  const auto limit = static_cast<std::int64_t>(limit_steps);
  const std::int64_t cycle_position = std::abs(position + limit) % (4 * limit);
  return limit - std::abs(cycle_position - 2 * limit);
}

double integrate_sine_ns(const FrequencySine& sine, double time_s) {
  if (sine.amplitude_ppb == 0) return 0;
  return -sine.amplitude_ppb / sine.radians_per_s *
         std::cos(sine.radians_per_s * time_s + sine.phase_radians);
}

/// Returns the Taylor coefficients of `integrate_sine_ns` at `time_s`, from the constant upward.
template <std::size_t kCount>
std::array<double, kCount> expand_sine_integral(const FrequencySine& sine, double time_s) {
  std::array<double, kCount> coefficients{};
  if (sine.amplitude_ppb == 0) return coefficients;
  coefficients[0] = integrate_sine_ns(sine, time_s);
  coefficients[1] = sine.amplitude_ppb * std::sin(sine.radians_per_s * time_s + sine.phase_radians);
  for (std::size_t order = 2; order < kCount; ++order) {
    coefficients[order] = -coefficients[order - 2] * sine.radians_per_s * sine.radians_per_s /
                          static_cast<double>(order * (order - 1));
  }
  return coefficients;
}

double integrate_square_wave(const SquareWave& wave, double time_s) {
  if (wave.amplitude == 0) return 0;
  return wave.amplitude * std::abs(time_s - std::rint(time_s / wave.period_s) * wave.period_s);
}

double integrate_square_wave_twice(const SquareWave& wave, double time_s) {
  if (wave.amplitude == 0) return 0;
  const double nearest_start_s = std::rint(time_s / wave.period_s) * wave.period_s;
  const double remainder_s = time_s - nearest_start_s;
  return wave.amplitude *
         (nearest_start_s * wave.period_s / 4 + remainder_s * std::abs(remainder_s) / 2);
}

OscillatorTime add_phase(ScenarioTime time, double phase_ns) {
  return OscillatorTime{to_reference_time(time).time_since_epoch() + round_to_duration(phase_ns)};
}

/// Computes in picoseconds, because a quantum need not be whole nanoseconds: 6.4 ns at 10 Gb/s.
OscillatorTime round_to_quantum(OscillatorTime time, double quantum_ns) {
  using Picoseconds = std::chrono::duration<std::int64_t, std::pico>;
  if (quantum_ns <= 1) return time;
  if (const auto whole_ns = static_cast<std::int64_t>(quantum_ns);
      static_cast<double>(whole_ns) == quantum_ns && (whole_ns & (whole_ns - 1)) == 0) {
    // A power of two needs no division.
    return OscillatorTime{Duration{(time.time_since_epoch().count() + whole_ns / 2) & -whole_ns}};
  }
  const Picoseconds quantum{std::llrint(quantum_ns * 1e3)};
  // Removes whole quanta first, so that the time fits in 64 bits.
  const Duration reduced_time{time.time_since_epoch().count() % quantum.count()};
  const Picoseconds excess = (reduced_time + quantum / 2) % quantum - quantum / 2;
  return time - std::chrono::round<Duration>(excess);
}

}  // namespace

double compute_max_timestamp_error_ns(const Scenario& scenario) {
  double bias_ns = 0;
  for (const OscillatorClass& model : scenario.oscillator_classes) {
    bias_ns = std::max({bias_ns, std::abs(model.timestamp_bias.transmit_ns),
                        std::abs(model.timestamp_bias.receive_ns)});
  }
  // The timestamp and the oscillator's time are each rounded to 1 ns as well.
  return bias_ns + scenario.timestamp_quantum_ns / 2 +
         kTimestampTruncationSigmas * scenario.timestamp_noise_ns + 1;
}

Oscillator::Oscillator(OscillatorDescription description)
    : parameters_(description.parameters),
      event_terms_(std::move(description.event_terms)),
      segments_(std::move(description.segments)),
      sine_integral_at_start_ns_(integrate_sine_ns(parameters_.wobble, 0) +
                                 integrate_sine_ns(parameters_.ambient, 0)),
      has_slow_wobble_(std::abs(parameters_.wobble.radians_per_s) < kMaxSlowRadiansPerS) {
  seek_noise(0);
  if (segments_.empty()) return;
  components_ = {Oscillator({parameters_, std::move(description.thermal_terms)}),
                 Oscillator({description.reference_parameters})};
}

const OscillatorSegment& Oscillator::find_segment(ScenarioTime time) const {
  return std::upper_bound(segments_.begin() + 1, segments_.end(), time,
                          [](ScenarioTime value, const OscillatorSegment& segment) {
                            return value < segment.start;
                          })[-1];
}

void Oscillator::seek_noise(std::int64_t second) {
  while (noise_.second != second) {
    const std::int64_t direction = second > noise_.second ? 1 : -1;
    const std::int64_t crossed_second = std::min(noise_.second, noise_.second + direction);
    const std::int64_t previous_level = reflect_walk(parameters_, noise_.walk_position);
    noise_.walk_position += direction * draw_walk_step(parameters_, crossed_second);
    noise_.walk_sum +=
        direction * (previous_level + reflect_walk(parameters_, noise_.walk_position));
    noise_.white_sum += direction * draw_white_fm_units(parameters_, crossed_second);
    noise_.second += direction;
  }
  const auto to_walk_ppb = [this](std::int64_t steps) {
    return static_cast<double>(steps) * parameters_.random_walk_ppb;
  };
  const auto to_white_fm_ppb = [this](std::int64_t units) {
    return static_cast<double>(units) * parameters_.white_fm_ppb / kWhiteFmUnitsPerSigma;
  };
  const std::int64_t level = reflect_walk(parameters_, noise_.walk_position);
  const std::int64_t next_level =
      reflect_walk(parameters_, noise_.walk_position + draw_walk_step(parameters_, second));
  noise_.phase_ns = to_walk_ppb(noise_.walk_sum) / 2 + to_white_fm_ppb(noise_.white_sum);
  noise_.frequency_ppb =
      to_walk_ppb(level) + to_white_fm_ppb(draw_white_fm_units(parameters_, second));
  noise_.drift_ppb_per_s = to_walk_ppb(next_level - level);
  noise_.sines_ns =
      expand_sine_integral<kSineTermCount>(parameters_.ambient, static_cast<double>(second));
  if (!has_slow_wobble_) return;
  std::ranges::transform(
      noise_.sines_ns,
      expand_sine_integral<kSineTermCount>(parameters_.wobble, static_cast<double>(second)),
      noise_.sines_ns.begin(), std::plus{});
}

double Oscillator::compute_fault_free_phase_ns(ScenarioTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  if (second.count() != noise_.second) seek_noise(second.count());
  const double fraction_s = to_seconds(time - second);
  const double noise_ns = noise_.phase_ns + fraction_s * (noise_.frequency_ppb +
                                                          fraction_s * noise_.drift_ppb_per_s / 2);
  const double time_s = to_seconds(time);
  double sines_ns = 0;
  for (std::size_t order = kSineTermCount; order-- > 0;) {
    sines_ns = sines_ns * fraction_s + noise_.sines_ns[order];
  }
  if (!has_slow_wobble_) sines_ns += integrate_sine_ns(parameters_.wobble, time_s);
  return time_s * (parameters_.offset_ppb + time_s * parameters_.ageing_ppb_per_s / 2) + noise_ns +
         (sines_ns - sine_integral_at_start_ns_) +
         integrate_square_wave_twice(parameters_.drift_ppb_per_s, time_s) +
         integrate_square_wave(parameters_.wander_ppb, time_s);
}

double Oscillator::compute_event_phase_ns(ScenarioTime time) const {
  double phase_ns = parameters_.initial_phase_ns;
  for (const PhaseTerm& term : event_terms_) {
    if (!term.span.contains(time)) continue;
    const double elapsed_s = to_seconds(time - term.span.start);
    phase_ns +=
        term.phase_ns + elapsed_s * (term.frequency_ppb + elapsed_s * term.drift_ppb_per_s / 2);
  }
  return phase_ns;
}

double Oscillator::compute_phase_ns(ScenarioTime time) {
  if (segments_.empty()) return compute_fault_free_phase_ns(time) + compute_event_phase_ns(time);
  const OscillatorSegment& segment = find_segment(time);
  Oscillator& component = components_[segment.follows_reference ? 1 : 0];
  return component.compute_fault_free_phase_ns(time) + component.compute_event_phase_ns(time) +
         segment.compute_phase_ns(time) + compute_event_phase_ns(time);
}

double Oscillator::compute_frequency_ppb(ScenarioTime time) {
  if (segments_.empty())
    return compute_fault_free_frequency_ppb(time) + compute_event_frequency_ppb(time);
  const OscillatorSegment& segment = find_segment(time);
  Oscillator& component = components_[segment.follows_reference ? 1 : 0];
  return component.compute_fault_free_frequency_ppb(time) +
         component.compute_event_frequency_ppb(time) + segment.compute_frequency_ppb(time) +
         compute_event_frequency_ppb(time);
}

double Oscillator::compute_fault_free_frequency_ppb(ScenarioTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  if (second.count() != noise_.second) seek_noise(second.count());
  const double fraction_s = to_seconds(time - second);
  const double time_s = to_seconds(time);
  double frequency_ppb = 0;
  for (std::size_t order = kSineTermCount - 1; order > 0; --order) {
    frequency_ppb = frequency_ppb * fraction_s + order * noise_.sines_ns[order];
  }
  frequency_ppb += parameters_.offset_ppb + time_s * parameters_.ageing_ppb_per_s +
                   noise_.frequency_ppb + fraction_s * noise_.drift_ppb_per_s +
                   integrate_square_wave(parameters_.drift_ppb_per_s, time_s);
  if (const FrequencySine& wobble = parameters_.wobble;
      !has_slow_wobble_ && wobble.amplitude_ppb != 0) {
    frequency_ppb +=
        wobble.amplitude_ppb * std::sin(wobble.radians_per_s * time_s + wobble.phase_radians);
  }
  if (const SquareWave& wander = parameters_.wander_ppb; wander.amplitude != 0) {
    frequency_ppb +=
        std::remainder(time_s, wander.period_s) < 0 ? -wander.amplitude : wander.amplitude;
  }
  return frequency_ppb;
}

double Oscillator::compute_event_frequency_ppb(ScenarioTime time) const {
  double frequency_ppb = 0;
  for (const PhaseTerm& term : event_terms_) {
    if (!term.span.contains(time)) continue;
    frequency_ppb += term.frequency_ppb + to_seconds(time - term.span.start) * term.drift_ppb_per_s;
  }
  return frequency_ppb;
}

OscillatorTime Oscillator::read_time(ScenarioTime time) {
  return add_phase(time, compute_phase_ns(time));
}

Instant Oscillator::read_clocks(ScenarioTime time) {
  return {read_time(time), read_monotonic_time(time)};
}

MonotonicTime Oscillator::read_monotonic_time(ScenarioTime time) const {
  const double time_s = to_seconds(time);
  const double monotonic_phase_ns =
      parameters_.monotonic_skew_ppb * time_s +
      integrate_square_wave_twice(parameters_.monotonic_drift_ppb_per_s, time_s) +
      integrate_square_wave(parameters_.monotonic_wander_ppb, time_s);
  return MonotonicTime{time + round_to_duration(parameters_.monotonic_offset_ns) +
                       round_to_duration(monotonic_phase_ns)};
}

OscillatorTime Oscillator::stamp_packet(ScenarioTime time, TimestampKind kind) {
  RandomStream random = open_stream(parameters_, kTimestampStream, time.count());
  double sigmas = random.draw_gaussian();
  while (std::abs(sigmas) > kTimestampTruncationSigmas) sigmas = random.draw_gaussian();
  const TimestampBias& bias = parameters_.timestamp_bias;
  const double bias_ns = kind == TimestampKind::kTransmit ? bias.transmit_ns : bias.receive_ns;
  const OscillatorTime noisy_time =
      add_phase(time, compute_phase_ns(time) + bias_ns + sigmas * parameters_.timestamp_noise_ns);
  return round_to_quantum(noisy_time, parameters_.timestamp_quantum_ns);
}

Duration Oscillator::to_true_duration(ScenarioTime time, Duration monotonic_duration) const {
  // Covers the rounding of both readings and of the result.
  constexpr Duration kRoundingMargin = 2ns;
  // Twice the duration exceeds the true duration for every permitted frequency offset.
  const double longest_s = to_seconds(2 * monotonic_duration);
  const SquareWave& drift = parameters_.monotonic_drift_ppb_per_s;
  const double lowest_ppb = parameters_.monotonic_skew_ppb +
                            integrate_square_wave(drift, to_seconds(time)) -
                            std::abs(drift.amplitude) * std::min(longest_s, drift.period_s) -
                            std::abs(parameters_.monotonic_wander_ppb.amplitude);
  return round_to_duration(to_nanoseconds(monotonic_duration) / (1 + lowest_ppb * 1e-9)) +
         kRoundingMargin;
}

}  // namespace synctree::lab
