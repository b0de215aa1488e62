// The JSON type of the control protocol, the log and the reports.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace synctree {

using Json = nlohmann::ordered_json;

/// Returns one line if `indent` is negative. Bytes that are not UTF-8, as in a path, become U+FFFD.
[[nodiscard]] std::string serialize_json(const Json& value, int indent = -1);

}  // namespace synctree
