// Delays a first lock, which no slew can undo, while other sources may still outvote it.
#pragma once

#include <set>
#include <utility>

#include "selection/candidate.hpp"

namespace synctree {

class FirstLockGate {
 public:
  /// `identity` is that of this node's port.
  explicit FirstLockGate(ClockIdentity identity) : identity_(identity) {}

  /// Returns whether a source `is_ready`, and a majority has a narrow vote or a horizon has passed.
  /// A wide set agrees with everyone, and a parent that has not locked yet may still vote.
  [[nodiscard]] bool update_readiness(MonotonicTime now, const CandidateList& candidates,
                                      bool (Candidate::*is_ready)()
                                          const = &Candidate::is_within_budget);
  /// Returns whether a radio may still delay its first step for a better estimate.
  [[nodiscard]] bool awaits_accuracy(MonotonicTime now) const;
  void reset() { *this = FirstLockGate{identity_}; }

 private:
  void record_comparisons(MonotonicTime now, const CandidateList& candidates);

  ClockIdentity identity_;
  MonotonicTime wait_start_ = MonotonicTime::max();
  /// The ordered pairs of sources that were narrow at one instant, and still have their votes.
  std::set<std::pair<const Candidate*, const Candidate*>> comparisons_;
};

/// Returns whether `standby` may soon be averaged with `active`: it does not serve yet, or it
/// names the same grandmaster.
[[nodiscard]] bool may_gain_weight(MonotonicTime now, const Candidate& standby,
                                   const Candidate& active);

/// Returns what the relay with `identity` reports in its link-only replies.
[[nodiscard]] AwaitedRelay find_awaited_relay(MonotonicTime now, const CandidateList& candidates,
                                              ClockIdentity identity);

}  // namespace synctree
