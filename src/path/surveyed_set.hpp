// A link's set on a surveyed floor, and what remains of it when that floor is refuted.
#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "path/delay_limits.hpp"

namespace synctree {

/// A shorter route that a queue in one direction hides would move the set. So a constraint is
/// committed only once a packet of the other direction, in the same exchange or a later one, has
/// come near the set's edge.
class SurveyedSet {
 public:
  SurveyedSet(PhaseSet<RemoteTime> proven_set, Duration window)
      : set_(std::move(proven_set)), snapshot_period_(window / kSnapshotsPerWindow) {}

  /// Adds one packet's constraints on the declared and on the surveyed floor.
  /// Returns false if the set contradicts the former.
  [[nodiscard]] bool add_constraints(const LinkConstraint& proven, const LinkConstraint& surveyed);
  /// Commits what the packets since the last call confirm. Returns false on a contradiction.
  [[nodiscard]] bool commit_exchange();
  /// Applies what is confirmed already. Returns false on a contradiction.
  [[nodiscard]] bool apply_constraint(const LinkConstraint& constraint) {
    return set_.apply_constraint(constraint, Assurance::kSurveyed);
  }
  /// Widens the phase by `max_jump_ns`, and keeps the rate. `time` is that of the last exchange.
  void cover_jump(OscillatorTime time, double max_jump_ns);

  [[nodiscard]] const PhaseSet<RemoteTime>& get_set() const { return set_; }
  /// Returns the set of one window ago, before any change of route that a queue could have hidden.
  /// It needs one successful `add_constraints`.
  [[nodiscard]] LinkSet get_earlier_set() const { return snapshots_.front(); }

 private:
  static constexpr int kSnapshotsPerWindow = 4;

  PhaseSet<RemoteTime> set_;
  PerDirection<std::vector<LinkConstraint>> pending_;
  PerDirection<bool> is_confirmed_{};
  Duration snapshot_period_;
  boost::circular_buffer<LinkSet> snapshots_{kSnapshotsPerWindow + 1};
};

}  // namespace synctree
