#pragma once

#include <cstdlib>
#include <string>

namespace synctree {

/// The environment variable SYNCTREE_TRIAL_COUNT turns a randomized test into a measurement.
[[nodiscard]] inline std::size_t get_trial_count(std::size_t default_count) {
  const char* const text = std::getenv("SYNCTREE_TRIAL_COUNT");
  return text != nullptr ? std::stoul(text) : default_count;
}

}  // namespace synctree
