// The promises and their limits. docs/lab.md defines them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

enum class Promise : std::uint8_t {
  kMonotonic,
  kSlew,
  kBound,
  kAccuracy,
  kLoop,
  kTraceability,
  kAvailability,
  kRelock,
  kEarlyService,
  kRecovery,
  kFrequency,
  kAnnouncedClass,
  kRelativeBound,
};

/// The keys in report.json, in the order of `Promise`.
inline constexpr std::array kPromiseNames{
    "monotonic",     "slew",   "bound",         "accuracy", "loop",      "traceability",
    "availability",  "relock", "early_service", "recovery", "frequency", "announced_class",
    "relative_bound"};
inline constexpr std::size_t kPromiseCount = kPromiseNames.size();

[[nodiscard]] constexpr std::size_t to_index(Promise promise) {
  return static_cast<std::size_t>(promise);
}

/// The other promises are safety promises.
[[nodiscard]] constexpr bool is_liveness_promise(Promise promise) {
  return promise == Promise::kAvailability || promise == Promise::kRelock ||
         promise == Promise::kRecovery;
}

inline constexpr double kMaxSlewRatio = 100e-6;
inline constexpr double kSlewToleranceNs = 8;
inline constexpr double kUsableBoundNs = 1500;
inline constexpr double kTransmitFrequencyBoundPpb = 100;
inline constexpr double kFrequencyRoundingPpb = 1e-6;
inline constexpr Duration kTraceabilityWindow = 2s;
inline constexpr Duration kMinAvailabilityTimeout = 90s;
inline constexpr Duration kRelockTimeout = 30s;
inline constexpr Duration kRecoveryTimeout = 120s;
inline constexpr Duration kAdoptionTimeout = 1h;
inline constexpr Duration kStableLockDuration = 10s;
inline constexpr Duration kExcuseDuration = 10s;

inline constexpr NodeIndex kNoNode = ~NodeIndex{0};

/// One or more failed checks of one promise at one node.
struct Failure {
  Promise promise = Promise::kMonotonic;
  NodeIndex node = 0;
  ScenarioTime time{};  ///< Of the first failed check.
  std::string detail;   ///< The values of the first failed check.
  std::uint64_t count = 1;
  bool excused = false;
  ScenarioTime last_time = time;    ///< Of the last failed check.
  bool is_below_ramp = false;       ///< Excused only until packets show a frequency ramp.
  bool follows_false_edit = false;  ///< Excused only until packets contradict the edit.

  void transfer_members(auto& archive) {
    archive.transfer_values(promise, node, time, detail, count, excused, last_time, is_below_ramp,
                            follows_false_edit);
  }
};

/// Returns the name of `node`, or an empty string for `kNoNode`.
[[nodiscard]] inline std::string_view get_node_name(const Scenario& scenario, NodeIndex node) {
  return node == kNoNode ? std::string_view{} : scenario.nodes[node].name;
}

}  // namespace synctree::lab
