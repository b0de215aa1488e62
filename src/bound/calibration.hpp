// Lower limits on a link's one-way delays, measured against an independent set of true time.
// docs/error-bound.md has the proof.
#pragma once

#include <vector>

#include "bound/clock_set.hpp"
#include "core/sample.hpp"

namespace synctree {

inline constexpr std::size_t kMaxCalibratedRouteCount = 4;

struct RouteCalibration {
  Interval round_trip_ns;  ///< From the floor to the lowest round trip. It identifies the route.
  PerDirection<double> min_delay_ns{};

  /// Returns the range of half of (downstream - upstream delay), if the round trip is the floor.
  [[nodiscard]] Interval compute_asymmetry_ns() const {
    return {min_delay_ns[kDownstream] - round_trip_ns.low / 2,
            round_trip_ns.low / 2 - min_delay_ns[kUpstream]};
  }
  [[nodiscard]] RouteCalibration add_asymmetry(double asymmetry_ns) const {
    return {round_trip_ns,
            {min_delay_ns[kDownstream] + asymmetry_ns, min_delay_ns[kUpstream] - asymmetry_ns}};
  }

  friend bool operator==(const RouteCalibration&, const RouteCalibration&) = default;
};

/// The most recently used route first.
using RouteCalibrations = std::vector<RouteCalibration>;

class Calibration {
 public:
  Calibration(double max_asymmetry_change_ns, RouteCalibrations routes)
      : max_asymmetry_change_ns_(max_asymmetry_change_ns), routes_(std::move(routes)) {}

  /// Takes the link's floor and lowest round trip, and selects the stored route that they match.
  void set_round_trip(Interval round_trip_ns, double tolerance_ns);
  /// Deselects the route, because the floor has changed.
  void leave_route();
  /// Takes an upper limit on the delay of one packet.
  void add_delay(Direction direction, double max_delay_ns);
  /// Applies the packets that are at least a horizon old, unless neither direction's limit would
  /// be above `declared_delay_ns`.
  void promote_pending(OscillatorTime now, double declared_delay_ns);
  void roll_back() { pending_ns_ = {}; }

  /// Returns the calibration of the present route, at the present floor.
  [[nodiscard]] std::optional<RouteCalibration> find_current() const;
  [[nodiscard]] const RouteCalibrations& get_routes() const { return routes_; }

 private:
  double max_asymmetry_change_ns_;
  RouteCalibrations routes_;
  bool is_on_first_route_ = false;
  Interval round_trip_ns_;
  OscillatorTime promotion_time_;
  /// The limits from the previous horizon and from the present one.
  std::array<PerDirection<double>, 2> pending_ns_{};
};

}  // namespace synctree
