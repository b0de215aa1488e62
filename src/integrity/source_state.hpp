// Whether a source has contradicted the limits, and the evidence that belongs to each state.
//
//   Truechimer -> Suspect     its set empties
//   any        -> Refused     its set misses the checkpoint, truechimers or the majority
//   Refused    -> Suspect     evidence of a repair, or an edit that explains its own jump
//   Suspect    -> Truechimer  a horizon of agreement with the checkpoint
//   Refused    -> Truechimer  a horizon of agreement with a truechimer, an adoption, or an edit
#pragma once

#include <array>
#include <variant>

#include "integrity/refusal.hpp"

namespace synctree {

struct Truechimer {
  bool is_disagreeing = false;  ///< With another truechimer, when it was last current.
  /// Its time minus the node's, when the two last were disjoint.
  std::optional<Interval> disagreement_ns;

  friend bool operator==(const Truechimer&, const Truechimer&) = default;
};

struct Suspect {
  /// What the set that became empty implied for one horizon earlier. After a step back, the refused
  /// time less its measured offset.
  std::optional<TimeSet> expected_set;
  std::optional<Refusal> reverted_refusal;  ///< Returns if the set misses `expected_set`.

  friend bool operator==(const Suspect&, const Suspect&) = default;
};

/// The disjoint rates of a lost checkpoint and of the refused set.
struct DisputedRates {
  Interval checkpoint_ppb;
  Interval refused_ppb;

  friend bool operator==(const DisputedRates&, const DisputedRates&) = default;
};

struct Refused {
  Refusal refusal;
  bool is_outvoted = false;  ///< It has contradicted only the majority before the first lock.
  std::optional<TimeSet> refused_set;   ///< The refused time, from before the set restarted.
  std::optional<TimeSet> expected_set;  ///< After a step, that time less its measured offset.
  std::optional<DisputedRates> disputed_rates;

  friend bool operator==(const Refused&, const Refused&) = default;
};

using SourceState = std::variant<Truechimer, Suspect, Refused>;

/// The state as the status reports it.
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

[[nodiscard]] inline FalsetickerReason to_falseticker_reason(const SourceState& state) {
  if (const auto* const refused = std::get_if<Refused>(&state))
    return refused->is_outvoted ? FalsetickerReason::kOutvoted
                                : FalsetickerReason::kMissedCheckpoint;
  return std::holds_alternative<Suspect>(state) ? FalsetickerReason::kBrokenLimits
                                                : FalsetickerReason::kNone;
}

}  // namespace synctree
