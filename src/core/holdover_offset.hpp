// A client's report that it holds over on another root than a server's.
#pragma once

#include "core/time.hpp"

namespace synctree {

struct HoldoverOffset {
  ReferenceTime root_time;  ///< The `Label::origin_time` of the other root.
  float offset_ns = 0;      ///< That root's estimated time minus the server's.

  friend bool operator==(const HoldoverOffset&, const HoldoverOffset&) = default;
};

}  // namespace synctree
