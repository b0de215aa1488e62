// No byte that a relay sends before its lock depends on the time that it holds.
#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

using Payloads = std::vector<std::vector<std::uint8_t>>;

/// Returns what a relay sends after a restart in holdover, if the grandmaster's time was `offset`
/// ahead. The relay's oscillator and all random draws are independent of `offset`.
Payloads record_restarted_relay(Duration offset, bool allows_short_exchange) {
  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  grandmaster.phase = offset;
  grandmaster.record.reset();
  grandmaster.start_node();
  TestNetwork::Host& relay = network.add_host(Role::kRelay, {0});
  network.run_for(30s);
  grandmaster.node.reset();

  Payloads payloads;
  network.packet_filter = [&](InFlightPacket& packet) {
    if (packet.source == make_endpoint(relay.index)) payloads.push_back(packet.payload);
    return true;
  };
  relay.config.server.allows_short_exchange = allows_short_exchange;
  relay.start_node();
  const TestNetwork::Host& radio = network.add_host(Role::kRadio, {1});
  network.run_for(10s);
  EXPECT_EQ(relay.read_page().state, ClockState::kHoldover);
  EXPECT_NEAR(relay.get_error_ns(), to_nanoseconds(offset), 1e4);
  EXPECT_EQ(radio.read_page().state, ClockState::kFreeRunning);
  return payloads;
}

TEST(LinkOnlyTest, PacketsAreTheSameWhateverTimeTheRelayHolds) {
  for (const bool allows_short_exchange : {true, false}) {
    const Payloads expected = record_restarted_relay(0s, allows_short_exchange);
    EXPECT_GT(expected.size(), 100);
    EXPECT_TRUE(record_restarted_relay(1000h + 123'456'789ns, allows_short_exchange) == expected);
  }
}

}  // namespace
}  // namespace synctree::test
