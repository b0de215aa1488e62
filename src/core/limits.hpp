// The declared limits on which the error bound rests.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>

namespace synctree {

/// Data-sheet limits. Frequency error is a slow part, within `max_offset_ppb` and changing by at
/// most `max_drift_ppb_per_s`, plus a fast part within `max_wander_ppb`.
/// The defaults cover an uncompensated crystal.
struct OscillatorLimits {
  double max_offset_ppb = 100'000;
  double max_drift_ppb_per_s = 20;
  double max_wander_ppb = 100;

  friend bool operator==(const OscillatorLimits&, const OscillatorLimits&) = default;
};

/// What the operator declares about a frequency reference, such as SyncE.
struct FrequencyReferenceLimits {
  OscillatorLimits frequency;  ///< Those of the oscillator while it follows the reference.
  double max_detection_s = 0;  ///< The feeder sees every loss within this time.

  friend bool operator==(const FrequencyReferenceLimits&,
                         const FrequencyReferenceLimits&) = default;
};

/// What the operator declares about the path to one parent.
struct PathLimits {
  std::optional<double> max_asymmetry_ns;  ///< Limit on half the difference of the delay floors.
  std::optional<double> min_round_trip_ns;
  /// Each window of this length has time without a standing queue in either direction.
  std::optional<double> floor_window_s;
  /// Limit on the frequency error of a transparent clock, which scales its correctionField.
  double max_correction_error_ppm = 200;
  /// Limit on the change of the asymmetry on one route. It enables calibration.
  std::optional<double> max_asymmetry_change_ns;
  /// Declares that the link keeps its route, and that the round trip of its floors differs by at
  /// most this between any two times. A calibration then always applies.
  std::optional<double> max_round_trip_change_ns;
  /// The survey may raise the floor above `min_round_trip_ns` by at most this. It only restricts
  /// the survey, so no result rests on it.
  std::optional<double> cooling_allowance_ns;

  /// Returns the highest floor that a survey may give; infinite without `cooling_allowance_ns`.
  [[nodiscard]] double get_survey_cap_ns() const {
    return min_round_trip_ns.value_or(0) +
           cooling_allowance_ns.value_or(std::numeric_limits<double>::infinity());
  }

  friend bool operator==(const PathLimits&, const PathLimits&) = default;
};

struct LinkLimits {
  PathLimits path;
  OscillatorLimits local_oscillator;
  OscillatorLimits remote_oscillator;
  double max_sample_error_ns = 0;  ///< Sum of both ends' limits on the error of one timestamp.
  /// Has been subtracted from each downstream delay, and added to each upstream one.
  double delay_asymmetry_ns = 0;

  friend bool operator==(const LinkLimits&, const LinkLimits&) = default;
};

/// What a bound rests on, from the weakest to the strongest.
enum class Assurance : std::uint8_t {
  kUnknown,   ///< A parent in the chain does not state its assurance.
  kSurveyed,  ///< The declared limits, and the statistics of a floor survey.
  kProven,    ///< The declared limits alone.
};

[[nodiscard]] constexpr const char* to_string(Assurance assurance) {
  constexpr std::array kNames{"unknown", "surveyed", "proven"};
  return kNames[static_cast<std::size_t>(assurance)];
}

}  // namespace synctree
