// Chooses the point of the node's set toward which the clock is steered.
#pragma once

#include "bound/clock_set.hpp"

namespace synctree {

/// A source's estimate, and its set as a measure of that estimate's quality.
struct SourceEstimate {
  TimeEstimate estimate;
  TimeSet set;
};

class Steering {
 public:
  explicit Steering(const std::optional<TimeEstimate>& estimate = {}) : estimate_(estimate) {}

  /// Moves the estimate toward that of the followed `source`, or holds it without one.
  /// Returns it at the anchor of the node's `set`.
  [[nodiscard]] TimeEstimate update_estimate(const TimeSet& set,
                                             const std::optional<SourceEstimate>& source);

 private:
  std::optional<TimeEstimate> estimate_;
};

}  // namespace synctree
