// Estimates a parent's timestamps as a function of the local oscillator.
#pragma once

#include <cstdint>
#include <optional>

#include "estimation/clock_map.hpp"
#include "estimation/link_limits.hpp"
#include "estimation/phase_tracker.hpp"

namespace synctree {

/// Samples may arrive at any rate, and up to about 2 s out of order. None is passed twice.
class LinkEstimator {
 public:
  explicit LinkEstimator(const LinkLimits& limits) : tracker_(limits) {}

  /// Adds a packet from the parent.
  void add_downstream_sample(RemoteTime transmit_time, OscillatorTime receive_time);
  /// Adds a packet to the parent.
  void add_upstream_sample(OscillatorTime transmit_time, RemoteTime receive_time);

  /// Returns the map anchored at `time`, with its estimates inside its intervals. Empty until
  /// each direction has a sample. The interval is half the round trip until a floor is learned.
  [[nodiscard]] std::optional<LinkMap> compute_map(OscillatorTime time) const;

  /// Returns the variance of the estimated rate, in ppb squared. One uncongested direction makes
  /// it small, whereas the rate's interval needs both. Empty while there is no such estimate.
  [[nodiscard]] std::optional<double> get_rate_variance() const {
    return tracker_.get_rate_variance();
  }
  /// Returns a likely limit on the error of `rate_ppb` as the link's rate, from recent samples.
  [[nodiscard]] double compute_rate_error_ppb(double rate_ppb) const {
    return tracker_.compute_rate_error_ppb(rate_ppb);
  }

  /// Returns true while the map's interval is widened to cover an oscillator fault that the
  /// samples suggest but cannot confirm yet. Do not narrow it with earlier maps then.
  [[nodiscard]] bool is_fault_suspected() const { return tracker_.is_fault_suspected(); }

  /// Counts the times that samples contradicted the oscillator limits: a phase step, frequency
  /// step or ramp at either end. Recent maps may then have been wrong, and the estimator
  /// reacquires from later samples alone. A route change is not counted here.
  [[nodiscard]] std::uint32_t get_oscillator_fault_count() const {
    return tracker_.get_oscillator_fault_count();
  }
  /// Returns what the map adds to the declared drift to cover a measured frequency ramp.
  [[nodiscard]] double get_excess_drift_ppb_per_s() const {
    return tracker_.get_excess_drift_ppb_per_s();
  }
  /// Counts moves of the delay floor. The map stays continuous and correct across them.
  [[nodiscard]] std::uint32_t get_route_change_count() const {
    return tracker_.get_route_change_count();
  }

  /// Takes the drift limits of `limits`, and keeps all that the link has measured.
  void set_drift_limits(const LinkLimits& limits) {
    tracker_.set_declared_drift(compute_relative_limits(limits).max_drift_ppb_per_s);
  }
  /// Discards phase and frequency, because an oscillator may have jumped. Keeps an asymmetry.
  void reset_phase();
  /// Reports that an independent clock limits the estimate's error to `max_error_ns`. If a standing
  /// queue would cause more, a round trip above `min_round_trip_ns` is a longer route, and the
  /// interval narrows.
  void verify_floor(double max_error_ns) { tracker_.verify_floor(max_error_ns); }

  /// Sets the floor that is reported until one is learned. No map depends on it.
  void restore_floor(const SavedFloor& floor) { tracker_.restore_floor(floor); }
  /// Empty until a complete window has been measured.
  [[nodiscard]] std::optional<SavedFloor> export_floor() const {
    return tracker_.get_floor().export_floor();
  }

  /// Returns the latest learned round-trip floor, also while it is being learned again.
  [[nodiscard]] std::optional<double> get_round_trip_floor_ns() const {
    if (const auto floor_ns = tracker_.get_round_trip_floor_ns()) return floor_ns;
    const std::optional<SavedFloor> earlier = export_floor();
    return earlier ? std::optional{earlier->round_trip_ns} : std::nullopt;
  }

  /// Returns how much of each end of the map's interval covers a floor that has not been seen.
  [[nodiscard]] double compute_floor_margin_ns() const {
    return tracker_.compute_floor_margin_ns();
  }

  /// Returns the margin of a direction that is never idle while the other is, and otherwise 0. Once
  /// that has lasted longer than a queue is assumed to stand, the result is 0 too.
  [[nodiscard]] double get_one_sided_margin_ns() const {
    return tracker_.is_floor_new() ? tracker_.get_floor().get_one_sided_margin_ns() : 0;
  }

  /// Returns what a one-way route change has added to the estimate; 0 on a symmetric route.
  [[nodiscard]] double compute_asymmetry_ns() const { return tracker_.compute_asymmetry_ns(); }

  /// Returns how fast the estimate follows the parent, in radians per second.
  [[nodiscard]] double compute_bandwidth() const {
    return tracker_.get_filter().compute_bandwidth();
  }

  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_object(origin_);
    tracker_.describe_working_set(working_set);
  }

 private:
  /// The timestamps of the first sample. The tracker works on differences from them.
  struct Origin {
    OscillatorTime local;
    RemoteTime remote;
  };

  void add_sample(estimation::Direction direction, OscillatorTime local, RemoteTime remote);

  std::optional<Origin> origin_;
  estimation::PhaseTracker tracker_;
};

}  // namespace synctree
