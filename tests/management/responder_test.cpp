#include "ptp/management/responder.hpp"

#include <gtest/gtest.h>

#include "ptp/wire/byte_stream.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

class Responder : public testing::Test {
 protected:
  /// The result refers to the last of `answers`.
  std::optional<ManagementBody> send_request(ManagementAction action, std::uint16_t management_id,
                                             const Bytes& data = {}) {
    request.management = {.action = action, .management_id = management_id, .data = data};
    subscription.reset();
    const auto try_update = [this](const Subscription& requested) {
      subscription = requested;
      return true;
    };
    answers = answer_management_request(encode_bytes(request), node, {current, try_update});
    Message response;
    if (answers.empty() || !decode_message(answers.back(), response)) return std::nullopt;
    EXPECT_EQ(response.sequence_id, request.sequence_id);
    EXPECT_EQ(response.target_port, request.source_port);
    return response.management;
  }

  NodeConfig config{.port = {.identity = kServerPort.clock_identity}};
  ManagedNode node{config};
  NodeStatus& status = node.status;
  Message request{.type = MessageType::kManagement, .source_port = kClientPort, .sequence_id = 9};
  std::vector<Datagram> answers;
  Subscription current;
  std::optional<Subscription> subscription;
};

TEST_F(Responder, DataSetsHaveTheirStandardSizes) {
  const std::map<std::uint16_t, std::size_t> sizes{
      {0x0000, 0}, {0x2000, 20}, {0x2001, 18}, {0x2002, 32}, {0x2003, 4}, {0x2004, 26},
      {0x2005, 2}, {0xC000, 50}, {0xC001, 8},  {0xC003, 66}, {0xC009, 16}};
  for (const auto& [management_id, size] : sizes) {
    const ManagementBody response = send_request(ManagementAction::kGet, management_id).value();
    EXPECT_EQ(response.error_id, 0) << management_id;
    EXPECT_EQ(response.data.size(), size) << management_id;
  }
}

TEST_F(Responder, OffsetIsPositiveWhenTheNodeIsAhead) {
  status.grandmaster.steps_removed = 3;
  status.parents = {{.offset_ns = 999},
                    {.active = true, .offset_ns = -12.5, .round_trip_floor_ns = 8000}};
  ByteReader data(send_request(ManagementAction::kGet, 0x2001).value().data);
  EXPECT_EQ(data.read<std::uint16_t>(), 3);
  EXPECT_EQ(data.read<std::int64_t>(), 12.5 * 65536);
  EXPECT_EQ(data.read<std::int64_t>(), 4000 * 65536);
}

TEST_F(Responder, LockedPortWithAPhcIsAClientOnlyIfThePhcIsSteered) {
  status.clock.state = ClockState::kLocked;
  status.parents = {{.active = true}};
  EXPECT_EQ(node.get_port_state(), PortState::kClient);
  node.phc_index = 0;
  EXPECT_EQ(node.get_port_state(), PortState::kUncalibrated);
  node.is_phc_steered = true;
  EXPECT_EQ(node.get_port_state(), PortState::kClient);
}

TEST_F(Responder, SubscribesOnlyToSupportedEventsAndOnlyWithTheRightSize) {
  Bytes data(66);
  data[1] = 30;
  EXPECT_EQ(send_request(ManagementAction::kSet, 0xC003, data).value().error_id, 0);
  EXPECT_EQ(subscription.value().duration, 0s);
  data[2] = 1;
  EXPECT_EQ(send_request(ManagementAction::kSet, 0xC003, data).value().data.size(), data.size());
  EXPECT_EQ(subscription.value().duration, 30s);
  data[2] = 5;
  EXPECT_EQ(send_request(ManagementAction::kSet, 0xC003, data).value().error_id, 0);
  EXPECT_EQ(subscription.value().events, 5);
  for (const std::size_t index : {2, 3, 65}) {
    Bytes unsupported = data;
    unsupported[index] |= 8U;
    EXPECT_EQ(send_request(ManagementAction::kSet, 0xC003, unsupported).value().error_id, 6);
    EXPECT_FALSE(subscription);
  }
  data.resize(1000);
  EXPECT_EQ(send_request(ManagementAction::kSet, 0xC003, data).value().error_id, 6);
  EXPECT_FALSE(subscription);
}

TEST_F(Responder, ReportsTheSendersSubscription) {
  current = {.duration = Duration::max(), .events = 4};
  ByteReader data(send_request(ManagementAction::kGet, 0xC003).value().data);
  EXPECT_EQ(data.read<std::uint16_t>(), UINT16_MAX);
  EXPECT_EQ(data.read<std::uint8_t>(), 4);
}

TEST_F(Responder, EachAddressedPortAnswersForItself) {
  status.ethernet_ports = {{.port_number = 2}, {.port_number = 4, .has_link = false}};
  status.ethernet_ports[0].server.announced.emplace();
  EXPECT_EQ(node.get_port_state(2), PortState::kServer);
  EXPECT_EQ(node.get_port_state(3), PortState::kDisabled);
  EXPECT_EQ(node.get_port_state(4), PortState::kFaulty);
  send_request(ManagementAction::kGet, 0x2004);
  EXPECT_EQ(answers.size(), 4);
  send_request(ManagementAction::kGet, 0x2002);
  EXPECT_EQ(answers.size(), 1);
  request.target_port.port_number = 2;
  send_request(ManagementAction::kGet, 0x2004);
  EXPECT_EQ(answers.size(), 1);
}

TEST_F(Responder, PortOfTheActiveParentIsTheClient) {
  config.role = Role::kRelay;
  status.serving = true;
  status.clock.state = ClockState::kLocked;
  status.ethernet_ports = {{"a", EthernetRole::kClient, 2}, {"b", EthernetRole::kClient, 3}};
  status.parents = {{.address = "ethernet:a", .condition = SourceCondition::kUsable},
                    {.address = "ethernet:b", .active = true}};
  EXPECT_EQ(node.get_port_state(1), PortState::kServer);
  EXPECT_EQ(node.get_port_state(2), PortState::kPassive);
  EXPECT_EQ(node.get_port_state(3), PortState::kClient);
}

TEST_F(Responder, RefusesChangesAndUnknownIdentifiers) {
  EXPECT_EQ(send_request(ManagementAction::kSet, 0x2006).value().error_id, 5);
  EXPECT_EQ(send_request(ManagementAction::kGet, 0xC002).value().error_id, 6);
  const ManagementBody response = send_request(ManagementAction::kCommand, 0x0005).value();
  EXPECT_EQ(response.action, ManagementAction::kAcknowledge);
  EXPECT_EQ(response.error_id, 6);
}

TEST_F(Responder, IgnoresResponsesAndOtherDomainsAndTargets) {
  EXPECT_FALSE(send_request(ManagementAction::kResponse, 0x2000));
  request.target_port = kClientPort;
  EXPECT_FALSE(send_request(ManagementAction::kGet, 0x2000));
  request.target_port = {kServerPort.clock_identity, 0};
  EXPECT_TRUE(send_request(ManagementAction::kGet, 0x2000));
  request.domain = 0;
  EXPECT_FALSE(send_request(ManagementAction::kGet, 0x2000));
}

}  // namespace
}  // namespace synctree::samples
