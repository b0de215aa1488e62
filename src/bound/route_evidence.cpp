#include "bound/route_evidence.hpp"

#include <algorithm>
#include <utility>

#include "bound/floor_survey.hpp"

namespace synctree {
namespace {

/// Jitter alone widens a set by up to this multiple of its mean excess, plus `kNearFloorNs`.
constexpr double kMaxWidthRatio = 2;
/// An oscillator at its limits hides a rise of the round trip of up to a block's `bend_ns`.
constexpr double kMaxIgnoredBendNs = 500;

}  // namespace

void RouteEvidence::add_width(Duration period, double excess_width_ns,
                              const GapLimits& gap_limits) {
  if (is_verified_ || !gap_limits_) gap_limits_ = gap_limits;
  excess_width_ns -= accepted_rise_ns_;
  const double limit_ns = kNearFloorNs + kMaxWidthRatio * compute_usual_width_ns();
  pending_widths_.integral_ns_s += std::clamp(excess_width_ns, 0.0, limit_ns) * to_seconds(period);
  pending_widths_.duration_s += to_seconds(period);
  ++unmatched_count_;
  narrow_count_ = excess_width_ns <= limit_ns ? narrow_count_ + 1 : 0;
  is_verified_ &= narrow_count_ > 0;
}

double RouteEvidence::compute_usual_width_ns() const {
  return usual_widths_.duration_s > 0 ? usual_widths_.integral_ns_s / usual_widths_.duration_s : 0;
}

bool RouteEvidence::matches_route(const RoundTrip& round_trip) const {
  const double gap_ns = round_trip.gap_ns - accepted_rise_ns_;
  if (!gap_limits_ || gap_ns - round_trip.bend_ns > gap_limits_->max_fitted_gap_ns) return false;
  // `max_gap_ns` can be from a higher exchange rate or a rare short block, with less `bend_ns`.
  return gap_ns <= gap_limits_->max_gap_ns ||
         round_trip.bend_ns <= std::min(compute_usual_width_ns(), kMaxIgnoredBendNs);
}

void RouteEvidence::add_gaps(const ExchangeBlocks::RoundTrips& round_trips) {
  for (std::size_t index = 0; index < round_trips.size(); ++index) {
    if (matches_route(round_trips[index])) add_match(kBlockSizes[index]);
  }
}

void RouteEvidence::add_agreement() {
  if (narrow_count_ > 0) add_match(1);
}

void RouteEvidence::check_rise(double rise_ns) {
  if (rise_ns >= accepted_rise_ns_ / 2) return;
  accepted_rise_ns_ = 0;
  is_verified_ = false;
  narrow_count_ = 0;
}

void RouteEvidence::add_match(std::size_t exchange_count) {
  is_verified_ |= exchange_count <= narrow_count_;
  const WidthSum widths = std::exchange(pending_widths_, {});
  if (std::exchange(unmatched_count_, 0) > kBlockSizes.back()) return;
  usual_widths_.integral_ns_s += widths.integral_ns_s;
  usual_widths_.duration_s += widths.duration_s;
}

}  // namespace synctree
