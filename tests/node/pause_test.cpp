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
