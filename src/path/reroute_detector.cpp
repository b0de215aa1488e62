#include "path/reroute_detector.hpp"

#include <utility>

namespace synctree {
namespace {

/// Longer than the delay of any packet that a link accepts.
constexpr double kMaxOffsetNs = 1e12;

}  // namespace

bool RerouteDetector::add_constraint(const LinkConstraint& constraint,
                                     const PhaseSet<RemoteTime>& link_set) {
  if (!route_set_) {
    // The rates of the previous `route_set_` may include a part of the reroute.
    const LinkSet box = link_set.compute_box(constraint.anchor);
    route_set_.emplace(LinkSet{constraint.anchor, constraint.time, Interval{}.widen(kMaxOffsetNs),
                               box.get_rate_ppb(), box.get_limits()});
  }
  if (route_set_->apply_constraint(constraint, Assurance::kSurveyed)) return true;
  route_set_.reset();
  if (std::exchange(shortened_direction_, constraint.direction) != constraint.direction)
    empty_times_.clear();
  empty_times_.push_back(constraint.anchor);
  return !empty_times_.full() || empty_times_.back() - empty_times_.front() >= kHorizon;
}

}  // namespace synctree
