// One clock as a function of another, with no reference to true time.
#pragma once

#include <optional>

#include "proof/clock_set.hpp"

namespace synctree {

/// Its rates contain the whole instantaneous rate, which widens only by the drift limit. So two
/// relations of the same clocks intersect, however each splits a rate into a slow and a fast part.
using Relation = LinkSet;

/// Relations beyond these limits are discarded, which bounds the second-order terms.
inline constexpr double kMaxRelationRatePpb = 5e6;
inline constexpr double kMaxRelationErrorNs = 1e9;
/// Exceeds every power up to the fourth of a ratio of two clocks' seconds within those limits.
inline constexpr double kSecondOrderFactor = 1.03;

template <typename Result, typename Time>
[[nodiscard]] constexpr Result cast_time(Time time) {
  return Result{time.time_since_epoch()};
}

/// Returns the relation with `error_ns` centered on its origin. Empty beyond the limits above.
[[nodiscard]] std::optional<Relation> make_relation(OscillatorTime anchor, RemoteTime origin,
                                                    Interval error_ns, Interval rate_ppb,
                                                    double drift_ppb_per_s, Assurance assurance);

template <typename TargetTime>
[[nodiscard]] std::optional<Relation> make_relation(const ClockSet<TargetTime>& set) {
  return make_relation(set.get_anchor(), cast_time<RemoteTime>(set.get_origin()),
                       set.compute_error_ns(set.get_origin()),
                       set.get_rate_ppb().widen(set.get_limits().max_wander_ppb),
                       set.get_limits().max_drift_ppb_per_s, set.get_assurance());
}

/// Returns z(x) from `first`, which is y(x), and `second`, which is z(y).
[[nodiscard]] std::optional<Relation> compose_relations(const Relation& first,
                                                        const Relation& second);
/// Returns x(y) from y(x).
[[nodiscard]] std::optional<Relation> invert_relation(const Relation& relation);

/// Combines relations of the same two clocks, which have one anchor.
class RelationCombiner {
 public:
  explicit RelationCombiner(const Relation& first) : intersection_(first), hull_(first) {}

  void add_relation(const Relation& relation);
  /// Returns their intersection. If that is empty, a limit is broken, and it returns their hull.
  [[nodiscard]] const Relation& get_result() const {
    return intersection_ ? *intersection_ : hull_;
  }

 private:
  std::optional<Relation> intersection_;
  Relation hull_;
};

}  // namespace synctree
