// The result of PhaseTracker: the polygon, widened to cover changes that it has not noticed yet.
#include <cmath>

#include "estimation/phase_tracker.hpp"

namespace synctree::estimation {
namespace {

/// A floor that falls by more than this, beyond the filter's own uncertainty, causes outliers.
constexpr double kMaxUndetectedFallNs = 1000;
/// The confirmed checkpoint is older only while a direction is unconfirmed.
constexpr double kUsualCheckpointAgeS = 8;
/// The rate of a younger filter is too uncertain for a prediction.
constexpr double kMinPredictingAgeS = 4;

/// Recent samples move each end of an interval inward by at most this share of its width.
constexpr double kMaxNarrowingShare = 1.0 / 3;

Interval limit_narrowing(Interval current, Interval older) {
  return current.compute_hull(older.widen(-kMaxNarrowingShare * older.get_width()));
}

}  // namespace

std::optional<PhaseEstimate> PhaseTracker::compute_phase(double time_s) const {
  PhaseBox box = compute_trusted_box(time_s);
  if (state_ == State::kAcquiring) {
    if (std::ranges::any_of(history_, &SampleHistory::empty)) return {};
    return PhaseEstimate{box.phase_ns.get_midpoint(), box.rate_ppb.clamp(0), box};
  }
  box.phase_ns = cover_undetected_changes(box);
  if (state_ == State::kTracking && older_box_.time_s - phase_start_s_ >= kMinPredictingAgeS) {
    const PhaseBox older = older_box_.extrapolate(time_s, limits_);
    box.phase_ns = limit_narrowing(box.phase_ns, older.phase_ns);
    box.rate_ppb = limit_narrowing(box.rate_ppb, older.rate_ppb);
  }
  if (is_checkpoint_settled()) {
    // A floor that falls slowly also cuts the true rate off the polygon.
    const auto& [filter, confirmed_box] = confirmed_checkpoint_;
    const double drift_ppb = limits_.max_drift_ppb_per_s *
                             std::clamp(time_s - confirmed_box.time_s, 0.0, kUsualCheckpointAgeS);
    box.rate_ppb = box.rate_ppb.compute_hull(
        Interval{-drift_ppb, drift_ppb}.shift(filter.compute_trend(time_s).rate_ppb));
  }
  const double rate_ppb = envelopes_.get_filter().compute_trend(time_s).rate_ppb;
  PhaseEstimate estimate{box.phase_ns.clamp(envelopes_.compute_phase(time_s, path_)),
                         box.rate_ppb.clamp(rate_ppb), box};
  if (possible_shift_ns_) {
    // A frequency fault keeps growing until the next check, hence the factor.
    const Interval shift_ns{2 * possible_shift_ns_->low, 2 * possible_shift_ns_->high};
    estimate.box.phase_ns = box.phase_ns + shift_ns.compute_hull({0, 0});
  }
  estimate.box.phase_ns =
      estimate.box.phase_ns.compute_hull(unexcluded_shift_ns_.shift(estimate.phase_ns));
  return estimate;
}

// What the polygon holds from a previous route may be narrower than this route allows.
double PhaseTracker::compute_held_width_ns() const {
  return confirmed_checkpoint_.box.phase_ns.get_width() + kMaxUndetectedFallNs;
}

double PhaseTracker::compute_floor_margin_ns() const {
  const bool is_margin_included =
      path_.get_least_width_ns() + path_.get_margin_ns() <= compute_held_width_ns();
  return is_margin_included && state_ != State::kAcquiring ? path_.compute_one_way_margin_ns() : 0;
}

// A change too small to empty the polygon can still cut the truth off it. So the interval is never
// narrower than samples at both floors make it, and it includes the filter's envelopes.
Interval PhaseTracker::cover_undetected_changes(const PhaseBox& box) const {
  const double held_width_ns = compute_held_width_ns();
  const double reach_ns = (held_width_ns + kMaxUndetectedFallNs) / 2;
  const double least_width_ns = std::min(path_.get_least_width_ns(), held_width_ns);
  const auto compute_range = [&](const EnvelopeFilter& filter) {
    const double phase_ns = filter.compute_center(box.time_s) +
                            path_.compute_asymmetry(filter.get_half_round_trip_ns());
    const auto compute_limit = [&](Direction direction) {
      const double min_delay_ns = path_.compute_paired_min_delay(
          direction, 2 * filter.get_half_round_trip_ns() -
                         get_floor().get_least_margin_ns(get_opposite(direction)));
      const double excess_ns =
          filter.compute_envelope(direction, box.time_s) - min_delay_ns - noise_ns_ / 4;
      return std::clamp(get_sign(direction) * excess_ns, phase_ns - reach_ns, phase_ns + reach_ns);
    };
    return Interval{compute_limit(kDownstream), compute_limit(kUpstream)};
  };
  const Interval phase_ns =
      box.phase_ns.widen(std::max(least_width_ns - box.phase_ns.get_width(), 0.0))
          .compute_hull(compute_range(envelopes_.get_filter()));
  const double undetected_fall_ns =
      kMaxUndetectedFallNs +
      ResidualLimits::kOutlierSigmas *
          std::max(envelopes_.get_sigma_ns(kUpstream), envelopes_.get_sigma_ns(kDownstream));
  if (!is_checkpoint_settled()) {
    if (unconfirmed_gap_s_) {
      return phase_ns.compute_hull(
          confirmed_checkpoint_.box.extrapolate(box.time_s, limits_).phase_ns);
    }
    // A young link's confirmed checkpoint is too poor to be of use.
    if (pending_checkpoint_.box.time_s - phase_start_s_ < kMinPredictingAgeS) return phase_ns;
    return phase_ns.compute_hull(compute_range(pending_checkpoint_.filter))
        .clamp(phase_ns.widen(undetected_fall_ns));
  }
  // A floor that falls while a burst hides the other direction moves polygon and filter alike.
  const auto compute_growth_since = [&](double start_s) {
    return PhaseBox{start_s}.extrapolate(std::max(box.time_s, start_s), limits_).phase_ns.high;
  };
  const double confirmation_s =
      std::min(get_common_confirmation_s(), unconfirmed_gap_s_.value_or(box.time_s));
  const double prediction_error_ns = compute_growth_since(
      std::max(confirmed_checkpoint_.box.time_s + kUsualCheckpointAgeS, confirmation_s));
  const double max_fall_ns =
      undetected_fall_ns + path_.get_margin_ns() + 2 * compute_growth_since(confirmation_s);
  return phase_ns
      .compute_hull(compute_range(confirmed_checkpoint_.filter).widen(prediction_error_ns))
      .clamp(phase_ns.widen(max_fall_ns));
}

PhaseBox PhaseTracker::compute_trusted_box(double time_s) const {
  // The first checkpoints are so wide that they would end a lock.
  const bool is_polygon_trusted =
      state_ != State::kDiagnosing || (is_explained_by_delay() && !is_checkpoint_settled());
  return is_polygon_trusted ? polygon_.compute_box(time_s)
                            : confirmed_checkpoint_.box.extrapolate(time_s, limits_);
}

}  // namespace synctree::estimation
