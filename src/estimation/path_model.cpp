#include "estimation/path_model.hpp"

#include <cmath>
#include <utility>

namespace synctree::estimation {
namespace {

/// If the held phase cannot tell a symmetric change of the round trip from a one-way change, the
/// interval covers both up to this width. Beyond it `max_asymmetry_ns` is trusted, because a link
/// that keeps its declaration must be able to lock.
constexpr double kMaxUndecidedWidthNs = 3000;

/// Returns the floor of `direction` that the held `phase` implies.
BoundedValue measure_floor(const EnvelopeFit& fit, Direction direction, const BoundedValue& phase) {
  const Envelope& envelope = fit.envelopes[direction];
  const Interval range_ns = phase.range_ns;
  const Interval correction_ns =
      direction == kDownstream ? range_ns : Interval{-range_ns.high, -range_ns.low};
  return {
      envelope.delay_ns - get_sign(direction) * phase.estimate_ns,
      correction_ns + Interval{envelope.delay_ns - envelope.get_tolerance_ns(), envelope.delay_ns}};
}

BoundedValue subtract_floor(Interval round_trip_ns, const BoundedValue& floor) {
  return {round_trip_ns.high - floor.estimate_ns,
          {round_trip_ns.low - floor.range_ns.high, round_trip_ns.high - floor.range_ns.low}};
}

}  // namespace

PathModel::PathModel(const LinkLimits& limits, double noise_ns)
    : declared_(limits.path),
      noise_ns_(noise_ns),
      floor_(compute_relative_limits(limits), noise_ns) {
  // The declarations are in true time; apparent delays are in the remote oscillator's time.
  const OscillatorLimits& remote = limits.remote_oscillator;
  const double scale_error = (remote.max_offset_ppb + remote.max_wander_ppb) * 1e-9;
  if (declared_.max_asymmetry_ns) *declared_.max_asymmetry_ns *= 1 + scale_error;
  if (declared_.min_round_trip_ns) *declared_.min_round_trip_ns *= 1 - scale_error;
  update_min_delays();
}

std::optional<double> PathModel::get_round_trip_ns() const {
  const std::optional<Interval>& range_ns = floor_.get_range_ns();
  if (!range_ns) return {};
  return range_ns->high;
}

double PathModel::compute_one_way_margin_ns() const {
  if (!declared_.max_asymmetry_ns || declared_.min_round_trip_ns || calibration_) return 0;
  // A minimum delay that is clamped at zero does not include the whole margin.
  if (min_delay_ns_[kDownstream] <= 0) return 0;
  const double margin_ns = floor_.get_range_ns().value_or(Interval{}).get_width();
  return (can_pair_samples() ? std::min(margin_ns, floor_.get_least_margin_ns()) : margin_ns) / 2;
}

bool PathModel::can_pair_samples() const {
  return margin_ns_ > kSharpMarginNs && margin_ns_ < kMaxUsableMarginNs &&
         declared_.max_asymmetry_ns && !declared_.min_round_trip_ns && !calibration_;
}

double PathModel::compute_paired_min_delay(Direction direction, double round_trip_ns) const {
  if (!can_pair_samples()) return min_delay_ns_[direction];
  return std::max(min_delay_ns_[direction],
                  compute_symmetric_floor({round_trip_ns, round_trip_ns}).range_ns.low - noise_ns_);
}

bool PathModel::can_learn_from(const EnvelopeFit& fit) const {
  // The first window of a later route is not pooled, so a longer route would replace it unnoticed.
  const bool is_longer = has_changed_route() && floor_.is_below(fit) &&
                         floor_.compute_shift(fit) > floor_.get_range_ns().value().get_width();
  return !is_longer && !floor_.is_above(fit);
}

void PathModel::preview_window(const EnvelopeFit& fit) {
  floor_.preview_window(fit);
  confirm_floor(fit);
  update_min_delays();
}

void PathModel::add_window(const EnvelopeFit& fit) {
  floor_.add_window(fit);
  confirm_floor(fit);
  if (floor_.is_usually_sharp(fit) &&
      floor_.compute_shift(fit) < floor_.get_range_ns().value().get_width() / 2 + 2 * noise_ns_)
    unconfirmed_fall_ns_ = 0;
  if (calibration_ && calibration_->may_be_symmetric && matches_first_route(fit) && first_floor_ &&
      first_floor_->is_usually_sharp(fit)) {
    calibration_.reset();
    floor_ = *first_floor_;
  }
  update_min_delays();
}

Interval PathModel::cover_symmetric_phase(const EnvelopeFit& fit, Interval phase_ns) const {
  const double center_ns = fit.get_center_ns();
  const double distance_ns = std::abs(center_ns - phase_ns.clamp(center_ns));
  if (distance_ns == 0 || distance_ns > std::min(margin_ns_, phase_ns.get_width())) return phase_ns;
  return phase_ns.compute_hull(Interval{center_ns, center_ns}.widen(fit.get_tolerance_ns()));
}

void PathModel::change_route(const EnvelopeFit& fit, const BoundedValue& phase) {
  const std::optional<Interval> old_round_trip_ns = floor_.get_range_ns();
  const std::optional<Calibration> calibration =
      old_round_trip_ns ? calibrate_route(fit, phase, *old_round_trip_ns) : std::nullopt;
  is_floor_verified_ |= old_round_trip_ns && is_declared_route(*old_round_trip_ns);
  floor_.close_window();
  if (!first_floor_) first_floor_ = floor_;
  calibration_ = calibration;
  unconfirmed_fall_ns_ = 0;
  if (!calibration && matches_first_route(fit)) {
    floor_ = *first_floor_;
  } else {
    floor_.clear();
    floor_.assume_window(fit);
  }
  update_min_delays();
}

void PathModel::verify_floor(double max_error_ns) {
  const std::optional<Interval>& round_trip_ns = floor_.get_range_ns();
  if (is_floor_verified_ || !round_trip_ns || !declared_.min_round_trip_ns) return;
  const double queue_error_ns =
      (round_trip_ns->high - round_trip_ns->get_width() / 4 - *declared_.min_round_trip_ns) / 2;
  is_floor_verified_ = max_error_ns < queue_error_ns;
  if (is_floor_verified_) update_min_delays();
}

void PathModel::revoke_verification() {
  if (std::exchange(is_floor_verified_, false)) update_min_delays();
}

void PathModel::invalidate_floor(const EnvelopeFit& fit) {
  unconfirmed_fall_ns_ = std::max(get_round_trip_ns().value_or(0), 0.0);
  confirm_floor(fit);
  update_min_delays();
}

void PathModel::confirm_floor(const EnvelopeFit& fit) {
  const double unseen_ns = fit.get_tolerance_ns() - floor_.compute_shift(fit);
  unconfirmed_fall_ns_ = std::clamp(unseen_ns, 0.0, unconfirmed_fall_ns_);
}

void PathModel::reset_floor_limit() {
  floor_.reset_lower_limit();
  update_min_delays();
}

void PathModel::set_limits(const OscillatorLimits& limits) {
  floor_.set_limits(limits);
  if (first_floor_) first_floor_->set_limits(limits);
}

void PathModel::reset() {
  unconfirmed_fall_ns_ = 0;
  floor_.clear();
  calibration_.reset();
  is_floor_verified_ = false;
  first_floor_.reset();
  update_min_delays();
}

BoundedValue PathModel::compute_symmetric_floor(Interval round_trip_ns) const {
  const Interval half_ns{round_trip_ns.low / 2, round_trip_ns.high / 2};
  return {half_ns.high, half_ns.widen(declared_.max_asymmetry_ns.value_or(half_ns.high))};
}

BoundedValue PathModel::compute_floor(Direction direction, Interval round_trip_ns) const {
  if (!calibration_) return compute_symmetric_floor(round_trip_ns);
  BoundedValue floor = calibration_->floor;
  if (calibration_->direction != direction) {
    // As on a symmetric route, a direction takes half of the round trip's margin.
    floor = subtract_floor({round_trip_ns.get_midpoint(), round_trip_ns.high}, floor);
  }
  if (calibration_->may_be_symmetric) {
    const Interval symmetric_ns = compute_symmetric_floor(round_trip_ns).range_ns;
    floor.range_ns = symmetric_ns.contains(floor.estimate_ns)
                         ? symmetric_ns
                         : floor.range_ns.compute_hull(symmetric_ns);
  }
  return floor;
}

Interval PathModel::compute_asymmetry_range() const {
  if (!declared_.max_asymmetry_ns) return Interval{}.widen(std::numeric_limits<double>::infinity());
  const double round_trip_ns = get_round_trip_ns().value_or(0);
  return compute_floor(kDownstream, {round_trip_ns, round_trip_ns})
      .range_ns.shift(-round_trip_ns / 2);
}

bool PathModel::may_be_start_up_queue() const {
  const bool is_above_declaration = declared_.min_round_trip_ns && !is_floor_verified_ &&
                                    !is_declared_route(floor_.get_range_ns().value_or(Interval{}));
  return !first_floor_ && (margin_ns_ >= kMaxUsableMarginNs || is_above_declaration);
}

bool PathModel::matches_first_route(const EnvelopeFit& fit) const {
  return first_floor_ && !first_floor_->has_moved(fit);
}

bool PathModel::has_queue_changed_direction(const EnvelopeFit& fit, Interval phase_ns) const {
  if (!calibration_ || !first_floor_) return false;
  const Direction longer =
      compute_asymmetry(get_round_trip_ns().value_or(0) / 2) > 0 ? kDownstream : kUpstream;
  const Interval first_ns =
      compute_symmetric_floor(first_floor_->get_range_ns().value_or(Interval{})).range_ns;
  return measure_floor(fit, longer, {0, phase_ns}).range_ns.overlaps(first_ns);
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
  const Interval round_trip_ns{fit.get_round_trip_ns() - fit.get_tolerance_ns(),
                               fit.get_round_trip_ns()};
  const BoundedValue measured = measure_floor(fit, stable, phase);
  const auto is_possible = [&](const BoundedValue& floor) {
    return floor.range_ns.overlaps(measured.range_ns);
  };

  const BoundedValue symmetric = compute_symmetric_floor(round_trip_ns);
  const bool is_symmetric_nearest = std::abs(symmetric.estimate_ns - measured.estimate_ns) <=
                                    std::min(compute_shift(stable), measured.range_ns.get_width());
  const bool may_be_symmetric = is_possible(symmetric);
  if (may_be_symmetric && is_symmetric_nearest) return {};
  // On the first route, an asymmetry that its round trip does not explain is an oscillator fault.
  if (matches_first_route(fit) &&
      (may_be_symmetric || !is_possible(compute_floor(stable, old_round_trip_ns)) ||
       std::abs(first_floor_->compute_shift(fit)) <
           std::abs(symmetric.estimate_ns - measured.estimate_ns))) {
    return {};
  }

  BoundedValue floor = compute_floor(stable, old_round_trip_ns);
  if (!is_possible(floor) || compute_shift(stable) > measured.range_ns.get_width())
    floor = measured;
  const BoundedValue moved =
      subtract_floor(round_trip_ns, compute_floor(get_opposite(stable), old_round_trip_ns));
  if (is_possible(moved)) floor.range_ns = floor.range_ns.compute_hull(moved.range_ns);
  floor.range_ns = floor.range_ns.clamp(measured.range_ns);
  const double undecided_ns =
      floor.range_ns.compute_hull(symmetric.range_ns).get_width() - symmetric.range_ns.get_width();
  if (!may_be_symmetric || undecided_ns <= kMaxUndecidedWidthNs) {
    return Calibration{stable, floor, may_be_symmetric};
  }
  if (!calibration_ || calibration_->may_be_symmetric || calibration_->direction != stable)
    return {};
  // The same direction stayed in place twice, and the first time no symmetric route fitted.
  const double estimate_ns = floor.estimate_ns;
  return Calibration{stable,
                     {estimate_ns, Interval{estimate_ns, estimate_ns}.widen(
                                       declared_.max_asymmetry_ns.value_or(0) +
                                       fit.envelopes[stable].get_tolerance_ns() + noise_ns_)}};
}

bool PathModel::is_declared_route(Interval round_trip_ns) const {
  return declared_.min_round_trip_ns &&
         round_trip_ns.high < *declared_.min_round_trip_ns + kMaxUndecidedWidthNs;
}

double PathModel::compute_floor_limit(Direction direction) const {
  if (!declared_.max_asymmetry_ns) return 0;
  const double declared_ns =
      declared_.min_round_trip_ns.value_or(0) / 2 - *declared_.max_asymmetry_ns;
  const std::optional<Interval>& round_trip_ns = floor_.get_range_ns();
  if (!round_trip_ns) return declared_ns;
  const Interval learned_ns =
      compute_floor(direction, *round_trip_ns).range_ns + Interval{-unconfirmed_fall_ns_ / 2, 0};
  const bool is_declaration_broken = learned_ns.high + noise_ns_ < declared_ns;
  if (!declared_.min_round_trip_ns || is_declaration_broken) return learned_ns.low;
  if (!is_floor_verified_ || is_declared_route(*round_trip_ns)) return declared_ns;
  return std::max(declared_ns, learned_ns.low);
}

void PathModel::update_min_delays() {
  // The minimum delays rest on the declaration, so a wide margin must not absorb a fall below it.
  if (declared_.min_round_trip_ns) floor_.apply_lower_limit(*declared_.min_round_trip_ns);
  const std::optional<Interval>& round_trip_ns = floor_.get_range_ns();
  margin_ns_ = round_trip_ns ? round_trip_ns->get_width() + unconfirmed_fall_ns_
                             : std::numeric_limits<double>::infinity();
  for (const Direction direction : kDirections) {
    min_delay_ns_[direction] = std::max(compute_floor_limit(direction), 0.0) - noise_ns_;
    unseen_delays_ns_[direction] =
        std::min(margin_ns_, std::max(floor_.get_least_margin_ns(direction), kSharpMarginNs)) / 2;
  }
  least_width_ns_ = round_trip_ns ? round_trip_ns->low - unconfirmed_fall_ns_ -
                                        min_delay_ns_[kDownstream] - min_delay_ns_[kUpstream]
                                  : 0;
}

}  // namespace synctree::estimation
