#include "source/root_alignment.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/transmit_limits.hpp"
#include "selection/common_holdover.hpp"

namespace synctree {
namespace {

/// Of a critically damped loop. An offset is up to 3.5 s older at each relay that forwards it.
constexpr double kTimeConstantS = 40;
/// A larger offset is removed at the rate for this one, and does not change the lasting rate.
constexpr double kMaxOffsetNs = 4000;
/// The part of a pause beyond this is no evidence about the offset.
constexpr double kMaxUpdateIntervalS = 1;
/// An estimate with a larger deviation is in a queue, or from a young link.
constexpr double kMaxSigmaNs = 200;

bool is_above(const HoldoverOffset& offset, const Label& label, ReferenceTime time) {
  return offset.root_time > label.origin_time && is_frozen({offset.root_time}, time);
}

std::optional<TimeEstimate> find_precise_estimate(std::span<const std::unique_ptr<Source>> sources,
                                                  const Candidate& candidate) {
  Source& source = **std::ranges::find(sources, &candidate,
                                       [](const auto& item) { return &item->get_candidate(); });
  const std::optional<SourceEstimate>& estimate = source.get_estimate();
  if (!estimate || !candidate.get_bound().is_truechimer() ||
      estimate->deviations.time_ns > kMaxSigmaNs)
    return std::nullopt;
  return source.get_fusion_offset().correct_estimate(*estimate).estimate;
}

}  // namespace

double compute_holdover_radius_ns(const Candidate* active, const TimeSet& set) {
  constexpr double kMaxRadiusRatio = 1.2;
  if (active == nullptr || !active->is_available() || set.get_radius_ns() <= kMaxTransmitBoundNs)
    return 0;
  const ParentReply& reply = active->get_reply();
  const double radius_ns = reply.status.served.time.get_radius_ns();
  return !reply.is_third_party && is_frozen(reply.status.label, reply.status.estimate.time) &&
                 radius_ns <= kMaxRadiusRatio * set.get_radius_ns()
             ? radius_ns
             : 0;
}

std::optional<HoldoverOffset> RootAlignment::find_offset(
    std::span<const std::unique_ptr<Source>> sources, const Candidate* active,
    const Candidate& parent) const {
  if (active == nullptr || !active->is_available() || !parent.is_available()) return std::nullopt;
  const SourceStatus& status = parent.get_reply().status;
  if (&parent == active) {
    return client_offset_ && is_above(*client_offset_, status.label, status.estimate.time)
               ? client_offset_
               : std::nullopt;
  }
  const ReferenceTime root_time = active->get_reply().status.label.origin_time;
  if (root_time <= status.label.origin_time || !has_better_holdover(*active, parent))
    return std::nullopt;
  const std::optional<TimeEstimate> higher = find_precise_estimate(sources, *active);
  const std::optional<TimeEstimate> lower = find_precise_estimate(sources, parent);
  if (!higher || !lower) return std::nullopt;
  const double offset_ns = to_nanoseconds(higher->extrapolate(lower->anchor).time - lower->time);
  return HoldoverOffset{root_time, static_cast<float>(offset_ns)};
}

double RootAlignment::update_rate_ppb(MonotonicTime now, bool is_root, const Label& label,
                                      const TimeSet& set) {
  const double elapsed_s = to_seconds(now - std::exchange(update_time_, now));
  if (!is_root) return proportional_ppb_ = 0;
  // Leaving the middle of a narrower set would take radios off the air sooner.
  const bool follows_clients = client_offset_ && set.get_radius_ns() > kMaxTransmitBoundNs &&
                               is_above(*client_offset_, label, set.get_origin());
  const double offset_ns = follows_clients ? client_offset_->offset_ns : 0;
  const double proportional_ppb =
      std::clamp(offset_ns, -kMaxOffsetNs, kMaxOffsetNs) / kTimeConstantS;
  const double integral_ppb =
      std::abs(offset_ns) <= kMaxOffsetNs
          ? proportional_ppb * std::min(elapsed_s, kMaxUpdateIntervalS) / (4 * kTimeConstantS)
          : 0;
  return proportional_ppb - std::exchange(proportional_ppb_, proportional_ppb) + integral_ppb;
}

}  // namespace synctree
