#include "ptp/session/parent_config.hpp"

#include "core/endpoint_hash.hpp"
#include "core/text_format.hpp"

namespace synctree {

std::string format_source_address(const ParentConfig& parent) {
  return parent.ethernet ? "ethernet:" + parent.interface_name : format_endpoint(parent.endpoint);
}

std::uint64_t compute_source_key(const ParentConfig& parent) {
  if (!parent.ethernet) return EndpointHash{}(parent.endpoint);
  // A port with other latencies is another source, so an edit withdraws what rested on them.
  Endpoint name{.event_port = parent.ethernet->domain};
  parent.interface_name.copy(reinterpret_cast<char*>(name.address.data()), name.address.size());
  std::uint64_t key = 0;
  for (const Duration latency : {parent.ethernet->ingress_latency, parent.ethernet->egress_latency})
    key = EndpointHash{key + static_cast<std::uint64_t>(latency.count())}(name);
  return key;
}

}  // namespace synctree
