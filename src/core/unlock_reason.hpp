// Why a clock is not locked, as applications see it.
#pragma once

#include <cstdint>

namespace synctree {

/// The values are those of `synctree_reason`, and part of the clock page format.
enum class UnlockReason : std::uint8_t {
  kUnknown = 0,
  kNone = 1,
  kNoSource = 2,
  kSourceRejected = 3,
  kReferenceLost = 4,
  kStaleChain = 5,
  kDisputed = 6,
  kCheckingFrequency = 7,
  kBoundOverBudget = 8,
  kDaemonStopped = 9,
};

}  // namespace synctree
