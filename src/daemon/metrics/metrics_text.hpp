// The Prometheus text format of a node's status.
#pragma once

#include <string>

#include "util/json.hpp"

namespace synctree {

/// `status` is the result of the control command "status", or null if the daemon did not answer.
[[nodiscard]] std::string format_metrics(const Json& status);

}  // namespace synctree
