#include "linux/node_runtime.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <filesystem>

#include "linux/posix_clock.hpp"
#include "loopback.hpp"

namespace synctree {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint8_t kGrandmasterHost = 1;
constexpr std::uint8_t kRelayHost = 2;
constexpr std::uint8_t kFirstRadioHost = 10;
constexpr Duration kTaiOffset = 1'800'000'000s;

class NodeRuntimeTest : public testing::Test {
 protected:
  NodeRuntimeTest() {
    std::filesystem::create_directories(directory);
    grandmaster.emplace(loop, make_runtime_config(kGrandmasterHost),
                        make_node_config(Role::kGrandmaster, kGrandmasterHost));
    grandmaster->call_node([](Node& node, Instant now) {
      node.set_reference_lease(now, {1h, kTaiOffset});
    });
  }
  ~NodeRuntimeTest() override { std::filesystem::remove_all(directory); }

  [[nodiscard]] RuntimeConfig make_runtime_config(std::uint8_t host,
                                                  std::uint32_t worker_count = 1) const {
    return {.bind_endpoint = make_loopback_endpoint(host),
            .page_path = directory / std::to_string(host),
            .worker_count = worker_count};
  }

  static NodeConfig make_node_config(Role role, std::uint8_t host,
                                     std::uint8_t parent_host = kGrandmasterHost) {
    NodeConfig config{.role = role,
                      .port = {.identity = host},
                      .max_timestamp_error_ns = 500,
                      .phase_budget_ns = 1e6,
                      .server = {.allowed_networks = {{.prefix_length = 0}}}};
    if (role != Role::kGrandmaster)
      config.parents = {{"parent", make_loopback_endpoint(parent_host)}};
    return config;
  }

  void start_radios(std::uint8_t count, std::uint8_t parent_host) {
    for (std::uint8_t host = kFirstRadioHost; radios.size() < count; ++host) {
      radios.emplace_back(loop, make_runtime_config(host),
                          make_node_config(Role::kRadio, host, parent_host));
    }
  }

  bool wait_until_radios_lock() {
    return wait_until(loop, [&] {
      return std::ranges::all_of(radios, [](const NodeRuntime& radio) {
        return radio.get_status().clock.state == ClockState::kLocked;
      });
    });
  }

  static void expect_time_within_bound(const NodeRuntime& runtime) {
    const Duration before = read_clock(CLOCK_MONOTONIC) + kTaiOffset;
    const ClockReading reading = runtime.get_status().clock;
    const Duration after = read_clock(CLOCK_MONOTONIC) + kTaiOffset;
    EXPECT_LE(to_nanoseconds(ReferenceTime{before} - reading.time), reading.bound_ns);
    EXPECT_LE(to_nanoseconds(reading.time - ReferenceTime{after}), reading.bound_ns);
  }

  std::filesystem::path directory =
      testing::TempDir() + "synctree-runtime-" + std::to_string(::getpid());
  EventLoop loop;
  std::optional<NodeRuntime> grandmaster;
  std::deque<NodeRuntime> radios;
};

TEST_F(NodeRuntimeTest, RadiosOnOneLoopLockThroughWorkerThreads) {
  NodeRuntime relay(loop, make_runtime_config(kRelayHost, 3),
                    make_node_config(Role::kRelay, kRelayHost));
  start_radios(12, kRelayHost);
  ASSERT_TRUE(wait_until_radios_lock());
  for (const NodeRuntime& radio : radios) expect_time_within_bound(radio);
  EXPECT_EQ(relay.list_clients().size(), 12);
  const ServerCounters counters = relay.get_status().server;
  EXPECT_EQ(counters.active_client_count + counters.standby_client_count, 12);
  EXPECT_GE(relay.get_counters().requested_transmit_timestamp_count, counters.reply_count);

  radios.clear();
  loop.run_for(100ms);
  NodeConfig config = make_node_config(Role::kRelay, kRelayHost);
  config.server.max_clients = 4;
  relay.reconfigure(config);
  EXPECT_EQ(relay.list_clients().size(), 4);
  relay.cancel_grants();
  EXPECT_THAT(relay.list_clients(), testing::IsEmpty());
}

TEST_F(NodeRuntimeTest, ClientThatBecomesAParentLeavesItsWorker) {
  NodeConfig config = make_node_config(Role::kRelay, kRelayHost);
  NodeRuntime relay(loop, make_runtime_config(kRelayHost, 3), config);
  start_radios(4, kRelayHost);
  const auto has_all_clients = [&] { return relay.list_clients().size() == 4; };
  ASSERT_TRUE(wait_until_radios_lock());
  for (const int index : {0, 1, 2}) {
    config.parents.push_back(
        {std::to_string(index), make_loopback_endpoint(kFirstRadioHost + index)});
  }
  relay.reconfigure(config);
  EXPECT_EQ(relay.list_clients().size(), 1);
  EXPECT_TRUE(wait_until(loop, has_all_clients));
}

TEST_F(NodeRuntimeTest, EachWorkerLowersRatesToItsCpuLimit) {
  RuntimeConfig config = make_runtime_config(kRelayHost, 2);
  config.max_cpu_percent = 0;  // Leaves the minimum capacity: 50 radios in the standard exchange.
  const NodeRuntime relay(loop, config, make_node_config(Role::kRelay, kRelayHost));
  for (std::uint8_t host = kFirstRadioHost; radios.size() < 160; ++host) {
    NodeConfig radio_config = make_node_config(Role::kRadio, host, kRelayHost);
    radio_config.rate_hz = 16;
    radio_config.parents.front().short_exchange = false;
    radios.emplace_back(loop, make_runtime_config(host), radio_config);
  }
  ASSERT_TRUE(wait_until(loop, [&] {
    const auto clients = relay.list_clients();
    double total_rate_hz = 0;
    for (const ClientStatus& client : clients) total_rate_hz += client.rate_hz;
    return clients.size() == 160 && total_rate_hz > 85 * 16 && total_rate_hz < 103 * 16;
  }));
  EXPECT_EQ(relay.get_status().server.preemption_count, 0);
  EXPECT_GT(relay.get_status().server.granted_capacity_ratio, 1.5);
}

TEST_F(NodeRuntimeTest, RestartedRadioContinuesItsPageInHoldover) {
  start_radios(1, kGrandmasterHost);
  ASSERT_TRUE(wait_until_radios_lock());
  radios.clear();
  grandmaster.reset();
  start_radios(1, kGrandmasterHost);
  EXPECT_NE(radios[0].get_status().clock.state, ClockState::kFreeRunning);
  ASSERT_TRUE(wait_until(
      loop, [&] { return radios[0].get_status().clock.state == ClockState::kHoldover; }));
  expect_time_within_bound(radios[0]);
}

TEST_F(NodeRuntimeTest, StartupErrorNamesItsCause) {
  const auto expect_error = [&](const RuntimeConfig& config, const std::string& text) {
    EXPECT_THAT(
        [&] { NodeRuntime runtime(loop, config, make_node_config(Role::kRelay, kRelayHost)); },
        ThrowsMessage<std::exception>(HasSubstr(text)));
  };
  RuntimeConfig config = make_runtime_config(kRelayHost);
  config.page_path = make_runtime_config(kGrandmasterHost).page_path;
  expect_error(config, config.page_path);
  config = make_runtime_config(kRelayHost);
  config.bind_endpoint = make_loopback_endpoint(kGrandmasterHost);
  expect_error(config, "cannot bind UDP port");
  config.interface_name = "missing0";
  expect_error(config, "cannot bind to interface 'missing0'");
  config.interface_name = "lo";
  config.timestamp_mode = TimestampMode::kHardware;
  expect_error(config, "interface 'lo' has no hardware timestamps");
  expect_error(make_runtime_config(kRelayHost, 0), "worker_count must be from 1 to 64, got 0");
}

}  // namespace
}  // namespace synctree
