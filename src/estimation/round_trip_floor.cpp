#include "estimation/round_trip_floor.hpp"
#include <cmath>
#include <utility>

namespace synctree::estimation {
namespace {

/// Timestamp noise alone produces a margin of up to this multiple of its limit.
constexpr double kResolvedMarginFactor = 2;
/// On a steady link, one window is at best twice as sharp as all windows together.
constexpr double kSharperWindowRatio = 2.3;
/// A smaller pooled margin costs no lock, and is not worth learning the floor again.
constexpr double kMinInflatedMarginNs = 3000;

/// Equal load and bursts in one direction keep the two margins within this ratio.
constexpr double kOneSidedMarginRatio = 12;
/// A wider margin gives no deep chain a lock, and matches a queue on another route too easily.
constexpr double kMaxMatchingMarginNs = 5000;

}  // namespace

void RoundTripFloor::clear() {
  const RoundTripFloor previous = std::exchange(*this, RoundTripFloor(limits_, noise_ns_));
  saved_floor_ = previous.saved_floor_;
  flat_round_trip_ns_ = previous.flat_round_trip_ns_;
}

void RoundTripFloor::save_floor() {
  saved_floor_ = export_floor();
  if (has_flat_tail_ && saved_floor_) flat_round_trip_ns_ = saved_floor_->round_trip_ns;
}

std::optional<SavedFloor> RoundTripFloor::export_floor() const {
  if (round_trips_.get_delays().empty()) return saved_floor_;
  return SavedFloor{round_trips_.get_delays().front()};
}

void RoundTripFloor::learn_tail_shape(const PerDirection<TailHistogram>& tails) {
  // With a steep tail, half of the margin already reaches into the bulk of the distribution.
  const double distance_ns = round_trips_.compute_margin(TailShape::kQuartic, noise_ns_) / 2;
  shape_ = std::max(tails[kDownstream].compute_shape(distance_ns),
                    tails[kUpstream].compute_shape(distance_ns));
  has_flat_tail_ |= shape_ == TailShape::kQuadratic;
}

void RoundTripFloor::assume_window(const EnvelopeFit& fit) {
  preview_window(fit);
  assumed_range_ns_ = range_ns_;
}

void RoundTripFloor::preview_window(const EnvelopeFit& fit) {
  RoundTripFloor extended = *this;
  extended.add_window(fit);
  range_ns_ = extended.range_ns_;
  if (round_trips_.get_delays().empty() && !assumed_range_ns_) {
    window_margin_ns_ = fit.get_margin_ns();
  }
  least_margins_ns_ = extended.least_margins_ns_;
  flat_margin_ns_ = extended.flat_margin_ns_;
  highest_limit_ns_ = extended.highest_limit_ns_;
  resolved_limit_ns_ = extended.resolved_limit_ns_;
}

void RoundTripFloor::add_window(const EnvelopeFit& fit) {
  // Only the difference between the two directions' unseen parts moves the phase, so the less
  // sharp direction sets the margin. The sharper one must stay out of the pool: its round trips
  // all share one error, and would look like a sharp floor.
  const Direction coarser = fit.get_coarser_direction();
  std::span<const double> delays_ns = fit.envelopes[coarser].lowest.get_delays();
  // A fitted rate can make the lowest two equal, and the margin discounts only one such pair.
  if (!round_trips_.get_delays().empty() && delays_ns[1] - delays_ns[0] < 1) {
    delays_ns = delays_ns.subspan(1);
  }
  for (const double delay_ns : delays_ns) {
    round_trips_.add_delay(delay_ns + fit.envelopes[get_opposite(coarser)].delay_ns);
  }
  const double margin_ns = update_margin();
  window_margin_ns_ = fit.get_margin_ns();
  least_window_margin_ns_ = std::min(least_window_margin_ns_, window_margin_ns_);
  for (const Direction direction : kDirections) {
    least_margins_ns_[direction] =
        std::min(least_margins_ns_[direction], fit.envelopes[direction].margin_ns);
  }
  if (window_margin_ns_ <= kResolvedMarginFactor * noise_ns_) {
    resolved_limit_ns_ = std::max(resolved_limit_ns_, fit.get_round_trip_ns());
  }
  // The lowest round trip of all windows includes the extremes of the timestamp noise, for which
  // each sample's constraint is already relaxed.
  const double lowest_ns = round_trips_.get_delays().front();
  upper_limit_ns_ =
      std::min(upper_limit_ns_, fit.get_round_trip_ns() + fit.compute_max_curvature(limits_));
  const double limit_ns =
      std::max(lowest_ns - margin_ns, std::min(resolved_limit_ns_, upper_limit_ns_ + noise_ns_));
  range_ns_ = {limit_ns, std::max(limit_ns, lowest_ns)};
  curvature_ns_ = std::max(upper_limit_ns_ - range_ns_->high, 0.0);
  if (assumed_range_ns_) {
    const Interval assumed_ns =
        assumed_range_ns_->shift(std::min(range_ns_->high - assumed_range_ns_->high, 0.0));
    if (assumed_ns.low >= limit_ns) range_ns_ = assumed_ns;
  }
  highest_limit_ns_ = std::max(highest_limit_ns_, limit_ns);
}

void RoundTripFloor::apply_lower_limit(double limit_ns) {
  if (range_ns_ && range_ns_->high >= limit_ns - 2 * noise_ns_) {
    highest_limit_ns_ = std::max(highest_limit_ns_, limit_ns);
  }
}

// More samples never increase the unseen queueing. So a margin from a time when the tail was flat
// stays valid when a closer look shows that the density rises.
double RoundTripFloor::update_margin() {
  const double quadratic_ns = round_trips_.compute_margin(TailShape::kQuadratic, noise_ns_);
  if (shape_ == TailShape::kQuadratic) flat_margin_ns_ = quadratic_ns;
  // The same route needs no new test of its tail, which takes about a minute.
  if (flat_round_trip_ns_ && !has_flat_tail_ && quadratic_ns <= kMaxMatchingMarginNs &&
      std::abs(round_trips_.get_delays().front() - *flat_round_trip_ns_) <= quadratic_ns) {
    return quadratic_ns;
  }
  return std::clamp(flat_margin_ns_, quadratic_ns,
                    round_trips_.compute_margin(TailShape::kQuartic, noise_ns_));
}

double RoundTripFloor::get_one_sided_margin_ns() const {
  const auto [sharper_ns, coarser_ns] = std::ranges::minmax(least_margins_ns_);
  return coarser_ns > kOneSidedMarginRatio * sharper_ns ? coarser_ns : 0;
}

bool RoundTripFloor::is_above(const EnvelopeFit& fit) const {
  return fit.get_round_trip_ns() < highest_limit_ns_ - 2 * noise_ns_;
}

bool RoundTripFloor::has_fallen(const EnvelopeFit& fit) const {
  return fit.get_round_trip_ns() + fit.compute_max_curvature(limits_) <
         highest_limit_ns_ - 2 * noise_ns_;
}

bool RoundTripFloor::is_below(const EnvelopeFit& fit) const {
  const double margin_ns = fit.get_margin_ns();
  if (!range_ns_ || fit.get_round_trip_ns() - margin_ns <= range_ns_->low) return false;
  // A brief shorter route, or curved phase across a gap, inflates the pooled margin for good.
  const double shift_ns = compute_shift(fit) - 2 * noise_ns_;
  if (std::max(kSharperWindowRatio * margin_ns, kMinInflatedMarginNs) < range_ns_->get_width()) {
    return shift_ns >
           fit.get_tolerance_ns() + std::min(curvature_ns_, 2 * fit.compute_max_curvature(limits_));
  }
  return shift_ns > margin_ns * 3 / 4 + curvature_ns_;
}

}  // namespace synctree::estimation
