// Transparent clocks, time slots and address translation between a client and its parent.
#include <set>

#include "tests/field_reports/message_network.hpp"

namespace synctree::test {
namespace {

using PathDevices = FieldReportTest;
INSTANTIATE_TEST_SUITE_P(, PathDevices, kExchangeModes, testing::PrintToStringParamName());

void add_correction(Message& message, Duration correction) {
  message.correction_scaled_ns += correction.count() << 16;
}

TEST_P(PathDevices, TwoStepTransparentClockNeedsNoSetting) {
  constexpr Duration kDownstreamResidence = 300us;
  constexpr Duration kUpstreamResidence = 100us;
  const auto& client = network.add_host(Role::kRadio, {0});
  network.message_filter = [&](InFlightPacket& packet, Message& message) {
    if (message.type == MessageType::kDelayReq) packet.delay += kUpstreamResidence;
    if (message.type == MessageType::kDelayResp) add_correction(message, kUpstreamResidence);
    if (message.type == MessageType::kFollowUp) add_correction(message, kDownstreamResidence);
    if (message.type != MessageType::kSync) return true;
    packet.delay += kDownstreamResidence;
    if (!std::exchange(message.two_step, true)) {
      Message follow_up{.type = MessageType::kFollowUp, .sequence_id = message.sequence_id};
      add_correction(follow_up, kDownstreamResidence);
      network.inject_message(server, client, follow_up);
    }
    return true;
  };
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(client, server, 120s));
}

TEST_P(PathDevices, BoundCoversAOneStepTransparentClockThatRunsFast) {
  for (const MessageType queued_type : {MessageType::kSync, MessageType::kDelayReq}) {
    const auto& client = network.add_host(Role::kRadio, {0});
    network.message_filter = [=](InFlightPacket& packet, Message& message) {
      if (message.type != queued_type) return true;
      packet.delay += 10ms;
      add_correction(message, 10ms + 1us);  // 100 ppm
      return true;
    };
    network.run_for(kFirstLockTimeout);
    EXPECT_TRUE(network.holds_lock(client, server));
  }
}

TEST_P(PathDevices, ClientLocksBehindPortTranslation) {
  const auto& client = network.add_host(Role::kRadio, {0});
  for (const int first_port : {2000, 50'000}) {
    network.message_filter = [=](InFlightPacket& packet, const Message&) {
      const auto public_port =
          static_cast<std::uint16_t>(first_port + (packet.channel == Channel::kEvent ? 0 : 700));
      if (packet.source == make_endpoint(1)) {
        packet.source.event_port = public_port;
        return true;
      }
      return std::exchange(packet.destination, make_endpoint(1)).event_port == public_port;
    };
    // A standard client on an ephemeral port is answered on the standard ports, as by linuxptp.
    if (GetParam() == ExchangeMode::kThirdParty && first_port > 2000) break;
    network.run_for(kRelockTimeout);
    EXPECT_TRUE(network.holds_lock(client, server, 120s)) << first_port;
  }
}

TEST_P(PathDevices, RequestsSampleEveryPhaseOfAFrame) {
  const auto& client = network.add_host(Role::kRadio, {0});
  std::set<std::int64_t> phases_ms;
  network.run_for(kRelockTimeout);
  network.message_filter = [&](const InFlightPacket&, const Message& message) {
    if (message.type == MessageType::kDelayReq) {
      phases_ms.insert(client.read_clocks().monotonic.time_since_epoch() % 5ms / 1ms);
    }
    return true;
  };
  network.run_for(5s);
  EXPECT_EQ(phases_ms.size(), 5);
}

}  // namespace
}  // namespace synctree::test
