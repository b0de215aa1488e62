#include "ptp/management/data_set_writer.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "ptp/wire/data_set_codec.hpp"

namespace synctree {
namespace {

using layout::write_time_interval;
using layout::write_time_properties;

constexpr std::uint8_t kEndToEndMechanism = 1;
constexpr std::uint8_t kAnnounceReceiptTimeout = 3;

/// Returns offsetFromMaster, which is positive when this node is ahead.
double get_offset_ns(const ParentStatus* parent) {
  return parent != nullptr ? -parent->offset_ns.value_or(0) : 0;
}

GrandmasterData get_own_attributes(const ManagedNode& node) {
  const NodeConfig& config = node.config;
  const NodeStatus& status = node.status;
  GrandmasterData clock{.identity = config.port.identity, .priority2 = config.priority2};
  if (config.role == Role::kGrandmaster || status.find_active_parent() == nullptr) {
    clock.quality = status.grandmaster.quality;
  }
  if (node.is_client_only()) {
    clock.quality.clock_class = kClassClientOnly;
    clock.priority2 = UINT8_MAX;
  }
  return clock;
}

void write_default_data_set(ByteWriter& writer, const ManagedNode& node) {
  writer.write(layout::pack_flags(/*twoStepFlag*/ true, node.is_client_only()));
  writer.write<std::uint8_t>(0);
  writer.write(node.get_port_count());
  layout::write_clock_attributes(writer, get_own_attributes(node));
  writer.write(node.config.port.domain);
}

void write_current_data_set(ByteWriter& writer, const NodeStatus& status) {
  const ParentStatus* parent = status.find_active_parent();
  writer.write<std::uint16_t>(parent != nullptr ? status.grandmaster.steps_removed : 0);
  write_time_interval(writer, get_offset_ns(parent));
  write_time_interval(writer, parent != nullptr ? parent->round_trip_floor_ns.value_or(0) / 2 : 0);
}

void write_parent_data_set(ByteWriter& writer, const ManagedNode& node) {
  const NodeStatus& status = node.status;
  const ParentStatus* parent = status.find_active_parent();
  GrandmasterData grandmaster = parent != nullptr ? status.grandmaster : get_own_attributes(node);
  grandmaster.quality =
      status.grandmaster.quality;  // A radio's own class says nothing of its time.
  layout::write_parent_data_set(
      writer, parent != nullptr ? parent->identity : PortIdentity{node.config.port.identity, 0},
      grandmaster);
}

void write_grandmaster_settings(ByteWriter& writer, const ManagedNode& node) {
  const ClockQuality quality = get_own_attributes(node).quality;
  writer.write(quality.clock_class);
  writer.write(quality.clock_accuracy);
  writer.write(quality.offset_scaled_log_variance);
  write_time_properties(writer, node.status.grandmaster.time_properties);
}

void write_port_data_set(ByteWriter& writer, const ManagedNode& node, std::uint16_t port_number) {
  const bool is_unicast = port_number == kUnicastPortNumber;
  const auto log_interval =
      is_unicast ? static_cast<std::int8_t>(std::floor(-std::log2(node.config.rate_hz)))
                 : kEthernetTimingLogInterval;
  layout::write_port_identity(writer, {node.config.port.identity, port_number});
  writer.write(node.get_port_state(port_number));
  writer.write(log_interval);      // logMinDelayReqInterval
  write_time_interval(writer, 0);  // meanLinkDelay, of the peer delay mechanism.
  writer.write(is_unicast ? std::int8_t{0} : kEthernetAnnounceLogInterval);
  writer.write(kAnnounceReceiptTimeout);
  writer.write(log_interval);  // logSyncInterval
  writer.write(kEndToEndMechanism);
  writer.write<std::int8_t>(0);  // logMinPdelayReqInterval
  writer.write(layout::kMajorVersion);
}

void write_time_status(ByteWriter& writer, const NodeConfig& config, const NodeStatus& status) {
  const ParentStatus* parent = status.find_active_parent();
  writer.write<std::int64_t>(std::llrint(get_offset_ns(parent)));
  writer.write<std::int64_t>(parent != nullptr ? status.clock.time.time_since_epoch().count() : 0);
  constexpr std::array<std::uint8_t, 22> kUnusedIeee8021AsFields{};
  writer.write_bytes(kUnusedIeee8021AsFields);
  writer.write<std::int32_t>(parent != nullptr ? 1 : 0);  // gmPresent
  writer.write(parent != nullptr ? status.grandmaster.identity : config.port.identity);
}

void write_port_properties(ByteWriter& writer, const ManagedNode& node, std::uint16_t port_number) {
  const EthernetPortStatus* const port = node.find_ethernet_port(port_number);
  const std::string& name = port != nullptr ? port->interface_name : node.interface_name;
  layout::write_port_identity(writer, {node.config.port.identity, port_number});
  writer.write(node.get_port_state(port_number));
  writer.write(layout::pack_flags(/*hardware timestamps*/ node.phc_index.has_value()));
  writer.write(static_cast<std::uint8_t>(name.size()));
  for (const char character : name) writer.write(static_cast<std::uint8_t>(character));
}

/// Only an Ethernet port counts its messages by type.
bool write_port_statistics(ByteWriter& writer, const ManagedNode& node, std::uint16_t port_number) {
  const EthernetPortStatus* const port = node.find_ethernet_port(port_number);
  if (port == nullptr) return false;
  layout::write_port_identity(writer, {node.config.port.identity, port_number});
  for (const MessageTypeCounts& counts : {port->received_counts, port->sent_counts}) {
    // linuxptp defines these fields as little-endian.
    for (const std::uint64_t count : counts) writer.write(boost::endian::endian_reverse(count));
  }
  return true;
}

void write_port_hardware_clock(ByteWriter& writer, const ManagedNode& node,
                               std::uint16_t port_number) {
  layout::write_port_identity(writer, {node.config.port.identity, port_number});
  writer.write<std::int32_t>(node.phc_index.value_or(-1));
  writer.write<std::uint16_t>(0);  // No flag: it is not a virtual clock.
}

}  // namespace

bool write_data_set(ByteWriter& writer, ManagementId management_id, const ManagedNode& node,
                    std::uint16_t port_number) {
  const NodeConfig& config = node.config;
  const NodeStatus& status = node.status;
  switch (management_id) {
    case ManagementId::kNull:
      return true;
    case ManagementId::kDefaultDataSet:
      write_default_data_set(writer, node);
      return true;
    case ManagementId::kCurrentDataSet:
      write_current_data_set(writer, status);
      return true;
    case ManagementId::kParentDataSet:
      write_parent_data_set(writer, node);
      return true;
    case ManagementId::kTimePropertiesDataSet:
      write_time_properties(writer, status.grandmaster.time_properties);
      return true;
    case ManagementId::kPortDataSet:
      write_port_data_set(writer, node, port_number);
      return true;
    case ManagementId::kPriority1:
      writer.write(get_own_attributes(node).priority1);
      return true;
    case ManagementId::kPriority2:
      writer.write(get_own_attributes(node).priority2);
      return true;
    case ManagementId::kDomain:
      writer.write(config.port.domain);
      return true;
    case ManagementId::kClientOnly:
      writer.write(layout::pack_flags(node.is_client_only()));
      return true;
    case ManagementId::kTimeStatus:
      write_time_status(writer, config, status);
      return true;
    case ManagementId::kGrandmasterSettings:
      write_grandmaster_settings(writer, node);
      return true;
    case ManagementId::kPortStatistics:
      return write_port_statistics(writer, node, port_number);
    case ManagementId::kPortProperties:
      write_port_properties(writer, node, port_number);
      return true;
    case ManagementId::kPortHardwareClock:
      write_port_hardware_clock(writer, node, port_number);
      return true;
    case ManagementId::kSubscribeEvents:
      break;
  }
  return false;
}

}  // namespace synctree
