// A client's report that its other sources contradict a server's time.
#pragma once

#include <vector>

#include "core/data_sets.hpp"
#include "core/interval.hpp"
#include "core/packet.hpp"
#include "core/time.hpp"

namespace synctree {

struct ClientObjection {
  ClockIdentity client = 0;
  Interval offset_ns;    ///< The time of the contradicting sources minus the server's.
  MonotonicTime expiry;  ///< Of the client's grant.
  /// Set if a link key has proven it. A client can claim any identity, but no other address.
  std::optional<IpAddress> address;
};

using ClientObjections = std::vector<ClientObjection>;

}  // namespace synctree
