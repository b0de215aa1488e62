// Compares the active source's grandmaster with the other grandmasters on offer.
#pragma once

#include <optional>

#include "selection/source.hpp"

namespace synctree {

class GrandmasterComparison {
 public:
  /// `is_corroborated` is true if the held clock is independent of any one grandmaster.
  explicit GrandmasterComparison(bool is_corroborated = false)
      : is_corroborated_(is_corroborated) {}

  /// If another grandmaster disagrees with `active` and nothing rules out either, returns `time`
  /// widened to cover it.
  [[nodiscard]] std::optional<TimeMap> cover_conflict(MonotonicTime now, const SourceList& sources,
                                                      const Source& active, const TimeMap& time);

 private:
  /// Set once two grandmasters have agreed with the held clock.
  bool is_corroborated_;
  MonotonicTime conflict_start_ = MonotonicTime::max();
};

}  // namespace synctree
