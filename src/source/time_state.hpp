// What a node's time source, a reference or a parent, gives to its clock and its clients.
#pragma once

#include <optional>
#include <string_view>

#include "clock/published_clock.hpp"
#include "ptp/wire/source_status.hpp"
#include "selection/source_condition.hpp"

namespace synctree {

struct TimeState {
  ClockTarget target;
  /// The node adds its timestamp limit and its oscillator's epoch.
  SourceStatus status;
  SourceCondition condition = SourceCondition::kNoResponse;
  std::string_view parent_name;
  std::uint32_t adoption_count = 0;
  bool is_disputed = false;
  bool is_quiet = false;  ///< The loop rule forbids serving.
};

}  // namespace synctree
