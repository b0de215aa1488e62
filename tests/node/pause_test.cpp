#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

TEST(PauseTest, ShortPausesAlongAChainDoNotExtendItsLease) {
  constexpr std::size_t kRelayCount = 6;
  TestNetwork network;
  std::vector<TestNetwork::Host*> chain{&network.add_host(Role::kGrandmaster)};
  for (std::size_t index = 0; index < kRelayCount; ++index) {
    chain.push_back(&network.add_host(Role::kRelay, {index}));
  }
  const TestNetwork::Host& radio = network.add_host(Role::kRadio, {kRelayCount});
  network.run_for(60s);
  ASSERT_TRUE(radio.is_locked());

  constexpr Duration kPause = 120ms;
  for (std::size_t index = kRelayCount; index > 0; --index) {
    std::unique_ptr<Node> paused_node = std::move(chain[index]->node);
    network.run_for(kPause);
    chain[index]->node = std::move(paused_node);
  }
  chain[0]->node.reset();
  network.run_for(2s - kRelayCount * kPause);
  EXPECT_FALSE(network.run_until([&] { return radio.is_locked(); }, 2s));
}

}  // namespace
}  // namespace synctree::test
