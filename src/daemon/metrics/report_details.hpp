// The sections of a report that `synctree-fleet` needs to commission and reconfigure a node.
#pragma once

#include "daemon/config/daemon_config.hpp"
#include "node/node_status.hpp"
#include "telemetry/report.hpp"

namespace synctree {

// Both return an empty section if its texts or keys exceed `kMaxSectionSize`.
[[nodiscard]] Section encode_node_section(std::uint32_t generation, const DaemonConfig& config);
/// `min_bound_ns` is the link's narrowest bound of the last minutes, or NaN.
[[nodiscard]] Section encode_link_section(SectionHeader header, const ParentConfig& config,
                                          const ParentStatus& status, double min_bound_ns);

}  // namespace synctree
