// A link gets more than its configured rate only while that narrows a bound that needs it.
#include <gtest/gtest.h>

#include "source/rate_controller.hpp"
#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

constexpr double kBaseRateHz = 16;

double get_rate_hz(const TestNetwork::Host& host) {
  return host.get_status().parents.at(0).rate_hz;
}

class AdaptiveRateTest : public testing::Test {
 protected:
  AdaptiveRateTest() {
    network.packet_filter = [this](InFlightPacket& packet) {
      const bool is_access = packet.source == make_endpoint(radio.index) ||
                             packet.destination == make_endpoint(radio.index);
      const double mean_ns = is_access ? access_jitter_ns : uplink_jitter_ns;
      packet.delay = 50us + round_to_duration(mean_ns * std::exponential_distribution{}(engine));
      if (packet.source == make_endpoint(relay.index) && is_access) {
        packet.delay += access_queue;
        if (access_burst_ns > 0)
          packet.delay +=
              round_to_duration(access_burst_ns * std::generate_canonical<double, 53>(engine));
        if (++reply_count % stamped_reply_period != 0) packet.timestamp_delay.reset();
      }
      return true;
    };
  }

  void declare_access_asymmetry(double max_asymmetry_ns) {
    radio.config.parents.at(0).path.max_asymmetry_ns = max_asymmetry_ns;
    radio.node->reconfigure(radio.read_clocks(), radio.config);
  }

  /// Returns the highest rate of `host` during `duration`.
  double measure_max_rate_hz(const TestNetwork::Host& host, std::chrono::seconds duration) {
    double max_rate_hz = 0;
    for (auto elapsed = 0s; elapsed < duration; ++elapsed) {
      network.run_for(1s);
      max_rate_hz = std::max(max_rate_hz, get_rate_hz(host));
    }
    return max_rate_hz;
  }

  void raise_access_rate() {
    declare_access_asymmetry(1100);
    access_jitter_ns = 10'000;
    network.run_for(60s);
    ASSERT_EQ(get_rate_hz(radio), 128);
  }

  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& relay = network.add_host(Role::kRelay, {0});
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {1});
  std::mt19937_64 engine{1};
  double uplink_jitter_ns = 20;
  double access_jitter_ns = 20;
  Duration access_queue{};
  double access_burst_ns = 0;
  int stamped_reply_period = 1;
  int reply_count = 0;
};

TEST_F(AdaptiveRateTest, ABoundWithMarginKeepsTheRateOnAJitteryLink) {
  access_jitter_ns = uplink_jitter_ns = 3000;
  network.run_for(150s);
  EXPECT_EQ(measure_max_rate_hz(radio, 60s), kBaseRateHz);
  EXPECT_EQ(get_rate_hz(relay), kBaseRateHz);
  EXPECT_EQ(relay.get_status().rate_need, RateNeed::kLow);
}

TEST_F(AdaptiveRateTest, DeclaredAsymmetryRaisesNoRate) {
  declare_access_asymmetry(1200);
  EXPECT_EQ(measure_max_rate_hz(radio, 120s), kBaseRateHz);
  EXPECT_EQ(radio.get_status().rate_need, RateNeed::kHigh);
  EXPECT_EQ(get_rate_hz(relay), kBaseRateHz);
}

TEST_F(AdaptiveRateTest, AStandingQueueRaisesNoRate) {
  network.run_for(60s);
  access_queue = 2500ns;
  EXPECT_EQ(measure_max_rate_hz(radio, 300s), kBaseRateHz);
  EXPECT_EQ(radio.get_status().rate_need, RateNeed::kHigh);
}

TEST_F(AdaptiveRateTest, ABurstWithoutAPacketNearTheFloorRaisesTheRateInTime) {
  network.run_for(60s);
  access_burst_ns = 20e6;
  ASSERT_TRUE(network.run_until([&] { return get_rate_hz(radio) == 128; }, 300s));
  EXPECT_LT(radio.read_page().bound_ns, 1440);
  access_burst_ns = 0;
  network.run_for(100s);
  EXPECT_EQ(get_rate_hz(radio), kBaseRateHz);
}

TEST_F(AdaptiveRateTest, TheRateFollowsTheJitter) {
  raise_access_rate();
  EXPECT_EQ(get_rate_hz(relay), kBaseRateHz);
  access_jitter_ns = 20;
  network.run_for(100s);
  EXPECT_EQ(get_rate_hz(radio), kBaseRateHz);
  EXPECT_TRUE(radio.is_locked());
}

TEST_F(AdaptiveRateTest, ARelayRaisesItsRateForARadioAndReturnsIt) {
  uplink_jitter_ns = 5000;
  declare_access_asymmetry(1100);
  network.run_for(90s);
  EXPECT_GT(get_rate_hz(relay), 2 * kBaseRateHz);
  EXPECT_LT(relay.read_page().bound_ns, 750);
  EXPECT_EQ(get_rate_hz(radio), kBaseRateHz);
  radio.node.reset();
  network.run_for(70s);
  EXPECT_EQ(get_rate_hz(relay), kBaseRateHz);
}

TEST_F(AdaptiveRateTest, AServerWithoutSpareCapacityKeepsTheRadioAtItsRate) {
  network.run_for(10s);
  const double granted_work_rate = relay.get_status().server.granted_capacity_ratio *
                                   static_cast<double>(ServerLoad{}.max_work_rate);
  relay.node->set_server_load(
      {.max_work_rate = static_cast<std::uint64_t>(1.05 * granted_work_rate)});
  declare_access_asymmetry(1100);
  access_jitter_ns = 10'000;
  EXPECT_LT(measure_max_rate_hz(radio, 90s), 1.1 * kBaseRateHz);
  EXPECT_EQ(radio.get_status().parents.at(0).requested_rate_hz, 128);
  EXPECT_TRUE(radio.is_locked());
}

TEST_F(AdaptiveRateTest, AServerShortOfTimestampsGetsNoMoreRequests) {
  stamped_reply_period = 2;
  declare_access_asymmetry(1100);
  access_jitter_ns = 10'000;
  EXPECT_EQ(measure_max_rate_hz(radio, 120s), kBaseRateHz);
}

TEST_F(AdaptiveRateTest, ALinkThatDelaysALockGetsTheFullRateUntilThen) {
  uplink_jitter_ns = 300'000;
  ASSERT_TRUE(network.run_until([&] { return get_rate_hz(relay) == 128; }, 10s));
  EXPECT_FALSE(relay.is_locked());
  uplink_jitter_ns = 20;
  network.run_for(70s);
  EXPECT_TRUE(relay.is_locked());
  EXPECT_EQ(get_rate_hz(relay), kBaseRateHz);
}

TEST_F(AdaptiveRateTest, AHoldoverReturnsTheRate) {
  raise_access_rate();
  grandmaster.node.reset();
  network.run_for(70s);
  EXPECT_EQ(get_rate_hz(radio), kBaseRateHz);
}

TEST_F(AdaptiveRateTest, ARaisedRateDoesNotShortenTheTimeoutOfAParent) {
  radio.config.parents.push_back(radio.config.parents.at(0));
  radio.config.parents.back().endpoint = make_endpoint(grandmaster.index);
  radio.config.parents.back().path.max_asymmetry_ns = 1500;
  raise_access_rate();
  const std::uint64_t change_count = radio.get_status().parent_change_count;
  const auto filter = network.packet_filter;
  network.packet_filter = [&](InFlightPacket& packet) {
    return packet.source != make_endpoint(relay.index);
  };
  network.run_for(150ms);
  network.packet_filter = filter;
  network.run_for(1s);
  EXPECT_EQ(radio.get_status().parent_change_count, change_count);
}

TEST(NeedRatio, CountsOnlyLimitsWithinReach) {
  EXPECT_DOUBLE_EQ(compute_need_ratio(750, 30, 5000), 0.5);
  EXPECT_DOUBLE_EQ(compute_need_ratio(750, 120, 5000), 1.2);
  EXPECT_DOUBLE_EQ(compute_need_ratio(750, 900, 5000), 0.5);
  EXPECT_DOUBLE_EQ(compute_need_ratio(4500, 120, 5000), 0.9);
  EXPECT_DOUBLE_EQ(compute_need_ratio(50'000, 120, 5000), 0);
}

}  // namespace
}  // namespace synctree::test
