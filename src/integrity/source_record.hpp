// The state of a source that outlives its link, a reload and the process.
#pragma once

#include "core/data_sets.hpp"
#include "integrity/refusal.hpp"
#include "proof/served_time.hpp"
#include "proof/source_limits.hpp"

namespace synctree {

/// Why a source is a suspect. The last two are refusals.
enum class FalsetickerReason : std::uint8_t {
  kNone,
  kBrokenLimits,      ///< Its set became empty.
  kMissedCheckpoint,  ///< Its set was disjoint from the checkpoint, or from truechimers.
  kOutvoted,          ///< Its set was disjoint from the majority before the first lock.
};

[[nodiscard]] constexpr const char* to_string(FalsetickerReason reason) {
  constexpr std::array kNames{"none", "broken_limits", "missed_checkpoint", "outvoted"};
  return kNames.at(static_cast<std::size_t>(reason));
}

/// Round trips of at most `max_round_trip_ns` have refuted `min_round_trip_ns`.
struct LoweredFloor {
  double min_round_trip_ns = 0;
  double max_round_trip_ns = 0;

  friend bool operator==(const LoweredFloor&, const LoweredFloor&) = default;
};

/// The part that refers to no clock, and so also outlives a loss of time and a power cycle.
struct SourceEvidence {
  std::uint64_t key = 0;               ///< Identifies the parent's address.
  std::optional<SourceLimits> limits;  ///< Releases up to 0.6.0 stored none.
  std::optional<std::uint8_t> revocation_count;
  std::optional<Refusal> refusal;
  std::optional<LoweredFloor> lowered_floor;
  bool has_answered = false;
  /// Of the parent's last reply. The alignment keeps it out of the padding of older files.
  alignas(8) std::optional<LimitSummary> limit_summary;

  friend bool operator==(const SourceEvidence&, const SourceEvidence&) = default;
};

struct SourceRecord {
  SourceEvidence evidence;
  /// After a restart of the set, the old one until there is a new one.
  std::optional<TimeSet> set;
  ClockIdentity grandmaster = 0;
  std::uint16_t steps_removed = 0;
  std::optional<std::uint8_t> withdrawal_count;
  FalsetickerReason falseticker_reason = FalsetickerReason::kNone;
  bool is_first_set = true;
  bool trusts_parent_suspect = false;  ///< Rule 6.
  bool is_used = false;              ///< It has narrowed the node's set since its last revocation.
  bool is_revoked = false;           ///< It has no set from after its last revocation.
  bool has_open_refutation = false;  ///< As in `LinkBound`.
  bool is_disagreeing = false;       ///< With another truechimer, when it was last current.
  /// Its sets reflect every revocation above it until this time.
  MonotonicTime chain_time = MonotonicTime::min();
  MonotonicTime floor_change_time = MonotonicTime::min();
  double floor_ns = 0;                        ///< At the last update without a refuted floor.
  std::optional<Interval> earlier_floors_ns;  ///< Those that changed since the checkpoint.
  /// What a node that uses this source must cover: the parent's suspects, and a refuted survey.
  std::optional<TimeSet> inherited_cover;
  /// The time that the parent follows, while it serves a wider set.
  std::optional<TimeSet> followed_set;
  /// What the node knew when this source or its parent last had an open contradiction.
  std::optional<TimeSet> contradicted_set;
  /// The refused time, from before the set restarted.
  std::optional<TimeSet> refused_set;
  /// What the set that became empty implied for one horizon earlier. After a step of a refused
  /// source, the refused time less its measured offset.
  std::optional<TimeSet> expected_set;
  /// Rule 9: how far its time probably moved at `step_time`, if that was too little for a refusal.
  double step_ns = 0;
  MonotonicTime step_time = MonotonicTime::min();

  [[nodiscard]] std::uint64_t get_key() const { return evidence.key; }
  [[nodiscard]] auto list_sets() {
    return std::array{&set,         &inherited_cover, &followed_set, &contradicted_set,
                      &refused_set, &expected_set};
  }

  /// Leaves out a refusal that the rules would end without the node's time anyway.
  [[nodiscard]] SourceEvidence export_evidence() const {
    SourceEvidence exported = evidence;
    if (falseticker_reason != FalsetickerReason::kMissedCheckpoint ||
        (evidence.refusal && evidence.refusal->is_adoptable)) {
      exported.refusal.reset();
    }
    return exported;
  }

  [[nodiscard]] static SourceRecord from_evidence(SourceEvidence saved) {
    if (saved.refusal) saved.refusal->is_inherited = saved.refusal->is_corroborated = true;
    return {.evidence = saved,
            .falseticker_reason =
                saved.refusal ? FalsetickerReason::kMissedCheckpoint : FalsetickerReason::kNone,
            .is_used = saved.has_answered};
  }

  friend bool operator==(const SourceRecord&, const SourceRecord&) = default;
};

}  // namespace synctree
