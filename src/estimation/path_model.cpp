#include "estimation/path_model.hpp"

#include <cmath>

namespace synctree::estimation {
namespace {

/// If the held phase cannot tell a symmetric change of the round trip from a one-way change, the
/// interval covers both up to this width. Beyond it `max_asymmetry_ns` is trusted, because a link
/// that keeps its declaration must be able to lock.
constexpr double kMaxUndecidedWidthNs = 4000;

/// Returns the floor of `direction` that the held `phase` implies.
BoundedValue measure_floor(const EnvelopeFit& fit, Direction direction, const BoundedValue& phase) {
  const Envelope& envelope = fit.envelopes[direction];
  const Interval range_ns = phase.range_ns;
  const Interval correction_ns =
      direction == kDownstream ? range_ns : Interval{-range_ns.high, -range_ns.low};
  return {envelope.delay_ns - get_sign(direction) * phase.estimate_ns,
          correction_ns + Interval{envelope.delay_ns - envelope.margin_ns, envelope.delay_ns}};
}

BoundedValue subtract_floor(Interval round_trip_ns, const BoundedValue& floor) {
  return {round_trip_ns.high - floor.estimate_ns,
          {round_trip_ns.low - floor.range_ns.high, round_trip_ns.high - floor.range_ns.low}};
}

}  // namespace

PathModel::PathModel(const LinkLimits& limits, double noise_ns)
    : declared_(limits.path), noise_ns_(noise_ns), floor_(noise_ns) {
  // The declarations are in true time; apparent delays are in the remote oscillator's time.
  const OscillatorLimits& remote = limits.remote_oscillator;
  const double scale_error = (remote.max_offset_ppb + remote.max_wander_ppb) * 1e-9;
  if (declared_.max_asymmetry_ns) *declared_.max_asymmetry_ns *= 1 + scale_error;
  if (declared_.min_round_trip_ns) *declared_.min_round_trip_ns *= 1 - scale_error;
  update_min_delays();
}

void PathModel::preview_window(const EnvelopeFit& fit) {
  floor_.preview_window(fit);
  update_min_delays();
}

void PathModel::add_window(const EnvelopeFit& fit) {
  floor_.add_window(fit);
  update_min_delays();
}

void PathModel::change_route(const EnvelopeFit& fit, const BoundedValue& phase) {
  const std::optional<Interval> old_round_trip_ns = floor_.get_range_ns();
  const std::optional<Calibration> calibration =
      old_round_trip_ns ? calibrate_route(fit, phase, *old_round_trip_ns) : std::nullopt;
  RoundTripFloor next_floor(noise_ns_);
  if (!calibration && symmetric_floor_ && matches_symmetric_route(fit)) {
    next_floor = *symmetric_floor_;
  }
  if (!calibration_) symmetric_floor_ = floor_;
  calibration_ = calibration;
  floor_ = next_floor;
  preview_window(fit);
}

void PathModel::reset() {
  floor_ = RoundTripFloor(noise_ns_);
  calibration_.reset();
  symmetric_floor_.reset();
  update_min_delays();
}

BoundedValue PathModel::compute_symmetric_floor(Interval round_trip_ns) const {
  const Interval half_ns{round_trip_ns.low / 2, round_trip_ns.high / 2};
  return {half_ns.high, half_ns.widen(declared_.max_asymmetry_ns.value_or(half_ns.high))};
}

BoundedValue PathModel::compute_floor(Direction direction, Interval round_trip_ns) const {
  if (!calibration_) return compute_symmetric_floor(round_trip_ns);
  if (calibration_->direction == direction) return calibration_->floor;
  return subtract_floor(round_trip_ns, calibration_->floor);
}

bool PathModel::matches_symmetric_route(const EnvelopeFit& fit) const {
  return symmetric_floor_ && !symmetric_floor_->is_above(fit) && !symmetric_floor_->is_below(fit);
}

// Compares three hypotheses with the held phase: the new route is symmetric, only the downstream
// floor moved, or only the upstream floor moved. Returns nothing for the first.
std::optional<PathModel::Calibration> PathModel::calibrate_route(const EnvelopeFit& fit,
                                                                 const BoundedValue& phase,
                                                                 Interval old_round_trip_ns) const {
  const auto compute_shift = [&](Direction direction) {
    return std::abs(measure_floor(fit, direction, phase).estimate_ns -
                    compute_floor(direction, old_round_trip_ns).estimate_ns);
  };
  const Direction stable =
      compute_shift(kUpstream) < compute_shift(kDownstream) ? kUpstream : kDownstream;
  const Interval round_trip_ns{fit.get_round_trip_ns() - fit.get_margin_ns(),
                               fit.get_round_trip_ns()};
  const BoundedValue measured = measure_floor(fit, stable, phase);
  const auto is_possible = [&](const BoundedValue& floor) {
    return floor.range_ns.overlaps(measured.range_ns);
  };

  const BoundedValue symmetric = compute_symmetric_floor(round_trip_ns);
  const bool is_symmetric_nearest =
      std::abs(symmetric.estimate_ns - measured.estimate_ns) <= compute_shift(stable);
  if (is_possible(symmetric) && (is_symmetric_nearest || matches_symmetric_route(fit))) return {};

  BoundedValue floor = compute_floor(stable, old_round_trip_ns);
  if (!is_possible(floor)) floor = measured;
  const BoundedValue moved =
      subtract_floor(round_trip_ns, compute_floor(get_opposite(stable), old_round_trip_ns));
  for (const BoundedValue& other : {symmetric, moved}) {
    if (!is_possible(other)) continue;
    floor.range_ns = floor.range_ns.compute_hull(other.range_ns.intersect(measured.range_ns));
  }
  if (declared_.max_asymmetry_ns && is_possible(symmetric) &&
      floor.range_ns.get_width() > symmetric.range_ns.get_width() + kMaxUndecidedWidthNs) {
    return {};
  }
  return Calibration{stable, floor};
}

void PathModel::update_min_delays() {
  const std::optional<Interval>& round_trip_ns = floor_.get_range_ns();
  margin_ns_ = round_trip_ns ? round_trip_ns->get_width() : std::numeric_limits<double>::infinity();
  for (const Direction direction : kDirections) {
    double floor_ns = 0;
    if (declared_.max_asymmetry_ns && round_trip_ns) {
      floor_ns = compute_floor(direction, *round_trip_ns).range_ns.low;
    }
    if (declared_.max_asymmetry_ns && declared_.min_round_trip_ns) {
      // The learned floor can only lower the declared one, on a route that breaks a declaration.
      const double declared_ns = *declared_.min_round_trip_ns / 2 - *declared_.max_asymmetry_ns;
      const bool is_broken =
          round_trip_ns &&
          compute_floor(direction, *round_trip_ns).range_ns.high + noise_ns_ < declared_ns;
      floor_ns = is_broken ? floor_ns : declared_ns;
    }
    min_delay_ns_[direction] = std::max(floor_ns, 0.0) - noise_ns_;
  }
}

}  // namespace synctree::estimation
