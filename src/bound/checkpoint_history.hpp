// The node's own earlier sets: what it falls back on when a source turns out to be wrong.
#pragma once

#include <vector>

#include "bound/clock_set.hpp"
#include "core/working_set.hpp"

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
    const Checkpoint& newest = pending_.empty() ? checkpoint_ : pending_.back();
    if (pending.time < newest.time + kPeriod) return;
    const double aged_radius_ns = newest.set.extrapolate(pending.set.get_anchor()).get_radius_ns();
    if (std::abs(pending.set.get_radius_ns() - aged_radius_ns) > kMinChangeNs)
      pending_.push_back(pending);
  }

  void promote_pending(MonotonicTime now) {
    for (; !pending_.empty() && now >= pending_[0].time + kHorizon;
         pending_.erase(pending_.begin())) {
      checkpoint_ = pending_[0];
    }
  }

  void roll_back() { pending_.clear(); }
  void describe_working_set(WorkingSet& working_set) const {
    if (pending_.empty()) return;
    working_set.add_object(pending_.front().time);
    working_set.add_object(pending_.back().time);
  }

 private:
  static constexpr Duration kPeriod = 1s;
  static constexpr double kMinChangeNs = 0.01;

  Checkpoint checkpoint_;
  std::vector<Checkpoint> pending_;  ///< The oldest first.
};

}  // namespace synctree
