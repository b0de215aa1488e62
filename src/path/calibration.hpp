// Lower limits on a link's one-way delays, measured against an independent set of true time.
// docs/error-bound.md has the proof.
#pragma once

#include <set>
#include <vector>

#include "core/sample.hpp"
#include "path/gap_history.hpp"
#include "path/route_evidence.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

inline constexpr std::size_t kMaxCalibratedRouteCount = 4;

using SourceKeys = std::set<std::uint64_t>;

struct RouteCalibration {
  Interval round_trip_ns;  ///< From the floor to the lowest gap.
  PerDirection<double> min_delay_ns{};
  /// The sources that it was measured against. Releases up to 0.6.0 did not store them.
  SourceKeys source_keys;
  bool is_current = false;  ///< The link was on this route, and no other has been noticed since.
  /// The lowest gaps that identify the route. Empty until it has enough exchanges.
  std::optional<Interval> gap_range_ns;
  /// The fitted gap that last recurred while the route was confirmed. Empty until one has.
  std::optional<double> tracked_gap_ns;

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
            gap_range_ns,
            tracked_gap_ns};
  }

  friend bool operator==(const RouteCalibration&, const RouteCalibration&) = default;
};

/// The most recently used route first.
using RouteCalibrations = std::vector<RouteCalibration>;

/// Erases the routes that may have been measured against `source_key`, or all without it.
void erase_dependent_routes(RouteCalibrations& routes, std::optional<std::uint64_t> source_key);

/// What a link knows about its floor, apart from its newest exchanges.
struct LinkFloor {
  double floor_ns = 0;
  double declared_floor_ns = 0;
  std::optional<double> surveyed_gap_ns;  ///< The lowest of the survey in force.
  double tolerance_ns = 0;                ///< The timestamp errors of a round trip.
};

class Calibration {
 public:
  Calibration(double max_asymmetry_change_ns, RouteCalibrations routes);

  /// A lower limit applies to later measurements.
  void declare_change_limit(double max_asymmetry_change_ns) {
    max_asymmetry_change_ns_ = max_asymmetry_change_ns;
  }
  /// Takes the result of `ExchangeBlocks::add_exchange`, and selects the route that the gaps since
  /// the last suspension match. Returns false, and suspends the route, if a gap is too low for it.
  /// `tracked_gap_ns` follows the gaps only if `is_route_confirmed`.
  bool add_exchange(OscillatorTime time, const ExchangeBlocks::RoundTrips& round_trips,
                    const LinkFloor& floor, bool is_route_confirmed = false);
  /// Deselects the route until new gaps match it, because the link may have taken another one.
  void suspend_route();
  /// Returns whether the newest gaps are too high for the selected route, as under a queue.
  [[nodiscard]] bool is_above_route() const;
  /// Returns by how much the recent gaps and `next_gap_ns` all exceed the range of the selected
  /// route.
  [[nodiscard]] double compute_rise_ns(double next_gap_ns = HUGE_VAL) const;
  /// Returns for how long the gaps have exceeded the selected route by more than their scatter.
  [[nodiscard]] double get_rise_duration_s() const { return rise_duration_s_; }
  /// Deselects the route, because the floor has changed.
  void leave_route();
  /// Takes an upper limit on the delay of one packet, from the sources with `source_keys`.
  void add_delay(Direction direction, double max_delay_ns, const SourceKeys& source_keys = {});
  /// Applies the packets that are at least a horizon old, unless neither direction's limit would
  /// be above `declared_delay_ns`.
  void promote_pending(OscillatorTime now, double declared_delay_ns);
  void roll_back() {
    pending_ = {};
    new_route_.reset();
  }
  /// See `erase_dependent_routes`. Returns whether the current route was erased.
  bool discard_routes(std::optional<std::uint64_t> source_key);

  /// Returns the calibration of the present route, at the present floor.
  [[nodiscard]] std::optional<RouteCalibration> find_current() const;
  /// Returns the limits for a block that verifies the route. Requires a selected route.
  [[nodiscard]] GapLimits compute_gap_limits() const;
  [[nodiscard]] const RouteCalibrations& get_routes() const { return routes_; }

 private:
  struct Measurement {
    PerDirection<double> min_delay_ns{-HUGE_VAL, -HUGE_VAL};
    SourceKeys source_keys;
    GapHistory gaps;
  };
  /// The range of the current route before a rise that is too fast for thermal drift.
  struct Baseline {
    Interval range_ns;
    std::optional<double> tracked_gap_ns;
    OscillatorTime time;
  };

  [[nodiscard]] bool matches_route(const RouteCalibration& route, const GapHistory& gaps) const;
  [[nodiscard]] bool may_select_route(const RouteCalibration& route) const;
  void update_gap_range(RouteCalibration& route, const GapHistory& gaps) const;
  [[nodiscard]] bool is_near_floor(const RouteCalibration& route) const;
  [[nodiscard]] bool may_supersede_current(const RouteCalibration& route) const;
  /// Returns the highest gap that matches the selected route; empty without one.
  [[nodiscard]] std::optional<double> find_max_gap_ns() const;
  void track_gap();
  void track_rise(double elapsed_s);
  void restore_baseline();
  void recognize_route();
  void store_new_route();
  void select_first_route(bool is_selected);

  double max_asymmetry_change_ns_;
  RouteCalibrations routes_;
  /// A first measurement, until an exchange shows that the link is still on its route.
  std::optional<RouteCalibration> new_route_;
  bool is_on_first_route_ = false;
  GapHistory gaps_;         ///< Since the last suspension, or since `new_route_` was measured.
  FittedGaps fitted_gaps_;  ///< Since the last suspension.
  LinkFloor floor_;
  std::optional<Baseline> baseline_;
  double rise_duration_s_ = 0;
  OscillatorTime exchange_time_;
  OscillatorTime promotion_time_;
  /// The limits from the previous horizon and from the present one.
  std::array<Measurement, 2> pending_;
};

}  // namespace synctree
