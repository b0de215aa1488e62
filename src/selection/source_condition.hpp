// Why a source can or cannot give a node its lock.
#pragma once

#include <cstdint>

#include "core/unlock_reason.hpp"

namespace synctree {

/// Ordered from the farthest from usable to usable.
enum class SourceCondition : std::uint8_t {
  kNoResponse,
  kDenied,
  kUndeclaredThirdParty,
  kAmbiguousTimescale,
  kImpossibleDate,
  kSynchronizationUncertain,
  kReferenceLost,
  kClockClassRejected,
  kLoopRule,
  kStaleChain,
  kGrandmasterHoldover,
  kDisputed,
  kCheckingFrequency,
  kBoundOverBudget,
  kUsable,
};

/// Returns a stable snake_case name, such as "no_response".
[[nodiscard]] const char* to_string(SourceCondition condition);
/// Returns a sentence fragment for operators.
[[nodiscard]] const char* describe_condition(SourceCondition condition);
/// Returns the coarser reason that applications get.
[[nodiscard]] UnlockReason to_unlock_reason(SourceCondition condition);

}  // namespace synctree
