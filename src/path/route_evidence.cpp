#include "path/route_evidence.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "path/floor_survey.hpp"

namespace synctree {
namespace {

/// Jitter alone widens a set by up to this multiple of its mean excess, plus `kNearFloorNs`.
constexpr double kMaxWidthRatio = 2;
/// An oscillator at its limits hides a rise of the round trip of up to a block's `bend_ns`.
constexpr double kMaxIgnoredBendNs = 500;
/// Steady jitter also makes a set wide at times, but not this multiple of the limit.
constexpr double kMaxJitterWidthRatio = 2;
/// One block's fitted gap may exceed the tracked gap by this multiple of the timestamp errors,
/// because it includes more queueing than the lowest of many blocks.
constexpr double kMatchToleranceRatio = 1.5;
/// The gaps of a shorter route pass the tracked gap as they fall, so one match is no evidence.
constexpr std::ptrdiff_t kMinMatchCount = 2;
/// Within this many exchanges, the floor of a quiet link recurs and decides instead.
constexpr std::size_t kMinProvisionalExchangeCount = 16;

}  // namespace

void RouteEvidence::add_width(Duration period, double excess_width_ns,
                              const GapLimits& gap_limits) {
  if (is_confirmed() || !gap_limits_) gap_limits_ = gap_limits;
  excess_width_ns -= accepted_rise_ns_;
  const double mean_ns =
      usual_widths_.duration_s > 0 ? usual_widths_.integral_ns_s / usual_widths_.duration_s : 0;
  const double limit_ns = kNearFloorNs + kMaxWidthRatio * mean_ns;
  pending_widths_.integral_ns_s += std::clamp(excess_width_ns, 0.0, limit_ns) * to_seconds(period);
  pending_widths_.duration_s += to_seconds(period);
  ++unmatched_count_;
  ++narrow_count_;
  if (excess_width_ns > limit_ns) end_verification();
  if (excess_width_ns > kMaxJitterWidthRatio * limit_ns) fitted_gaps_ = {};
}

void RouteEvidence::end_verification() {
  state_ = State::kUnverified;
  has_matching_block_ = false;
  narrow_count_ = 0;
}

std::optional<Interval> RouteEvidence::find_matching_gaps_ns() const {
  const GapLimits& limits = gap_limits_.value();
  if (!limits.tracked_gap_ns) return std::nullopt;
  return Interval{-limits.tolerance_ns, kMatchToleranceRatio * limits.tolerance_ns}.shift(
      *limits.tracked_gap_ns + accepted_rise_ns_);
}

void RouteEvidence::add_gaps(const ExchangeBlocks::RoundTrips& round_trips) {
  if (!gap_limits_) return;
  fitted_gaps_.add_exchange(round_trips);
  const std::optional<Interval> matching_gaps_ns = find_matching_gaps_ns();
  for (std::size_t index = 0; index < round_trips.size(); ++index) {
    const RoundTrip& block = round_trips[index];
    const bool is_match = matching_gaps_ns && block.bend_ns <= kMaxIgnoredBendNs &&
                          matching_gaps_ns->contains(block.get_fitted_gap_ns());
    has_matching_block_ |= is_match && kBlockSizes[index] <= narrow_count_;
    if (is_match || block.gap_ns - accepted_rise_ns_ <= gap_limits_->max_gap_ns)
      update_usual_width();
  }
  if (matching_gaps_ns && has_matching_block_ && !is_confirmed())
    state_ = evaluate_gaps(*matching_gaps_ns);
}

RouteEvidence::State RouteEvidence::evaluate_gaps(const Interval& matching_gaps_ns) const {
  const GapLimits& limits = gap_limits_.value();
  if (const std::optional<double> gap_ns =
          fitted_gaps_.find_recurring_gap_ns(limits.tolerance_ns)) {
    const double change_ns = *gap_ns - accepted_rise_ns_ - limits.tracked_gap_ns.value();
    return std::abs(change_ns) <= limits.tolerance_ns ? State::kConfirmed : State::kUnverified;
  }
  return narrow_count_ >= kMinProvisionalExchangeCount &&
                 fitted_gaps_.count_blocks(matching_gaps_ns.low) == 0 &&
                 fitted_gaps_.count_blocks(matching_gaps_ns.high) >= kMinMatchCount
             ? State::kProvisional
             : State::kUnverified;
}

void RouteEvidence::add_agreement() {
  if (narrow_count_ == 0) return;
  state_ = State::kConfirmed;
  update_usual_width();
}

void RouteEvidence::check_rise(double rise_ns) {
  if (rise_ns >= accepted_rise_ns_ / 2) return;
  accepted_rise_ns_ = 0;
  end_verification();
  fitted_gaps_ = {};
}

void RouteEvidence::update_usual_width() {
  const WidthSum widths = std::exchange(pending_widths_, {});
  if (std::exchange(unmatched_count_, 0) > kBlockSizes.back()) return;
  usual_widths_.integral_ns_s += widths.integral_ns_s;
  usual_widths_.duration_s += widths.duration_s;
}

}  // namespace synctree
