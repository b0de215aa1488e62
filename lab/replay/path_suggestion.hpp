// Derives from a recording what an operator can declare for its link.
#pragma once

#include <optional>

#include "core/limits.hpp"
#include "lab/replay/recording.hpp"

namespace synctree::lab {

struct PathSuggestion {
  double lowest_round_trip_ns = 0;
  /// Empty if the recording has too few exchanges for a survey.
  std::optional<double> min_round_trip_ns;
  /// Empty if it would be longer than the recording.
  std::optional<double> floor_window_s;
};

[[nodiscard]] PathSuggestion suggest_path_limits(const Recording& recording,
                                                 const LinkLimits& limits);

}  // namespace synctree::lab
