// The delay of one delivered event message.
#pragma once

#include "lab/model/scenario.hpp"

namespace synctree::lab {

struct MeasuredDelay {
  NodeIndex sender = 0;
  NodeIndex receiver = 0;
  ScenarioTime arrival_time{};
  Duration delay{};          ///< With the errors of both timestamps, and less `correction_ns`.
  double correction_ns = 0;  ///< The residence time that transparent clocks report.
};

}  // namespace synctree::lab
