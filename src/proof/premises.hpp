// Identifies the declarations on which a server's sets rest. Rule 8 of docs/error-bound.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "core/leap_second.hpp"
#include "core/time.hpp"
#include "proof/source_limits.hpp"

namespace synctree {

/// Milliseconds since the Unix epoch; 0 stands for no edit. It has 48 bits on the wire.
using EditTime = std::int64_t;

inline constexpr EditTime kMaxEditTime = (EditTime{1} << 48) - 1;

/// All nodes use one UTC offset, so that their edit times compare.
[[nodiscard]] constexpr EditTime to_edit_time(ReferenceTime time) {
  return (time.time_since_epoch() - std::chrono::seconds{kKnownUtcOffsetS}) / 1ms;
}

/// Returns whether `time` is later than any node that agrees with `now` could have dated an edit.
[[nodiscard]] constexpr bool is_future_edit(EditTime time, std::optional<EditTime> now) {
  constexpr EditTime kToleranceMs = 1000;
  return now && time > *now + kToleranceMs;
}

/// The unit of `Premises::shift_sum`.
inline constexpr double kShiftUnitNs = 128;
inline constexpr int kMaxShiftExponent = 32;

/// Lost files can only lower the two times, and a lower time revokes nothing.
struct Premises {
  std::uint32_t process_id = 0;       ///< Random at each start.
  std::uint8_t revocation_count = 0;  ///< Since that start. It never returns to 0.
  std::uint32_t limit_digest = 0;     ///< Of the server's own limits.
  /// The previous `limit_digest`, if this process has found that the present limits imply those.
  std::uint32_t implied_digest = 0;
  /// Of the newest edit, at the server or upstream, after which earlier sets may be false.
  EditTime revocation_time_ms = 0;
  EditTime edit_time_ms = 0;  ///< Of the newest edit of any kind.
  /// Advances, modulo 2^32, by as much as each revocation can move the server's time. It starts at
  /// a random value. A wrong value can cost a lock or a detection, but narrows no set.
  std::uint32_t shift_sum = 0;
  /// No revocation has moved the server's time by more than 2 to this power, in seconds. It is 0
  /// until one exceeds `kMaxDeclarationErrorNs`, as a refuted second can.
  std::uint8_t max_shift_exponent = 0;
  /// The fields have the meaning of release 0.7.0. See ptp/wire/version_1_adapter.hpp.
  bool is_version_1 = false;

  friend bool operator==(const Premises&, const Premises&) = default;
};

/// The premises under which one parent's sets were served.
struct ParentPremises {
  Premises last;
  EditTime known_time_ms = 0;    ///< The sets reflect every edit until this time.
  std::uint32_t shift_base = 0;  ///< `last.shift_sum` at the newest set or revocation.

  [[nodiscard]] static ParentPremises from_first(const Premises& premises) {
    return {premises, premises.edit_time_ms, premises.shift_sum};
  }

  /// Takes the parent's newest `premises`. Only evidence of an edit gives a revocation.
  [[nodiscard]] std::optional<Revocation> update_premises(const Premises& premises);

  friend bool operator==(const ParentPremises&, const ParentPremises&) = default;
};

}  // namespace synctree
