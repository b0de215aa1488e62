// Nodes that start while every grandmaster is without its reference.
#include <gtest/gtest.h>

#include "node/reset_recovery.hpp"
#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

using Host = TestNetwork::Host;

class GnssOutageTest : public testing::Test {
 protected:
  /// In holdover, its bound grows from 100 ns by 2 ns a second.
  Host& add_grandmaster(double healthy_holdover_ns) {
    Host& host = network.add_host(Role::kGrandmaster);
    host.config.oscillator = {1, 0, 1};
    host.config.holdover_budget_ns = 4000;
    host.config.healthy_holdover_ns = healthy_holdover_ns;
    host.start_node();
    return host;
  }

  bool wait_for_state(const Host& host, ClockState state, Duration timeout) {
    return network.run_until([&] { return host.read_page().state == state; }, timeout);
  }
  /// Returns whether `host` keeps `state` and a true bound for `duration`.
  bool keeps_state(const Host& host, ClockState state, Duration duration) {
    const auto has_failed = [&] {
      const ClockReading reading = host.read_page();
      return reading.state != state || std::abs(host.get_error_ns()) > reading.bound_ns;
    };
    return !network.run_until(has_failed, duration);
  }

  TestNetwork network;
};

TEST_F(GnssOutageTest, RadioStartsInHoldoverAndLaterLocksWithoutAStep) {
  Host& grandmaster = add_grandmaster(0);
  network.add_host(Role::kRelay, {0});
  network.run_for(20s);
  grandmaster.has_reference = false;
  network.run_for(20s);
  const Host& radio = network.add_host(Role::kRadio, {1});
  EXPECT_TRUE(keeps_state(radio, ClockState::kFreeRunning, 1s)) << "the frequency is unchecked";
  ASSERT_TRUE(wait_for_state(radio, ClockState::kHoldover, 10s));
  EXPECT_LT(radio.read_page().bound_ns, 1000);
  EXPECT_TRUE(keeps_state(radio, ClockState::kHoldover, 60s));
  const std::uint32_t epoch = radio.record.value().epoch;
  grandmaster.has_reference = true;
  EXPECT_TRUE(wait_for_state(radio, ClockState::kLocked, 5s));
  EXPECT_EQ(radio.record.value().epoch, epoch);
}

TEST_F(GnssOutageTest, RadioStartsBelowAnIsolatedRelayOnlyWithinTheBudget) {
  Host& grandmaster = add_grandmaster(0);
  const Host& relay = network.add_host(Role::kRelay, {0});
  network.run_for(40s);
  grandmaster.node.reset();
  network.run_for(5s);
  EXPECT_TRUE(wait_for_state(network.add_host(Role::kRadio, {1}), ClockState::kHoldover, 10s));
  ASSERT_TRUE(network.run_until([&] { return relay.read_page().bound_ns > 5000; }, 300s));
  EXPECT_TRUE(keeps_state(network.add_host(Role::kRadio, {1}), ClockState::kFreeRunning, 40s));
}

TEST_F(GnssOutageTest, RelayDoesNotStartInHoldover) {
  Host& grandmaster = add_grandmaster(0);
  network.run_for(5s);
  grandmaster.has_reference = false;
  network.run_for(5s);
  const Host& relay = network.add_host(Role::kRelay, {0});
  EXPECT_TRUE(keeps_state(relay, ClockState::kFreeRunning, 40s));
  EXPECT_FALSE(relay.get_status().serving);
}

TEST_F(GnssOutageTest, RadioDoesNotStartOnAHoldoverThatAnotherContradicts) {
  const std::array grandmasters{&add_grandmaster(0), &add_grandmaster(0), &add_grandmaster(0)};
  grandmasters[0]->phase = 50us;
  network.run_for(5s);
  for (Host* grandmaster : grandmasters) grandmaster->has_reference = false;
  network.run_for(5s);
  EXPECT_TRUE(keeps_state(network.add_host(Role::kRadio, {0, 1}), ClockState::kFreeRunning, 40s));
  EXPECT_TRUE(wait_for_state(network.add_host(Role::kRadio, {1, 2}), ClockState::kHoldover, 10s));
}

TEST_F(GnssOutageTest, HealthyHoldoverKeepsTheTreeLockedUntilItsLimit) {
  Host& grandmaster = add_grandmaster(300);
  Host& relay = network.add_host(Role::kRelay, {0});
  const Host& radio = network.add_host(Role::kRadio, {1});
  network.run_for(30s);
  EXPECT_FALSE(radio.read_page().has_healthy_holdover);
  grandmaster.has_reference = false;
  EXPECT_TRUE(keeps_state(radio, ClockState::kLocked, 20s));
  EXPECT_TRUE(radio.read_page().has_healthy_holdover);
  EXPECT_EQ(relay.get_status().grandmaster.quality.clock_class, kClassGrandmasterHoldover);

  relay.record.reset();
  relay.checkpoint.reset();
  relay.start_node();
  network.run_for(20s);
  EXPECT_TRUE(relay.get_status().serving);
  EXPECT_TRUE(keeps_state(radio, ClockState::kLocked, 55s));
  // The bound reaches 300 ns 100 s after the loss.
  network.run_for(5s);
  EXPECT_TRUE(keeps_state(radio, ClockState::kHoldover, 10s));
  EXPECT_FALSE(radio.read_page().has_healthy_holdover);

  grandmaster.has_reference = true;
  ASSERT_TRUE(wait_for_state(radio, ClockState::kLocked, 5s));
  EXPECT_FALSE(radio.read_page().has_healthy_holdover);
}

TEST_F(GnssOutageTest, ShortPauseKeepsAHealthyHoldover) {
  for (const Duration pause_duration : {60ms, 150ms}) {
    Host& grandmaster = add_grandmaster(1000);
    const Host& relay = network.add_host(Role::kRelay, {grandmaster.index});
    network.run_for(20s);
    grandmaster.has_reference = false;
    network.run_for(5s);
    std::unique_ptr<Node> node = std::move(grandmaster.node);
    network.run_for(pause_duration);
    grandmaster.node = std::move(node);
    const auto is_unlocked = [&] { return !grandmaster.is_locked() || !relay.is_locked(); };
    EXPECT_FALSE(network.run_until(is_unlocked, 3s)) << pause_duration.count();
  }
}

TEST_F(GnssOutageTest, GrandmasterOnItsReferenceWinsOverAHealthyHoldover) {
  Host& preferred = add_grandmaster(4000);
  const Host& alternate = add_grandmaster(4000);
  const Host& relay = network.add_host(Role::kRelay, {0, 1});
  network.run_for(60s);
  ASSERT_EQ(relay.read_page().grandmaster, preferred.config.port.identity);
  preferred.has_reference = false;
  EXPECT_TRUE(keeps_state(relay, ClockState::kLocked, 2s));
  EXPECT_EQ(relay.read_page().grandmaster, alternate.config.port.identity);
  EXPECT_FALSE(relay.read_page().has_healthy_holdover);
}

TEST_F(GnssOutageTest, ResetOfTheOscillatorEndsAHealthyHoldover) {
  for (const Duration outage_duration : {0s, 5s}) {
    Host& grandmaster = add_grandmaster(1000);
    network.run_for(5s);
    grandmaster.has_reference = false;
    network.run_for(outage_duration);
    grandmaster.phase = 150ms;
    ResetRecovery{}.reset_node(*grandmaster.node, grandmaster.read_clocks());
    network.run_for(200ms);
    EXPECT_TRUE(keeps_state(grandmaster, ClockState::kFreeRunning, 10s));
    EXPECT_FALSE(grandmaster.get_status().serving);
  }
}

TEST_F(GnssOutageTest, HealthyHoldoverSurvivesARestartButNotAReboot) {
  Host& grandmaster = add_grandmaster(1000);
  const Host& radio = network.add_host(Role::kRadio, {0});
  network.run_for(20s);
  grandmaster.has_reference = false;
  network.run_for(5s);
  grandmaster.start_node();
  network.run_for(5s);
  EXPECT_TRUE(keeps_state(radio, ClockState::kLocked, 10s));
  grandmaster.record.reset();
  grandmaster.checkpoint.reset();
  grandmaster.start_node();
  network.run_for(2s);
  EXPECT_TRUE(keeps_state(radio, ClockState::kHoldover, 20s));
}

}  // namespace
}  // namespace synctree::test
