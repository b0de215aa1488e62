// The state of a source that outlives its link, a reload and the process.
#pragma once

#include <functional>

#include "core/data_sets.hpp"
#include "integrity/source_state.hpp"
#include "integrity/step_tracker.hpp"
#include "path/lowered_floor.hpp"
#include "proof/premises.hpp"
#include "proof/served_time.hpp"
#include "proof/source_limits.hpp"

namespace synctree {

/// The part that refers to no clock, and so also outlives a loss of time and a power cycle.
struct SourceEvidence {
  std::uint64_t key = 0;               ///< Identifies the parent's address.
  std::optional<SourceLimits> limits;  ///< Releases up to 0.6.0 stored none.
  std::optional<ParentPremises> premises;
  std::optional<Refusal> refusal;
  std::optional<LoweredFloor> lowered_floor;
  bool has_answered = false;

  friend bool operator==(const SourceEvidence&, const SourceEvidence&) = default;
};

struct SourceRecord {
  // These five are those of `SourceEvidence`.
  std::uint64_t key = 0;
  std::optional<SourceLimits> limits;
  std::optional<ParentPremises> premises;
  std::optional<LoweredFloor> lowered_floor;
  bool has_answered = false;

  SourceState state;
  /// After a restart of the set, the old one until there is a new one.
  std::optional<TimeSet> set;
  ClockIdentity grandmaster = 0;
  std::uint16_t steps_removed = 0;
  std::optional<std::uint8_t> withdrawal_count;
  bool is_first_set = true;
  bool trusts_parent_suspect = false;  ///< Rule 6.
  bool is_used = false;              ///< It has narrowed the node's set since its last revocation.
  bool is_revoked = false;           ///< It has no set from after its last revocation.
  bool has_open_refutation = false;  ///< As in `LinkBound`.
  /// Its sets reflect every revocation above it until this time.
  MonotonicTime chain_time = MonotonicTime::min();
  MonotonicTime floor_change_time = MonotonicTime::min();
  double floor_ns = 0;                        ///< At the last update without a refuted floor.
  std::optional<Interval> earlier_floors_ns;  ///< Those that changed since the checkpoint.
  /// What a node that uses this source must cover: the parent's suspects, and a refuted survey.
  std::optional<TimeSet> inherited_hull;
  /// The time that the parent follows, while it serves a wider set.
  std::optional<TimeSet> followed_set;
  /// What the node knew when this source or its parent last had an open contradiction.
  std::optional<TimeSet> contradicted_set;
  MeasuredStep step;

  /// Null unless the source is in that `State`.
  template <typename State>
  [[nodiscard]] State* find_state() {
    return std::get_if<State>(&state);
  }
  template <typename State>
  [[nodiscard]] const State* find_state() const {
    return std::get_if<State>(&state);
  }
  [[nodiscard]] Refusal* find_refusal() {
    return find_state<Refused>() != nullptr ? &find_state<Refused>()->refusal : nullptr;
  }
  [[nodiscard]] const Refusal* find_refusal() const {
    return find_state<Refused>() != nullptr ? &find_state<Refused>()->refusal : nullptr;
  }
  /// Empty for a truechimer.
  [[nodiscard]] std::optional<TimeSet> get_expected_set() const;
  void discard_expected_set();
  /// Replaces each set of the record with `convert_set(set)`.
  void convert_sets(const std::function<TimeSet(const TimeSet&)>& convert_set);

  /// Leaves out a refusal that the rules would end without the node's time anyway.
  [[nodiscard]] SourceEvidence export_evidence() const;
  [[nodiscard]] static SourceRecord from_evidence(const SourceEvidence& evidence);

  friend bool operator==(const SourceRecord&, const SourceRecord&) = default;
};

}  // namespace synctree
