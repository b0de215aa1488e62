// Lower limits on a link's one-way delays, measured against an independent set of true time.
// docs/error-bound.md has the proof.
#pragma once

#include <set>
#include <vector>

#include "core/sample.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

using SourceKeys = std::set<std::uint64_t>;

struct RouteCalibration {
  Interval round_trip_ns;  ///< From the floor that it rests on to the lowest gap.
  PerDirection<double> min_delay_ns{};
  /// The sources that it was measured against. Releases up to 0.6.0 did not store them.
  SourceKeys source_keys;
  double queueing_ns = 0;  ///< One packet in eight was within this of the lowest delay.

  /// Returns the range of half of (downstream - upstream delay), if the round trip is the floor.
  [[nodiscard]] Interval compute_asymmetry_ns() const {
    return {min_delay_ns[kDownstream] - round_trip_ns.low / 2,
            round_trip_ns.low / 2 - min_delay_ns[kUpstream]};
  }
  [[nodiscard]] RouteCalibration add_asymmetry(double asymmetry_ns) const;
  /// Makes it rest on `floor_ns`. A shorter round trip shortens both delays equally.
  void set_floor(double floor_ns);
  /// Returns whether one route can have both calibrations, apart from thermal drift.
  [[nodiscard]] bool overlaps(const RouteCalibration& other) const;

  friend bool operator==(const RouteCalibration&, const RouteCalibration&) = default;
};

/// A link uses only the first. Releases up to 0.7.0 also stored those of earlier routes.
using RouteCalibrations = std::vector<RouteCalibration>;

/// Erases the routes that may have been measured against `source_key`, or all without it.
void erase_dependent_routes(RouteCalibrations& routes, std::optional<std::uint64_t> source_key);

/// Each `floor_ns` below is the present lower limit on the link's round trip.
class Calibration {
 public:
  /// `path` must have `max_asymmetry_change_ns`.
  Calibration(const PathLimits& path, RouteCalibrations routes);

  /// A lower `max_asymmetry_change_ns` applies to later measurements.
  void declare_path(const PathLimits& path);
  /// Takes an upper limit on the round trip. Returns false, and discards the calibration, if the
  /// route has shortened by more than it may.
  [[nodiscard]] bool add_round_trip(double max_round_trip_ns);
  /// Takes an upper limit on the delay of one packet, from the sources with `source_keys`.
  void add_delay(Direction direction, double max_delay_ns, double floor_ns,
                 const SourceKeys& source_keys = {});
  /// Applies the packets that are at least a horizon old, unless neither direction's limit would be
  /// above `declared_delay_ns`. They replace a calibration that they contradict, unless it
  /// `is_verified`.
  void promote_pending(OscillatorTime now, double floor_ns, double declared_delay_ns,
                       bool is_verified);
  void roll_back() { pending_ = {}; }
  /// See `erase_dependent_routes`. Returns whether it erased the calibration.
  bool discard_routes(std::optional<std::uint64_t> source_key);

  [[nodiscard]] bool is_route_stable() const { return max_round_trip_change_ns_.has_value(); }
  /// Returns the lower limit on the delay of one direction, from that of an opposite packet.
  [[nodiscard]] double compute_min_delay_ns(double max_opposite_delay_ns, double floor_ns) const {
    return floor_ns - max_opposite_delay_ns - max_asymmetry_change_ns_;
  }
  /// Returns the lower limit on the round trip that follows from a stable route, or 0.
  [[nodiscard]] double compute_min_round_trip_ns() const;
  /// Returns the calibration at the present floor, without its `source_keys`. It is empty while
  /// that floor shows a longer route.
  [[nodiscard]] std::optional<RouteCalibration> find_route(double floor_ns) const;
  [[nodiscard]] const RouteCalibrations& get_routes() const { return routes_; }

 private:
  struct Measurement {
    RouteCalibration route{{0, HUGE_VAL}, {-HUGE_VAL, -HUGE_VAL}};
    PerDirection<std::vector<double>> max_delays_ns;
  };

  /// Returns by how much the round trip of one route may change.
  [[nodiscard]] double get_max_change_ns() const;

  double max_asymmetry_change_ns_ = 0;
  std::optional<double> max_round_trip_change_ns_;
  RouteCalibrations routes_;
  OscillatorTime promotion_time_;
  /// The packets from the previous horizon and from the present one.
  std::array<Measurement, 2> pending_;
};

}  // namespace synctree
