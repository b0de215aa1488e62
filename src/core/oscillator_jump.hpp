// The two discontinuities of an oscillator, and how a server's oscillator epoch reports them.
#pragma once

#include <cstdint>

namespace synctree {

enum class JumpKind : std::uint8_t {
  /// The daemon stepped its PHC. The rate is continuous, and the raw time is within
  /// `kMaxPhaseStepNs`: a driver that steps by read-modify-write loses the duration of that call.
  kPhase,
  kPhaseAndRate,
};

inline constexpr double kMaxPhaseStepNs = 1e6;

[[nodiscard]] constexpr std::uint32_t advance_epoch(std::uint32_t epoch, JumpKind kind) {
  return epoch + (kind == JumpKind::kPhase ? 1U << 24U : 1U);
}

/// Returns what happened between two different epochs of one server.
[[nodiscard]] constexpr JumpKind classify_jump(std::uint32_t earlier_epoch, std::uint32_t epoch) {
  return epoch == advance_epoch(earlier_epoch, JumpKind::kPhase) ? JumpKind::kPhase
                                                                 : JumpKind::kPhaseAndRate;
}

}  // namespace synctree
