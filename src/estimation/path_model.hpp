// What is known about the one-way delay floors of a link, across route changes.
#pragma once

#include "estimation/link_limits.hpp"
#include "estimation/round_trip_floor.hpp"

namespace synctree::estimation {

/// A value's estimate, and an interval that contains it.
struct BoundedValue {
  double estimate_ns = 0;
  Interval range_ns;
};

class PathModel {
 public:
  PathModel(const LinkLimits& limits, double noise_ns);

  /// Returns the lower limit on (apparent delay - sign * phase) of any sample.
  [[nodiscard]] const PerDirection<double>& get_min_delays_ns() const { return min_delay_ns_; }
  /// Returns the lowest round trip of the current route.
  [[nodiscard]] std::optional<double> get_round_trip_ns() const;
  /// Returns how far below the lowest round trip its floor may be; infinite before any window.
  [[nodiscard]] double get_margin_ns() const { return margin_ns_; }
  /// Returns the part of each minimum delay's allowance that covers only the unseen floor.
  [[nodiscard]] double compute_one_way_margin_ns() const;
  /// Returns how far below the envelope of `direction` a sample of this route may be.
  [[nodiscard]] double get_max_unseen_delay_ns(Direction direction) const {
    return unseen_delays_ns_[direction];
  }
  /// Returns a lower limit on the delay of a sample whose round trip with the opposite direction's
  /// floor is at least `round_trip_ns`. It holds however much the sample itself was queued.
  [[nodiscard]] double compute_paired_min_delay(Direction direction, double round_trip_ns) const;
  /// Returns whether such limits can be tighter than `get_min_delays_ns`.
  [[nodiscard]] bool can_pair_samples() const;
  /// Returns the width to which samples at both floors narrow the phase.
  [[nodiscard]] double get_least_width_ns() const { return least_width_ns_; }
  [[nodiscard]] const RoundTripFloor& get_floor() const { return floor_; }

  [[nodiscard]] bool matches_first_route(const EnvelopeFit& fit) const;
  /// Returns true if the longer direction of a one-way route is back at the first route's floor, at
  /// the held `phase_ns`. With a new queue in the other direction, that imitates a phase step.
  [[nodiscard]] bool has_queue_changed_direction(const EnvelopeFit& fit, Interval phase_ns) const;
  /// Returns true for a first floor on which no node can have locked.
  [[nodiscard]] bool may_be_start_up_queue() const;
  [[nodiscard]] bool has_changed_route() const { return first_floor_.has_value(); }
  /// Returns true if the first floor was learned during a ramp of delay or frequency, or from a
  /// bad timestamp: `fit` is above it and much sharper. No constraint rests on it if the round
  /// trip is declared.
  [[nodiscard]] bool is_superseded_by(const EnvelopeFit& fit) const {
    return !first_floor_ && !declared_.min_round_trip_ns && floor_.is_below(fit) &&
           margin_ns_ > std::max(2 * fit.get_margin_ns(), floor_.compute_shift(fit) / 2);
  }
  [[nodiscard]] bool is_floor_verified() const { return is_floor_verified_; }
  [[nodiscard]] bool is_asymmetry_declared() const {
    return declared_.max_asymmetry_ns.has_value();
  }
  [[nodiscard]] bool is_symmetric() const { return !calibration_; }
  /// Returns the estimate of half of (downstream floor - upstream floor).
  [[nodiscard]] double compute_asymmetry(double half_round_trip_ns) const {
    if (!calibration_) return 0;
    return get_sign(calibration_->direction) *
           (half_round_trip_ns - calibration_->floor.estimate_ns);
  }

  /// Returns an interval that contains half of (downstream floor - upstream floor).
  [[nodiscard]] Interval compute_asymmetry_range() const;

  void learn_tail_shape(const PerDirection<TailHistogram>& tails) {
    floor_.learn_tail_shape(tails);
  }
  void save_floor() { floor_.save_floor(); }
  void restore_floor(const SavedFloor& floor) { floor_.restore_floor(floor); }
  /// Returns false if `fit` is below this route's floor, as with curved phase, or on a longer
  /// route.
  [[nodiscard]] bool can_learn_from(const EnvelopeFit& fit) const;
  void preview_window(const EnvelopeFit& fit);
  void add_window(const EnvelopeFit& fit);

  /// Returns the held `phase_ns`, widened to the phase of a symmetric `fit` if that is just
  /// outside. A floor that moved within its margin may have cut the truth off the held interval.
  [[nodiscard]] Interval cover_symmetric_phase(const EnvelopeFit& fit, Interval phase_ns) const;
  /// Moves to the route that `fit` measured. `phase` is the held phase at the time of `fit`.
  void change_route(const EnvelopeFit& fit, const BoundedValue& phase);
  /// A verified floor is relied on even where it is far above `min_round_trip_ns`.
  /// `max_error_ns` limits the error of the phase that this route gives.
  void verify_floor(double max_error_ns);
  void revoke_verification();
  /// Stops relying on the learned floor until windows confirm it. Without a held phase, a burst in
  /// one direction would hide a shorter route.
  void invalidate_floor(const EnvelopeFit& fit);
  /// Lets the floor fall to the low end of its range without a change of route.
  void reset_floor_limit();
  /// Replaces the limits of the relative rate.
  void set_limits(const OscillatorLimits& limits);

  /// Discards everything learned.
  void reset();

 private:
  /// One direction's floor on a route that may break `max_asymmetry_ns`. The other direction has
  /// the rest of the round trip.
  struct Calibration {
    Direction direction = kDownstream;
    BoundedValue floor;
    bool may_be_symmetric = false;  ///< The held phase did not rule out a symmetric route.
  };

  [[nodiscard]] BoundedValue compute_symmetric_floor(Interval round_trip_ns) const;
  [[nodiscard]] BoundedValue compute_floor(Direction direction, Interval round_trip_ns) const;
  [[nodiscard]] std::optional<Calibration> calibrate_route(const EnvelopeFit& fit,
                                                           const BoundedValue& phase,
                                                           Interval old_round_trip_ns) const;

  [[nodiscard]] bool is_declared_route(Interval round_trip_ns) const;
  [[nodiscard]] double compute_floor_limit(Direction direction) const;
  void confirm_floor(const EnvelopeFit& fit);
  void update_min_delays();

  PerDirection<double> min_delay_ns_{};
  PerDirection<double> unseen_delays_ns_{};
  double margin_ns_ = 0;
  /// How far the round trip may have fallen since `invalidate_floor`.
  double unconfirmed_fall_ns_ = 0;
  double least_width_ns_ = 0;
  std::optional<Calibration> calibration_;
  /// Set after a change from a route whose floor matched `min_round_trip_ns`. The held phase then
  /// verified the new floor.
  bool is_floor_verified_ = false;
  PathLimits declared_;
  double noise_ns_;
  RoundTripFloor floor_;
  /// The floor of the first route, for when the path returns to it.
  std::optional<RoundTripFloor> first_floor_;
};

}  // namespace synctree::estimation
