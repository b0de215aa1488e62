// Generates the scenarios of a sweep.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace synctree::lab {

enum class LinkSelection : std::uint8_t { kAlternating, kProven, kSurveyed };

/// `kUndated` edits leave `limits_edit_time_ms` unset, as in a configuration written by hand.
enum class LifecycleEdits : std::uint8_t { kDated, kUndated, kNone };

struct GeneratorOptions {
  bool breaks_limits = false;
  LinkSelection links = LinkSelection::kAlternating;
  bool uses_basic_keys = false;   ///< Only the keys of release 0.4.0, and thus proven links.
  bool omits_operations = false;  ///< The schedules of release 0.6.0. `uses_basic_keys` implies it.
  bool has_disasters = false;  ///< Selects regional networks, whose only other option is `links`.
  std::optional<LifecycleEdits>
      lifecycle;  ///< Selects `generate_lifecycle`, which has no other option.
};

struct GeneratedScenario {
  std::string text;
  bool is_surveyed = false;
  std::string fault_kind;  ///< Empty within limits; "several" for faults of different kinds.
};

/// The result depends only on the arguments, so a longer sweep repeats a shorter one. It has a
/// silent fault or a broken limit if and only if `options.breaks_limits` is set, apart from a false
/// edit of a limit and its correction.
[[nodiscard]] GeneratedScenario generate_scenario(std::uint64_t seed, std::uint64_t index,
                                                  const GeneratorOptions& options = {});

}  // namespace synctree::lab
