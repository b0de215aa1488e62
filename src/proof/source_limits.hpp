// The declarations that one source's set rests on, and what a change of them revokes.
#pragma once

#include <cmath>

#include "core/limits.hpp"
#include "core/time.hpp"

namespace synctree {

/// What is declared about the driver of a steered PHC.
struct DriverLimits {
  double resolution_ppb = 0;
  bool keeps_adjustment = false;

  friend bool operator==(const DriverLimits&, const DriverLimits&) = default;
};

struct SourceLimits {
  OscillatorLimits oscillator;
  double max_timestamp_error_ns = 0;
  PathLimits path;
  double delay_asymmetry_ns = 0;
  // Of a reference, or of a third-party parent.
  double max_error_ns = 0;
  double max_steering_ppb = 0;
  bool allows_holdover = false;
  std::optional<std::int16_t> tai_offset_s;  ///< A `Timescale`.
  // Of a third-party parent.
  OscillatorLimits remote_clock;
  /// Also empty in a record that stored only `allows_holdover`.
  std::optional<double> holdover_budget_ns;
  bool no_synctree_ancestor = false;
  /// Empty unless the node steers its PHC, and in a record that did not store it.
  std::optional<DriverLimits> driver;

  /// Returns how wrong a false limit of the path can make a set that rests on the round trip
  /// `floor_ns`.
  [[nodiscard]] double compute_max_path_error_ns(double floor_ns) const {
    return floor_ns + std::abs(delay_asymmetry_ns);
  }

  friend bool operator==(const SourceLimits&, const SourceLimits&) = default;
};

/// States that earlier sets do not follow from the present limits. Their rates count as unknown.
struct Revocation {
  double error_ns = 0;  ///< How far true time may have been outside them, apart from `shift_ns`.
  double shift_ns = 0;  ///< How far a corrected offset moves the source's time.
  bool is_presumed = false;          ///< No change is known, so calibrations stay.
  double max_offset_ppb = HUGE_VAL;  ///< The node's earlier limit, if it was raised.
};

/// Empty if `declared` implies `earlier`. `floor_ns` is the round trip that the sets rested on.
/// For `holdover_duration`, only the frequency limits of `earlier` have bounded the time.
[[nodiscard]] std::optional<Revocation> find_revocation(const SourceLimits& declared,
                                                        const SourceLimits& earlier,
                                                        double floor_ns,
                                                        Duration holdover_duration = {});

}  // namespace synctree
