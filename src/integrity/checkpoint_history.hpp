// The node's own earlier sets: what it falls back on when a source turns out to be wrong.
#pragma once

#include <vector>

#include "core/working_set.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

struct Checkpoint {
  TimeSet set;
  MonotonicTime time;  ///< When the sources gave `set`.

  friend bool operator==(const Checkpoint&, const Checkpoint&) = default;
};

class CheckpointHistory {
 public:
  explicit CheckpointHistory(const Checkpoint& checkpoint) : checkpoint_(checkpoint) {}

  /// Returns the newest set that has outlasted a horizon, or else the first one.
  [[nodiscard]] const Checkpoint& get_checkpoint() const { return checkpoint_; }

  /// Keeps at most one set a second, and only if it is more than its predecessor, aged.
  void add_pending(const Checkpoint& pending) {
    const Checkpoint& newest = pending_.empty() ? checkpoint_ : pending_.back().checkpoint;
    if (pending.time < newest.time + kPeriod) return;
    const double aged_radius_ns = newest.set.extrapolate(pending.set.get_anchor()).get_radius_ns();
    if (std::abs(pending.set.get_radius_ns() - aged_radius_ns) > kMinChangeNs)
      pending_.push_back({pending, observed_duration_ + kHorizon});
  }

  /// A horizon counts only time in which a source could have withdrawn. `elapsed` is more of that.
  void promote_pending(Duration elapsed) {
    observed_duration_ += elapsed;
    for (; !pending_.empty() && observed_duration_ >= pending_[0].promotion_duration;
         pending_.erase(pending_.begin())) {
      checkpoint_ = pending_[0].checkpoint;
    }
  }

  void roll_back() { pending_.clear(); }
  void describe_working_set(WorkingSet& working_set) const {
    if (pending_.empty()) return;
    working_set.add_object(pending_.front().promotion_duration);
    working_set.add_object(pending_.back().checkpoint.time);
  }

 private:
  struct PendingCheckpoint {
    Checkpoint checkpoint;
    Duration promotion_duration;  ///< The value of `observed_duration_` that promotes it.
  };

  static constexpr Duration kPeriod = 1s;
  static constexpr double kMinChangeNs = 0.01;

  Checkpoint checkpoint_;
  Duration observed_duration_{};
  std::vector<PendingCheckpoint> pending_;  ///< The oldest first.
};

}  // namespace synctree
