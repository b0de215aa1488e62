// Draws the oscillator, link and burst classes of a random scenario.
#pragma once

#include <string>

#include "lab/sweep/random_choices.hpp"

namespace synctree::lab {

inline constexpr std::size_t kMaxGrandmasterCount = 3;
inline constexpr double kReferenceWanderPpb = 2.5;
/// The declared oscillator limits leave room for one temperature ramp of this rate.
inline constexpr double kMaxRampCPerMin = 2;
/// The least delay floor of every link class except `direct`.
inline constexpr double kMinFloorNs = 20'000;

/// Returns TOML tables that define:
/// - oscillators `reference-N`, `ocxo`, `tcxo` and `xo`;
/// - links `core`, `metro`, `access`, `lossy` and `direct`, which can prove 5 us, and `congested`
///   and `undeclared`, which may not;
/// - bursts `exponential` and `pareto`, which last up to 15 s, and `saturated` and `standing`,
///   which are always on.
[[nodiscard]] std::string draw_classes(RandomChoices& random);

}  // namespace synctree::lab
