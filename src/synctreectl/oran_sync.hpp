// The status as the operational data of O-RAN's YANG model o-ran-sync, revision 2022-08-15.
#pragma once

#include "util/json.hpp"

namespace synctree {

/// Returns the JSON encoding of RFC 7951 for the daemon's `status`.
[[nodiscard]] Json encode_oran_sync(const Json& status);

}  // namespace synctree
