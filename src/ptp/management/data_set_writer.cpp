#include "ptp/management/data_set_writer.hpp"

#include <algorithm>
#include <cmath>

#include "ptp/wire/layout.hpp"

namespace synctree {
namespace {

constexpr std::uint8_t kEndToEndMechanism = 1;
constexpr std::uint8_t kAnnounceReceiptTimeout = 3;
constexpr std::uint16_t kUnknownVariance = 0xFFFF;
constexpr std::int32_t kUnknownPhaseChangeRate = INT32_MAX;
/// A TimeInterval holds nanoseconds times 2^16, up to about 39 hours.
constexpr double kMaxTimeIntervalNs = 1.4e14;

/// Returns offsetFromMaster, which is positive when this node is ahead.
double get_offset_ns(const ParentStatus* parent) {
  return parent != nullptr ? -parent->offset_ns.value_or(0) : 0;
}

GrandmasterData get_own_attributes(const NodeConfig& config, const NodeStatus& status) {
  GrandmasterData clock{.identity = config.port.identity, .priority2 = config.priority2};
  if (config.role == Role::kGrandmaster || status.find_active_parent() == nullptr) {
    clock.quality = status.grandmaster.quality;
  }
  if (config.role == Role::kRadio) {
    clock.quality.clock_class = kClassClientOnly;
    clock.priority2 = UINT8_MAX;
  }
  return clock;
}

void write_time_interval(ByteWriter& writer, double interval_ns) {
  writer.write<std::int64_t>(std::llrint(
      std::ldexp(std::clamp(interval_ns, -kMaxTimeIntervalNs, kMaxTimeIntervalNs), 16)));
}

void write_default_data_set(ByteWriter& writer, const NodeConfig& config,
                            const NodeStatus& status) {
  writer.write(layout::pack_flags(/*twoStepFlag*/ true, config.role == Role::kRadio));
  writer.write<std::uint8_t>(0);
  writer.write<std::uint16_t>(1);  // numberPorts
  layout::write_clock_attributes(writer, get_own_attributes(config, status));
  writer.write(config.port.domain);
}

void write_current_data_set(ByteWriter& writer, const NodeStatus& status) {
  const ParentStatus* parent = status.find_active_parent();
  writer.write<std::uint16_t>(parent != nullptr ? status.grandmaster.steps_removed : 0);
  write_time_interval(writer, get_offset_ns(parent));
  write_time_interval(writer, parent != nullptr ? parent->round_trip_floor_ns.value_or(0) / 2 : 0);
}

void write_parent_data_set(ByteWriter& writer, const NodeConfig& config, const NodeStatus& status) {
  const ParentStatus* parent = status.find_active_parent();
  layout::write_port_identity(
      writer, parent != nullptr ? parent->identity : PortIdentity{config.port.identity, 0});
  writer.write<std::uint16_t>(0);  // parentStats: the next two fields are not computed.
  writer.write(kUnknownVariance);
  writer.write(kUnknownPhaseChangeRate);
  GrandmasterData grandmaster =
      parent != nullptr ? status.grandmaster : get_own_attributes(config, status);
  grandmaster.quality =
      status.grandmaster.quality;  // A radio's own class says nothing of its time.
  layout::write_clock_attributes(writer, grandmaster);
}

void write_time_properties(ByteWriter& writer, const TimeProperties& properties) {
  writer.write(properties.current_utc_offset);
  writer.write(layout::pack_time_flags(properties));
  writer.write(properties.time_source);
}

void write_port_data_set(ByteWriter& writer, const NodeConfig& config, PortState state) {
  const auto log_interval = static_cast<std::int8_t>(std::floor(-std::log2(config.rate_hz)));
  layout::write_port_identity(writer, {config.port.identity, 1});
  writer.write(state);
  writer.write(log_interval);      // logMinDelayReqInterval
  write_time_interval(writer, 0);  // meanLinkDelay, of the peer delay mechanism.
  writer.write<std::int8_t>(0);    // logAnnounceInterval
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

void write_port_properties(ByteWriter& writer, const ManagedNode& node) {
  layout::write_port_identity(writer, {node.config.port.identity, 1});
  writer.write(node.get_port_state());
  writer.write(layout::pack_flags(/*hardware timestamps*/ node.phc_index.has_value()));
  writer.write(static_cast<std::uint8_t>(node.interface_name.size()));
  for (const char character : node.interface_name)
    writer.write(static_cast<std::uint8_t>(character));
}

void write_port_hardware_clock(ByteWriter& writer, const ManagedNode& node) {
  layout::write_port_identity(writer, {node.config.port.identity, 1});
  writer.write<std::int32_t>(node.phc_index.value_or(-1));
  writer.write<std::uint16_t>(0);  // No flag: it is not a virtual clock.
}

}  // namespace

PortState ManagedNode::get_port_state() const {
  if (config.role == Role::kGrandmaster) {
    return status.serving ? PortState::kServer : PortState::kListening;
  }
  // phc2sys reads `kClient` as a statement that the port's PHC is synchronized.
  if (status.clock.state == ClockState::kLocked && (!phc_index || is_phc_steered))
    return PortState::kClient;
  return status.find_active_parent() != nullptr ? PortState::kUncalibrated : PortState::kListening;
}

bool write_data_set(ByteWriter& writer, ManagementId management_id, const ManagedNode& node) {
  const NodeConfig& config = node.config;
  const NodeStatus& status = node.status;
  switch (management_id) {
    case ManagementId::kNull:
      return true;
    case ManagementId::kDefaultDataSet:
      write_default_data_set(writer, config, status);
      return true;
    case ManagementId::kCurrentDataSet:
      write_current_data_set(writer, status);
      return true;
    case ManagementId::kParentDataSet:
      write_parent_data_set(writer, config, status);
      return true;
    case ManagementId::kTimePropertiesDataSet:
      write_time_properties(writer, status.grandmaster.time_properties);
      return true;
    case ManagementId::kPortDataSet:
      write_port_data_set(writer, config, node.get_port_state());
      return true;
    case ManagementId::kPriority1:
      writer.write(get_own_attributes(config, status).priority1);
      return true;
    case ManagementId::kPriority2:
      writer.write(get_own_attributes(config, status).priority2);
      return true;
    case ManagementId::kDomain:
      writer.write(config.port.domain);
      return true;
    case ManagementId::kClientOnly:
      writer.write(layout::pack_flags(config.role == Role::kRadio));
      return true;
    case ManagementId::kTimeStatus:
      write_time_status(writer, config, status);
      return true;
    case ManagementId::kPortProperties:
      write_port_properties(writer, node);
      return true;
    case ManagementId::kPortHardwareClock:
      write_port_hardware_clock(writer, node);
      return true;
    case ManagementId::kSubscribeEvents:
      break;
  }
  return false;
}

}  // namespace synctree
