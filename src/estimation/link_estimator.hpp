// Estimates a parent's timestamps as a function of the local oscillator.
#pragma once

#include <cstdint>
#include <optional>

#include "core/clock_map.hpp"

namespace synctree {

/// What the operator declares about the path to one parent.
struct PathLimits {
  std::optional<double> max_asymmetry_ns;  ///< Limit on half the difference of the delay floors.
  std::optional<double> min_round_trip_ns;

  friend bool operator==(const PathLimits&, const PathLimits&) = default;
};

struct LinkLimits {
  PathLimits path;
  OscillatorLimits local_oscillator;
  OscillatorLimits remote_oscillator;
  double max_sample_error_ns = 0;  ///< Sum of both ends' limits on the error of one timestamp.

  friend bool operator==(const LinkLimits&, const LinkLimits&) = default;
};

/// Samples may arrive at any rate, and up to about 2 s out of order. None is passed twice.
class LinkEstimator {
 public:
  explicit LinkEstimator(const LinkLimits& limits);

  /// Adds a packet from the parent.
  void add_downstream_sample(RemoteTime transmit_time, OscillatorTime receive_time);
  /// Adds a packet to the parent.
  void add_upstream_sample(OscillatorTime transmit_time, RemoteTime receive_time);

  /// Returns the map anchored at `time`, with its estimates inside its intervals. Empty until
  /// each direction has a sample. The interval is half the round trip until a floor is learned.
  [[nodiscard]] std::optional<LinkMap> compute_map(OscillatorTime time) const;

  /// Counts the times that samples contradicted the oscillator limits: a phase step, frequency
  /// step or ramp at either end. Recent maps may then have been wrong, and the estimator
  /// reacquires from later samples alone. A route change is not counted here.
  [[nodiscard]] std::uint32_t get_oscillator_fault_count() const;
  /// Counts moves of the delay floor. The map stays continuous and correct across them.
  [[nodiscard]] std::uint32_t get_route_change_count() const;

  /// Discards phase and frequency, because an oscillator may have jumped. Keeps the path's floor.
  void reset_phase();

  /// Returns the learned round-trip floor.
  [[nodiscard]] std::optional<double> get_round_trip_floor_ns() const;
};

}  // namespace synctree
