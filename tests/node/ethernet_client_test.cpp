// A G.8275.1 client port against true time.
#include <gtest/gtest.h>

#include "tests/node/ethernet_link.hpp"

namespace synctree::test {
namespace {

/// Every delay that a wrong sign would double is far larger.
constexpr double kMaxBoundNs = 300;

class EthernetClientTest : public testing::Test, protected EthernetLinkHarness {
 protected:
  void run_within_bound(Duration duration) {
    run_for(duration, [this] {
      if (host.read_page().state == ClockState::kFreeRunning || HasFailure()) return;
      EXPECT_LE(std::abs(host.get_error_ns()), host.read_page().bound_ns);
    });
  }
  void expect_lock(ClockIdentity grandmaster = 1) {
    run_within_bound(15s);
    EXPECT_TRUE(host.is_locked());
    EXPECT_LT(host.read_page().bound_ns, kMaxBoundNs);
    EXPECT_EQ(host.read_page().grandmaster, grandmaster);
  }
  void reload_config() { host.node->reconfigure(host.read_clocks(), host.config); }
};

TEST_F(EthernetClientTest, DeclaredLatenciesCancelThoseOfTheNic) {
  ingress_latency = 3us;
  egress_latency = 1us;
  declare_latencies(ingress_latency, egress_latency);
  host.start_node();
  expect_lock();
}

TEST_F(EthernetClientTest, PositiveDelayAsymmetryMeansALongerDownstreamDelay) {
  servers[0].delays = {7us, 3us};
  host.config.parents[0].delay_asymmetry_ns = 2000;
  host.start_node();
  expect_lock();
}

TEST_F(EthernetClientTest, CorrectionFieldRemovesResidenceTimes) {
  servers[0].residence_times = {40us, 10us};
  for (const bool is_two_step : {true, false}) {
    servers[0].is_two_step = is_two_step;
    host.record.reset();
    host.checkpoint.reset();
    host.start_node();
    expect_lock();
  }
}

TEST_F(EthernetClientTest, MessagesOfTwoServersAreNeverCombined) {
  host.config.parents[0].path.min_round_trip_ns.reset();
  host.config.parents[0].path.max_asymmetry_ns.reset();
  servers = {{.identity = 1, .delays = {100ns, 100ns}},
             {.identity = 2, .priority2 = 1, .is_running = false, .delays = {50ns, 50ns}}};
  servers[1].residence_times = {40us, 10us};
  host.start_node();
  expect_lock(1);
  servers[1].is_running = true;
  expect_lock(2);
  // Each outage ends at another phase of the exchanges and of the Announce timeout.
  for (Duration outage = 300ms; outage < 3s; outage += 211ms) {
    for (const bool is_running : {false, true}) {
      servers[1].is_running = is_running;
      run_within_bound(outage);
    }
  }
  servers[1].is_running = false;
  expect_lock(1);
}

TEST_F(EthernetClientTest, LockContinuesWhileOtherPortsAreAddedReorderedAndRemoved) {
  ingress_latency = egress_latency = 2us;
  declare_latencies(ingress_latency, egress_latency);
  host.start_node();
  expect_lock();
  auto& ports = host.config.ethernet_ports;
  const EthernetPortConfig client = ports.front();
  const EthernetPortConfig other{.interface_name = "radio0", .egress_latency = 9us};
  for (const auto& next : {std::vector{other, client}, {client, other}, {client}}) {
    ports = next;
    reload_config();
    run_for(3s, [this] { ASSERT_TRUE(host.is_locked()); });
    expect_lock();
  }
}

TEST_F(EthernetClientTest, CorrectedLatencyRevokesTheTimeThatRestedOnTheWrongOne) {
  ingress_latency = 4us;
  for (const bool restarts : {false, true}) {
    declare_latencies(0us, 4us);
    host.record.reset();
    host.checkpoint.reset();
    host.start_node();
    run_for(30s, [] {});
    ASSERT_GT(std::abs(host.get_error_ns()), 3000);
    declare_latencies(4us, 0us);
    restarts ? host.start_node() : reload_config();
    run_for(200ms, [] {});
    expect_lock();
  }
}

TEST_F(EthernetClientTest, BoundHoldsThroughALinkFlapAndARestart) {
  host.start_node();
  expect_lock();
  for (const bool has_link : {false, true}) {
    servers[0].is_running = has_link;
    host.node->set_link_state(0, has_link);
    run_within_bound(10s);
    EXPECT_EQ(host.is_locked(), has_link);
  }
  host.start_node();
  expect_lock();
}

}  // namespace
}  // namespace synctree::test
