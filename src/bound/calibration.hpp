// Lower limits on a link's one-way delays, measured against an independent set of true time.
// docs/error-bound.md has the proof.
#pragma once

#include <set>
#include <vector>

#include "bound/clock_set.hpp"
#include "core/sample.hpp"

namespace synctree {

inline constexpr std::size_t kMaxCalibratedRouteCount = 4;

using SourceKeys = std::set<std::uint64_t>;

struct RouteCalibration {
  Interval round_trip_ns;  ///< From the floor to the lowest round trip. It identifies the route.
  PerDirection<double> min_delay_ns{};
  /// The sources that it was measured against. Releases up to 0.6.0 did not store them.
  SourceKeys source_keys;
  bool is_current = false;  ///< The link was on this route, and no other has been noticed since.
  /// One exchange in 16 has reached this round trip, in the route's best block of exchanges.
  std::optional<double> frequent_round_trip_ns;

  /// Returns the range of half of (downstream - upstream delay), if the round trip is the floor.
  [[nodiscard]] Interval compute_asymmetry_ns() const {
    return {min_delay_ns[kDownstream] - round_trip_ns.low / 2,
            round_trip_ns.low / 2 - min_delay_ns[kUpstream]};
  }
  [[nodiscard]] RouteCalibration add_asymmetry(double asymmetry_ns) const {
    return {round_trip_ns,
            {min_delay_ns[kDownstream] + asymmetry_ns, min_delay_ns[kUpstream] - asymmetry_ns},
            source_keys,
            is_current,
            frequent_round_trip_ns};
  }

  friend bool operator==(const RouteCalibration&, const RouteCalibration&) = default;
};

/// The most recently used route first.
using RouteCalibrations = std::vector<RouteCalibration>;

/// Erases the routes that may have been measured against `source_key`, or all without it.
void erase_dependent_routes(RouteCalibrations& routes, std::optional<std::uint64_t> source_key);

class Calibration {
 public:
  Calibration(double max_asymmetry_change_ns, RouteCalibrations routes)
      : max_asymmetry_change_ns_(max_asymmetry_change_ns), routes_(std::move(routes)) {}

  /// A lower limit applies to later measurements.
  void declare_change_limit(double max_asymmetry_change_ns) {
    max_asymmetry_change_ns_ = max_asymmetry_change_ns;
  }
  /// Takes the link's floor and lowest round trip, and selects the stored route that they match.
  /// Returns false, and leaves the route, if they show a shorter one.
  bool set_round_trip(Interval round_trip_ns, double tolerance_ns, bool is_surveyed = false);
  /// Stops using and measuring the route, because the link's set could not show another one.
  void suspend_route();
  /// Takes the round trip of one exchange. One that is frequent on the route ends a suspension.
  void add_round_trip(double round_trip_ns, double tolerance_ns);
  /// Returns whether a suspension has outlasted so many exchanges that the route has probably
  /// changed.
  [[nodiscard]] bool is_route_missing() const;
  /// Deselects the route, because the floor has changed.
  void leave_route();
  /// Takes an upper limit on the delay of one packet, from the sources with `source_keys`.
  void add_delay(Direction direction, double max_delay_ns, const SourceKeys& source_keys = {});
  /// Applies the packets that are at least a horizon old, unless neither direction's limit would
  /// be above `declared_delay_ns`.
  void promote_pending(OscillatorTime now, double declared_delay_ns);
  void roll_back() { pending_ = {}; }
  /// See `erase_dependent_routes`. Returns whether the selected route was erased.
  bool discard_routes(std::optional<std::uint64_t> source_key);

  /// Returns the calibration of the present route, at the present floor.
  [[nodiscard]] std::optional<RouteCalibration> find_current() const;
  [[nodiscard]] const RouteCalibrations& get_routes() const { return routes_; }

 private:
  struct Measurement {
    PerDirection<double> min_delay_ns{-HUGE_VAL, -HUGE_VAL};
    SourceKeys source_keys;
  };

  void select_first_route(bool is_selected);

  double max_asymmetry_change_ns_;
  RouteCalibrations routes_;
  bool is_on_first_route_ = false;
  bool is_suspended_ = false;
  std::size_t exchange_count_ = 0;             ///< Of the present block, or of the suspension.
  std::vector<double> lowest_round_trips_ns_;  ///< Of the present block; ascending.
  Interval round_trip_ns_;
  OscillatorTime promotion_time_;
  /// The limits from the previous horizon and from the present one.
  std::array<Measurement, 2> pending_;
};

}  // namespace synctree
