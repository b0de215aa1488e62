// A relay's clients keep decoding its replies however wide its bound becomes.
#include "tests/field_reports/message_network.hpp"

namespace synctree::test {
namespace {

TEST(WideBound, ClientAcceptsARelayWhoseOnlyGrandmasterJumpsByDecades) {
  double max_bound_ns = 0;
  for (const Duration jump : {-1'800'000'000s, 600'000'000s}) {  // To 1970, and to 2046.
    TestNetwork network;
    auto& grandmaster = network.add_host(Role::kGrandmaster);
    const auto& relay = network.add_host(Role::kRelay, {0});
    const auto& radio = network.add_host(Role::kRadio, {1});
    network.run_for(kFirstLockTimeout);
    ASSERT_TRUE(radio.is_locked());
    grandmaster.phase = jump;
    EXPECT_FALSE(network.run_until(
        [&] { return std::abs(radio.get_error_ns()) > radio.read_page().bound_ns; }, 60s));
    EXPECT_EQ(radio.get_status().port.malformed_count, 0);
    max_bound_ns = std::max(max_bound_ns, relay.read_page().bound_ns);
  }
  EXPECT_GT(max_bound_ns, 5e17);
}

}  // namespace
}  // namespace synctree::test
