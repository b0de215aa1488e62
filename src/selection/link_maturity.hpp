// How far a link's learned floor can be trusted: its age, and the signs of a standing queue.
#pragma once

#include <limits>

#include "estimation/link_estimator.hpp"

namespace synctree {

/// A floor that includes a standing one-way queue displaces the time by half of the queue's delay.
/// See journal/start-up-queues.md.
class LinkMaturity {
 public:
  explicit LinkMaturity(const PathLimits& path)
      : relies_on_floor_(path.max_asymmetry_ns && !path.min_round_trip_ns) {}

  /// Records a round trip that the link has had, in this or an earlier process.
  void record_round_trip(double round_trip_ns);
  /// `offer` is composed from the map of `estimator`.
  void record_offer(MonotonicTime now, const TimeMap& offer, const LinkEstimator& estimator,
                    double phase_budget_ns);
  /// Widens `offer` to `held` if they differ by what the rise of the floor would cause as a queue.
  void cover_queue(const TimeMap& held, TimeMap& offer);
  /// A link keeps its time when one floor falls, which is wrong if the first floor was a queue.
  /// Returns true if `estimator` has done so, without a `held` clock or against it.
  [[nodiscard]] bool has_left_start_up_queue(const TimeMap& last_offer,
                                             const LinkEstimator& estimator,
                                             const std::optional<TimeMap>& held) const;

  [[nodiscard]] Duration get_age(MonotonicTime now) const { return now - first_offer_time_; }
  /// Returns for how long the offers' intervals have been well within the budget, if centered.
  [[nodiscard]] Duration get_narrow_duration(MonotonicTime now) const {
    return now - std::max(first_offer_time_, wide_offer_time_);
  }
  /// Returns whether the samples suggest that the learned floor includes a standing queue.
  [[nodiscard]] bool is_queue_suspected() const { return is_queue_suspected_; }

 private:
  MonotonicTime first_offer_time_ = MonotonicTime::max();
  MonotonicTime wide_offer_time_ = MonotonicTime::min();
  double lowest_round_trip_ns_ = std::numeric_limits<double>::infinity();
  double symmetric_round_trip_ns_ = 0;  ///< The floor when the route last counted as symmetric.
  double queue_error_ns_ = 0;  ///< Half of the difference of those two; 0 if it is negligible.
  bool relies_on_floor_;
  double one_sided_margin_ns_ = 0;  ///< 0 once the link has counted a fault.
  bool is_queue_suspected_ = false;
  bool is_queue_confirmed_ = false;  ///< `cover_queue` widened the last offer.
};

}  // namespace synctree
