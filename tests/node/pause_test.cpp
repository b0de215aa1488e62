#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

/// Returns a grandmaster, followed by `relay_count` relays.
std::vector<TestNetwork::Host*> add_chain(TestNetwork& network, std::size_t relay_count) {
  std::vector<TestNetwork::Host*> chain{&network.add_host(Role::kGrandmaster)};
  for (std::size_t index = 0; index < relay_count; ++index) {
    chain.push_back(&network.add_host(Role::kRelay, {index}));
  }
  return chain;
}

constexpr Duration kPause = 120ms;

void pause_host(TestNetwork& network, TestNetwork::Host& host) {
  std::unique_ptr<Node> paused_node = std::move(host.node);
  network.run_for(kPause);
  host.node = std::move(paused_node);
}

TEST(PauseTest, SimultaneousShortPauseOfAChainKeepsTheLock) {
  constexpr std::size_t kRelayCount = 8;
  TestNetwork network;
  const auto chain = add_chain(network, kRelayCount);
  const TestNetwork::Host& radio = network.add_host(Role::kRadio, {kRelayCount});
  network.run_for(60s);
  ASSERT_TRUE(radio.is_locked());

  std::array<std::unique_ptr<Node>, kRelayCount> paused_nodes;
  const auto toggle_pause = [&] {
    for (std::size_t index = 0; index < kRelayCount; ++index) {
      paused_nodes[index].swap(chain[index + 1]->node);
    }
  };
  toggle_pause();
  network.run_for(190ms);
  toggle_pause();
  const bool has_unlocked = network.run_until([&] { return !radio.is_locked(); }, 10s);
  EXPECT_FALSE(has_unlocked);
}

// The host clock drifts during a long pause, so the daemon covers a jump that did not happen.
TEST(PauseTest, CoverForAnUnverifiedJumpDoesNotMoveTheClock) {
  for (const Duration max_queueing : {0us, 10us, 200us, 2000us}) {
    SCOPED_TRACE(max_queueing.count());
    TestNetwork network;
    add_chain(network, 1);
    TestNetwork::Host& radio = network.add_host(Role::kRadio, {1});
    network.run_for(60s);
    std::unique_ptr<Node> paused_node = std::move(radio.node);
    network.run_for(25s);
    radio.node = std::move(paused_node);
    radio.node->handle_oscillator_jump(radio.read_clocks(), 10'000);

    std::minstd_rand random_engine;  // NOLINT(cert-msc32-c,cert-msc51-cpp): tests are repeatable.
    network.packet_filter = [&](InFlightPacket& packet) {
      if (packet.destination == make_endpoint(radio.index))
        packet.delay += Duration{random_engine()} % (max_queueing + 1ns);
      return true;
    };
    double max_error_ns = 0;
    const auto measure_error = [&] {
      max_error_ns = std::max(max_error_ns, std::abs(radio.get_error_ns()));
      return false;
    };
    network.run_until(measure_error, 3s);
    network.packet_filter = [](InFlightPacket& /*packet*/) { return true; };
    network.run_until(measure_error, 2s);
    EXPECT_LT(max_error_ns, 1000);
    EXPECT_TRUE(radio.is_locked());
  }
}

void expect_lease_ends_after_pauses(std::initializer_list<std::size_t> relay_indices) {
  constexpr std::size_t kRelayCount = 6;
  TestNetwork network;
  const auto chain = add_chain(network, kRelayCount);
  const TestNetwork::Host& radio = network.add_host(Role::kRadio, {kRelayCount});
  network.run_for(60s);
  ASSERT_TRUE(radio.is_locked());

  for (const std::size_t index : relay_indices) pause_host(network, *chain[index]);
  chain[0]->node.reset();
  network.run_for(2s - kRelayCount * kPause);
  EXPECT_FALSE(network.run_until([&] { return radio.is_locked(); }, 2s));
}

TEST(PauseTest, ShortPausesAlongAChainDoNotExtendItsLease) {
  expect_lease_ends_after_pauses({6, 5, 4, 3, 2, 1});
}

TEST(PauseTest, ShortPausesDownAChainDoNotExtendItsLease) {
  expect_lease_ends_after_pauses({1, 2, 3, 4, 5, 6});
}

}  // namespace
}  // namespace synctree::test
