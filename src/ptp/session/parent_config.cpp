#include "ptp/session/parent_config.hpp"

#include "core/endpoint_hash.hpp"
#include "core/text_format.hpp"

namespace synctree {

std::string format_source_address(const ParentConfig& parent) {
  return format_endpoint(parent.endpoint);
}

std::uint64_t compute_source_key(const ParentConfig& parent) {
  return EndpointHash{}(parent.endpoint);
}

}  // namespace synctree
