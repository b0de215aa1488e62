// Presents a node's status as the data sets of IEEE 1588-2019 15.5.3.
#pragma once

#include <cstdint>

#include "ptp/management/managed_node.hpp"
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
  kGrandmasterSettings = 0xC001,
  kPortStatistics = 0xC005,
  // linuxptp's extensions that `phc2sys -a` needs.
  kSubscribeEvents = 0xC003,
  kPortProperties = 0xC004,
  kPortHardwareClock = 0xC009,
};

/// Returns whether each port has a data set of its own.
[[nodiscard]] constexpr bool is_port_data_set(ManagementId management_id) {
  return management_id == ManagementId::kPortDataSet ||
         management_id == ManagementId::kPortProperties ||
         management_id == ManagementId::kPortStatistics ||
         management_id == ManagementId::kPortHardwareClock;
}

/// Writes the dataField for `management_id`. Returns false if that is not supported.
[[nodiscard]] bool write_data_set(ByteWriter& writer, ManagementId management_id,
                                  const ManagedNode& node, std::uint16_t port_number);

}  // namespace synctree
