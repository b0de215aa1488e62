// Admission at a full server, and the return from holdover on a link that was never measured.
#include <gtest/gtest.h>

#include <set>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

/// A radio that is locked to the first of two grandmasters and has never reached the second.
class RelockTest : public testing::Test {
 protected:
  void SetUp() override {
    second_server.node.reset();
    network.run_for(60s);
    ASSERT_TRUE(radio.is_locked());
  }

  /// Crashes the first server and later starts the second, with 0 to 2 ms of downstream queueing.
  void replace_server_during_burst(double frequency_ppb) {
    first_server.node.reset();
    network.run_for(70s);
    network.packet_filter = [this](InFlightPacket& packet) {
      if (packet.destination == make_endpoint(radio.index)) {
        packet.delay += Duration{random_engine() % 2'000'000};
      }
      return true;
    };
    const OscillatorTime true_time = second_server.read_clocks().oscillator;
    second_server.frequency_ppb = frequency_ppb;
    second_server.phase = true_time - second_server.read_clocks().oscillator;
    second_server.start_node();
  }

  TestNetwork network;
  TestNetwork::Host& first_server = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& second_server = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {0, 1});
  std::minstd_rand random_engine{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): tests are repeatable.
};

TEST_F(RelockTest, LocksOnANewLinkDuringAOneWayBurst) {
  replace_server_during_burst(0);
  ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, 4s));
  EXPECT_FALSE(network.run_until(
      [&] { return !radio.is_locked() || std::abs(radio.get_error_ns()) > 500; }, 10s));
}

TEST_F(RelockTest, OneWayBurstDoesNotHideAWrongFrequency) {
  replace_server_during_burst(1500);
  EXPECT_FALSE(network.run_until([&] { return radio.is_locked(); }, 10s));
}

TEST_F(RelockTest, RadioWithAStandbyLeavesAFullServerWithoutLossOfLock) {
  second_server.start_node();
  first_server.config.server.max_clients = 1;
  first_server.node->reconfigure(first_server.read_clocks(), first_server.config);
  network.run_for(30s);
  const TestNetwork::Host& new_radio = network.add_host(Role::kRadio, {0});
  EXPECT_FALSE(network.run_until([&] { return !radio.is_locked(); }, 5s));
  EXPECT_EQ(radio.read_page().parent, second_server.config.port.identity);
  EXPECT_GT(new_radio.get_status().active_exchange_count, 0);
}

TEST_F(RelockTest, RadioWithoutAStandbyKeepsItsRateAtAFullServer) {
  first_server.config.server.max_clients = 1;
  first_server.node->reconfigure(first_server.read_clocks(), first_server.config);
  const TestNetwork::Host& new_radio = network.add_host(Role::kRadio, {0});
  const std::uint64_t initial_count = radio.get_status().active_exchange_count;
  EXPECT_FALSE(network.run_until([&] { return !radio.is_locked(); }, 20s));
  EXPECT_NEAR(radio.get_status().active_exchange_count - initial_count, 320, 1);  // Dither.
  EXPECT_EQ(new_radio.get_status().reason, SourceCondition::kDenied);
}

TEST(StandbyRate, ExcludesCandidatesWithoutAGrant) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  network.add_host(Role::kGrandmaster);
  TestNetwork::Host& third_server = network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& radio = network.add_host(Role::kRadio, {0, 1, 2});
  const auto list_rates = [&] {
    std::multiset<double> rates_hz;
    for (const ParentStatus& parent : radio.get_status().parents) rates_hz.insert(parent.rate_hz);
    return rates_hz;
  };
  third_server.node.reset();
  network.run_for(30s);
  EXPECT_EQ(list_rates(), (std::multiset<double>{0, 3, 16}));
  third_server.start_node();
  network.run_for(10s);
  EXPECT_EQ(list_rates(), (std::multiset<double>{1.5, 1.5, 16}));
}

}  // namespace
}  // namespace synctree::test
