// What the mutated sources call.
#pragma once

#include <cstdlib>
#include <string_view>
#include <type_traits>

#include "core/clock_estimate.hpp"

namespace synctree::mutation {

[[nodiscard]] inline std::string_view& get_selected_mutant() {
  static const char* const variable = std::getenv("SYNCTREE_MUTANT");
  static std::string_view name = variable != nullptr ? variable : "";
  return name;
}

[[nodiscard]] constexpr bool is_selected(std::string_view name) {
  return !std::is_constant_evaluated() && name == get_selected_mutant();
}

/// Counts the calls of the two functions below.
inline thread_local std::size_t call_count = 0;

/// Returns errors of every size, and rates that are not finite.
[[nodiscard]] TimeEstimate corrupt_estimate(const TimeEstimate& estimate);
/// Returns a random index below `count` that changes every few seconds.
[[nodiscard]] std::size_t draw_index(MonotonicTime now, std::size_t count);

}  // namespace synctree::mutation
