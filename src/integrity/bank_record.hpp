// The state of a source bank that outlives the process, and the part that outlives a power cycle.
#pragma once

#include <vector>

#include "integrity/checkpoint_history.hpp"
#include "integrity/source_record.hpp"
#include "proof/served_time.hpp"

namespace synctree {

/// A bank remembers the refusals of this many parents that are no longer configured.
inline constexpr std::size_t kMaxRemovedSourceCount = 16;

/// No false declaration moves the time by more than the largest `tai_offset_s`.
inline constexpr double kMaxDeclarationErrorNs = 256e9;

struct BankState {
  MonotonicTime first_lock_time;
  ClockIdentity grandmaster = 0;    ///< Of the truechimer that the node followed last.
  std::uint16_t steps_removed = 0;  ///< Likewise.
  std::uint8_t withdrawal_count = 0;
  std::uint8_t revocation_count = 0;
  /// A checkpoint from before this time may be wrong by `revoked_error_ns`, and at any rate.
  MonotonicTime revocation_time = MonotonicTime::min();
  double revoked_error_ns = 0;

  /// Also withdraws, for clients of releases up to 0.6.0.
  void count_revocation(MonotonicTime now, bool is_presumed = false) {
    revocation_count = advance_revocation_count(revocation_count, is_presumed);
    ++withdrawal_count;
    revocation_time = now;
  }

  friend bool operator==(const BankState&, const BankState&) = default;
};

struct BankEvidence {
  std::uint8_t withdrawal_count = 0;
  std::uint8_t revocation_count = 0;
  std::vector<SourceEvidence> sources;

  /// Returns whether a start from `stored` would miss a refusal, a refutation or a changed count,
  /// or restore one that has ended.
  [[nodiscard]] bool outdates(const std::optional<BankEvidence>& stored) const;

  friend bool operator==(const BankEvidence&, const BankEvidence&) = default;
};

struct BankRecord {
  std::optional<Checkpoint> checkpoint;  ///< Empty before the first lock, and on a grandmaster.
  BankState state;
  std::vector<SourceRecord> sources;

  [[nodiscard]] BankEvidence export_evidence() const;
  [[nodiscard]] static BankRecord from_evidence(const BankEvidence& evidence);

  friend bool operator==(const BankRecord&, const BankRecord&) = default;
};

}  // namespace synctree
