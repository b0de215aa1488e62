// What a client tells a server that may be short of transmit timestamps.
#include <gtest/gtest.h>

#include "ptp/wire/codec.hpp"
#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

class TimestampShareTest : public testing::Test {
 protected:
  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {0});
};

TEST_F(TimestampShareTest, OnlyALinkWithoutASurveyAcceptsSparseTimestamps) {
  for (const PathLimits& path : {PathLimits{.max_asymmetry_ns = 20, .floor_window_s = 30},
                                 PathLimits{.max_asymmetry_ns = 20, .min_round_trip_ns = 99'700}}) {
    radio.config.parents.at(0).path = path;
    radio.node->reconfigure(radio.read_clocks(), radio.config);
    network.run_for(5s);
    const auto session = grandmaster.node->list_clients(grandmaster.read_clocks()).at(0).session;
    EXPECT_EQ(session.value().accepts_sparse_timestamps, !path.floor_window_s);
  }
}

TEST_F(TimestampShareTest, RequestsAreUncertainUntilTheLock) {
  std::vector<bool> flags;
  network.packet_filter = [&](const InFlightPacket& packet) {
    Message message;
    if (decode_message(packet.payload, message) && message.type == MessageType::kDelayReq) {
      flags.push_back(message.synchronization_uncertain);
    }
    return true;
  };
  network.run_for(20s);
  ASSERT_TRUE(radio.is_locked());
  EXPECT_TRUE(flags.front());
  EXPECT_FALSE(flags.back());
}

}  // namespace
}  // namespace synctree::test
