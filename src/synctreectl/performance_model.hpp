// The daemon's performance records as JSON of the YANG model ieee1588-ptp-tt (RFC 7951).
#pragma once

#include "util/json.hpp"

namespace synctree {

[[nodiscard]] Json encode_performance_model(const Json& records);

}  // namespace synctree
