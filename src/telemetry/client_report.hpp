// The sections of a report that describe a node's third-party clients.
#pragma once

#include "ptp/monitor/monitor_config.hpp"
#include "telemetry/report.hpp"

namespace synctree {

inline constexpr std::size_t kClientsPerSection = 10;

/// The indices of sections beyond `kMaxClientSectionCount` repeat, so only a table can have those.
[[nodiscard]] std::vector<Section> encode_client_sections(std::span<const MonitoredClient> clients);

}  // namespace synctree
