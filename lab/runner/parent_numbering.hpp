// A daemon numbers the parents of its configuration, and the checker those of the scenario.
#pragma once

#include <vector>

#include "clock/clock_record.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

class ParentNumbering {
 public:
  ParentNumbering(const Scenario& scenario, NodeIndex node);

  /// Converts a `mask` that a page shows at `time`. Just after a start or a reload, the record may
  /// be of either configuration, so the result has only the parents that both would mean.
  [[nodiscard]] ParentMask convert_mask(ParentMask mask, ScenarioTime time) const {
    return periods_.empty() ? mask : intersect_conversions(mask, time);
  }

 private:
  struct Period {
    TimeSpan span;  ///< In which the page may show a record of this configuration.
    std::vector<std::size_t> parent_indices;
  };

  [[nodiscard]] ParentMask intersect_conversions(ParentMask mask, ScenarioTime time) const;

  std::vector<Period> periods_;  ///< Empty if no event edits the node's configuration.
};

}  // namespace synctree::lab
