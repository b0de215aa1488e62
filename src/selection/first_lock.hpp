// Delays a first lock, which no slew can undo, while other sources may still outvote it.
#pragma once

#include <algorithm>

#include "selection/candidate.hpp"

namespace synctree {

class FirstLockGate {
 public:
  /// Returns whether a majority is within the budget, or one source has been for a horizon.
  /// A wide set agrees with everyone, and a parent that has not locked yet denies its grant.
  [[nodiscard]] bool update_readiness(MonotonicTime now, const CandidateList& candidates,
                                      bool (Candidate::*is_narrow)()
                                          const = &Candidate::is_within_budget) {
    const auto narrow_count = std::ranges::count_if(candidates, is_narrow);
    const auto answering_count = std::ranges::count_if(candidates, [](const Candidate* candidate) {
      return candidate->is_answering() &&
             candidate->get_bound().get_falseticker_reason() != FalsetickerReason::kBrokenLimits;
    });
    // A parent is also pending from its grant until its first reply.
    const auto pending_count = std::ranges::count_if(candidates, [now](const Candidate* candidate) {
      return candidate->get_condition() == SourceCondition::kDenied ||
             (!candidate->is_answering() && candidate->get_session().get_service().is_granted(now));
    });
    if (narrow_count == 0) return false;
    wait_start_ = std::min(wait_start_, now);
    return (2 * narrow_count > answering_count &&
            2 * narrow_count >= answering_count + pending_count) ||
           now >= wait_start_ + kHorizon;
  }

 private:
  MonotonicTime wait_start_ = MonotonicTime::max();
};

}  // namespace synctree
