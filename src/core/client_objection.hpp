// A client's report that its other sources contradict a server's time.
#pragma once

#include <vector>

#include "core/data_sets.hpp"
#include "core/time.hpp"

namespace synctree {

struct ClientObjection {
  ClockIdentity client = 0;
  Duration max_offset{};  ///< Between the server's time and that of a source that contradicts it.
  MonotonicTime expiry;   ///< Of the client's grant.
};

using ClientObjections = std::vector<ClientObjection>;

}  // namespace synctree
