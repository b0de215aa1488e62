// The edits that a node knows of, from which it issues its premises. Rule 8 of docs/error-bound.md.
#pragma once

#include "proof/premises.hpp"

namespace synctree {

/// The part that outlives the process.
struct EditRecord {
  std::uint32_t limit_digest = 0;
  EditTime revocation_time_ms = 0;
  EditTime edit_time_ms = 0;
  EditTime configured_time_ms = 0;  ///< The `limits_edit_time_ms` that the two above account for.
  std::uint32_t shift_sum = 0;
  bool is_undated = false;  ///< The node has had no time since its last revocation.
  std::uint8_t max_shift_exponent = 0;

  friend bool operator==(const EditRecord&, const EditRecord&) = default;
};

/// In a ring, the times converge because only a node that counts a revocation advances them.
class EditLog {
 public:
  /// A `configured_time_ms` that `record` lacks counts as a revocation, because a lost or restored
  /// record does not show which limits the clients have relied on.
  EditLog(const std::optional<EditRecord>& record, EditTime configured_time_ms,
          std::uint64_t random_seed);

  /// Takes the running configuration. Call `add_revocation` afterwards if it weakens a limit.
  void declare_limits(std::uint32_t limit_digest, EditTime configured_time_ms);
  /// Takes the times of any parent that has answered, so that no failover exposes an old edit.
  void merge_times(const Premises& parent);
  void add_shift(double shift_ns);
  /// Makes the clients discard the sets that they have received.
  void add_revocation(RevocationOrigin origin);
  void add_revocation(const Revocation& revocation) {
    add_shift(revocation.shift_ns);
    add_revocation(revocation.origin);
  }
  /// Dates the revocations since the last call. `now` is empty while the node has no time.
  void update_time(std::optional<EditTime> now);

  [[nodiscard]] std::optional<EditTime> get_time() const { return now_; }
  [[nodiscard]] const EditRecord& get_record() const { return record_; }
  [[nodiscard]] Premises get_premises() const {
    return {process_id_,       revocation_count_,          record_.limit_digest,
            implied_digest_,   record_.revocation_time_ms, record_.edit_time_ms,
            record_.shift_sum, record_.max_shift_exponent};
  }

 private:
  void raise_times(EditTime revocation_time_ms);

  EditRecord record_;
  std::uint32_t process_id_;
  std::uint8_t revocation_count_ = 0;
  std::uint32_t implied_digest_ = 0;
  EditTime issued_time_ms_ = 0;  ///< Clients may have seen this `edit_time_ms`.
  std::optional<EditTime> now_;
};

}  // namespace synctree
