// Generates the scenarios of a sweep.
#pragma once

#include <cstdint>
#include <string>

namespace synctree::lab {

enum class LinkSelection : std::uint8_t { kAlternating, kProven, kSurveyed };

struct GeneratorOptions {
  bool breaks_limits = false;
  LinkSelection links = LinkSelection::kAlternating;
  bool uses_basic_keys = false;  ///< Only the keys of release 0.4.0, and thus proven links.
};

struct GeneratedScenario {
  std::string text;
  bool is_surveyed = false;
  std::string fault_kind;  ///< Empty within limits; "several" for faults of different kinds.
};

/// The result depends only on the arguments, so a longer sweep repeats a shorter one. It has a
/// silent fault or a broken limit if and only if `options.breaks_limits` is set.
[[nodiscard]] GeneratedScenario generate_scenario(std::uint64_t seed, std::uint64_t index,
                                                  const GeneratorOptions& options = {});

}  // namespace synctree::lab
