// A link's set on a surveyed floor, and what remains of it when that floor is refuted.
#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "bound/phase_set.hpp"

namespace synctree {

using LinkConstraint = PhaseSet<RemoteTime>::Constraint;

/// A shorter route that a queue in one direction hides would move the set. So a constraint is
/// committed only once later packets of the other direction have come near the set's edge.
class SurveyedSet {
 public:
  SurveyedSet(PhaseSet<RemoteTime> proven_set, Duration window)
      : set_(std::move(proven_set)), snapshot_period_(window / kSnapshotsPerWindow) {}

  /// Adds one packet's constraints on the declared and on the surveyed floor. `period` is the time
  /// between requests. Returns false if the set contradicts a constraint.
  [[nodiscard]] bool add_constraints(const LinkConstraint& proven, const LinkConstraint& surveyed,
                                     Duration period);

  [[nodiscard]] const PhaseSet<RemoteTime>& get_set() const { return set_; }
  /// Returns the set of one window ago, before any change of route that a queue could have hidden.
  /// It needs one successful `add_constraints`.
  [[nodiscard]] LinkSet get_earlier_set() const { return snapshots_.front(); }

 private:
  static constexpr int kSnapshotsPerWindow = 4;

  struct PendingConstraint {
    LinkConstraint constraint;
    int confirmation_count = 0;
  };

  PhaseSet<RemoteTime> set_;
  PerDirection<std::vector<PendingConstraint>> pending_;
  Duration snapshot_period_;
  boost::circular_buffer<LinkSet> snapshots_{kSnapshotsPerWindow + 1};
};

}  // namespace synctree
