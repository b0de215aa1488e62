#include "util/json.hpp"

#include <nlohmann/json.hpp>

namespace synctree {

std::string serialize_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace synctree
