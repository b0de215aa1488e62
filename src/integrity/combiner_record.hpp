// The state of a source combiner that outlives the process, and the part that outlives a power
// cycle.
#pragma once

#include <vector>

#include "integrity/checkpoint_history.hpp"
#include "integrity/source_record.hpp"
#include "proof/served_time.hpp"

namespace synctree {

/// A combiner remembers the refusals of this many parents that are no longer configured.
inline constexpr std::size_t kMaxRemovedSourceCount = 16;

struct CombinerState {
  MonotonicTime first_lock_time;
  ClockIdentity grandmaster = 0;    ///< Of the truechimer that the node followed last.
  std::uint16_t steps_removed = 0;  ///< Likewise.
  std::uint8_t withdrawal_count = 0;
  /// A checkpoint from before this time proves nothing, and serves only to find suspects.
  MonotonicTime revocation_time = MonotonicTime::min();
  std::uint32_t reset_count = 0;  ///< Of a grandmaster's locked clock.

  void count_withdrawal() {
    withdrawal_count = static_cast<std::uint8_t>(1 + withdrawal_count % UINT8_MAX);
  }

  friend bool operator==(const CombinerState&, const CombinerState&) = default;
};

struct CombinerEvidence {
  std::uint8_t withdrawal_count = 0;
  std::vector<SourceEvidence> sources;
  std::uint32_t reset_count = 0;

  /// Returns whether a start from `stored` would miss a refusal, a refutation, a withdrawal, a
  /// reset or an edit, or restore one that has ended.
  [[nodiscard]] bool outdates(const std::optional<CombinerEvidence>& stored) const;

  friend bool operator==(const CombinerEvidence&, const CombinerEvidence&) = default;
};

struct CombinerRecord {
  std::optional<Checkpoint> checkpoint;  ///< Empty before the first lock, and on a grandmaster.
  CombinerState state;
  std::vector<SourceRecord> sources;
  std::optional<TimeSet> syntonized_set;  ///< See `SyntonizedSet::get_set`.

  [[nodiscard]] CombinerEvidence export_evidence() const;
  [[nodiscard]] static CombinerRecord from_evidence(const CombinerEvidence& evidence);

  friend bool operator==(const CombinerRecord&, const CombinerRecord&) = default;
};

}  // namespace synctree
