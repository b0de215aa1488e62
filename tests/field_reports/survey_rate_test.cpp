// A client follows the lower rate that a loaded server grants.
#include "tests/field_reports/message_network.hpp"

namespace synctree::test {
namespace {

TEST(SurveyRate, ClientSlowsDownWhenItsServerAdmitsAnother) {
  TestNetwork network;
  auto& server = network.add_host(Role::kGrandmaster);
  server.node->set_server_load(
      {.max_work_rate = std::uint64_t{64} * (kReceiveWork + kSendWork + kTimestampWork)});
  auto& fast_client = network.add_host(Role::kRadio, {0});
  fast_client.config.rate_hz = 64;
  fast_client.start_node();
  network.run_for(20s);
  EXPECT_EQ(fast_client.get_status().parents.at(0).rate_hz, 64);
  const auto& late_client = network.add_host(Role::kRadio, {0});
  network.run_for(1s);
  EXPECT_NEAR(fast_client.get_status().parents.at(0).rate_hz, 45.3, 0.1);
  network.run_for(kFirstLockTimeout);
  EXPECT_TRUE(fast_client.is_locked() && late_client.is_locked());
  const double late_rate_hz = late_client.get_status().parents.at(0).rate_hz;
  EXPECT_GE(late_rate_hz, 16);
  EXPECT_LE(fast_client.get_status().parents.at(0).rate_hz + late_rate_hz, 64);
}

}  // namespace
}  // namespace synctree::test
