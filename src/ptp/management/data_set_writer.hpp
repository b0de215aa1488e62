// Presents a node's status as the data sets of IEEE 1588-2019 15.5.3.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "node/node_config.hpp"
#include "node/node_status.hpp"
#include "ptp/wire/byte_stream.hpp"

namespace synctree {

enum class ManagementId : std::uint16_t {
  kNull = 0x0000,
  kDefaultDataSet = 0x2000,
  kCurrentDataSet = 0x2001,
  kParentDataSet = 0x2002,
  kTimePropertiesDataSet = 0x2003,
  kPortDataSet = 0x2004,
  kPriority1 = 0x2005,
  kPriority2 = 0x2006,
  kDomain = 0x2007,
  kClientOnly = 0x2008,
  kTimeStatus = 0xC000,  ///< linuxptp's TIME_STATUS_NP, which most monitoring scripts read.
  // linuxptp's extensions that `phc2sys -a` needs.
  kSubscribeEvents = 0xC003,
  kPortProperties = 0xC004,
  kPortHardwareClock = 0xC009,
};

enum class PortState : std::uint8_t { kListening = 4, kServer = 6, kUncalibrated = 8, kClient = 9 };

struct ManagedNode {
  const NodeConfig& config;
  NodeStatus status;
  std::string interface_name;
  std::optional<int> phc_index;  ///< Absent with software timestamps.
  bool is_phc_steered = false;

  /// A relay is a client and a server on one port; this is the state of its client side.
  [[nodiscard]] PortState get_port_state() const;
};

/// Writes the dataField for `management_id`. Returns false if that is not supported.
[[nodiscard]] bool write_data_set(ByteWriter& writer, ManagementId management_id,
                                  const ManagedNode& node);

}  // namespace synctree
