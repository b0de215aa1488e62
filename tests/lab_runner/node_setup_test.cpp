#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/capability.h>

#include <fstream>

#include "daemon/config/daemon_config.hpp"
#include "lab/model/node_configuration.hpp"
#include "lab/runner/address_block.hpp"
#include "lab/runner/child_process.hpp"
#include "lab/runner/daemon_config_writer.hpp"
#include "lab/runner/node_disks.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

TEST(DaemonConfig, TellsTheDaemonWhatTheSimulatorTellsItsNode) {
  const Scenario scenario =
      TestScenario{
          .settings = "relay_rate_hz = 24\ntimestamp_noise_ns = 7",
          .reference = "declared = { max_offset_ppb = 10, max_error_ns = 40 }",
          .oscillator = "declared = { max_drift_ppb_per_s = 0.073 }",
          .link =
              "declared = { max_asymmetry_ns = 30, min_round_trip_ns = 900, floor_window_s = 9 }",
          .first_relay = ", max_clients = 7"}
          .parse_text();
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const NodeConfig expected = make_node_config(scenario, node, {});
    const NodeConfig actual =
        parse_config(format_daemon_config(scenario, node, {}, {}, {4ms}), "/node/synctreed.toml")
            .node;
    EXPECT_EQ(actual.role, expected.role);
    EXPECT_EQ(actual.port.identity, expected.port.identity);
    EXPECT_EQ(actual.oscillator, expected.oscillator);
    EXPECT_EQ(actual.parents, expected.parents);
    EXPECT_EQ(actual.rate_hz, expected.rate_hz);
    EXPECT_EQ(actual.max_timestamp_error_ns, expected.max_timestamp_error_ns);
    EXPECT_EQ(actual.max_reference_error_ns, expected.max_reference_error_ns);
    EXPECT_EQ(actual.server.max_clients, expected.server.max_clients);
    EXPECT_EQ(actual.server.allowed_networks, expected.server.allowed_networks);
  }
}

TEST(DaemonConfig, CommissionsALinkToAPeerWithoutPadding) {
  const Scenario scenario =
      TestScenario{.settings = "commissioned = true",
                   .link = "floor_ns = 5000\nns_per_byte = 8\ndeclared.max_asymmetry_ns = 30"}
          .parse_text();
  const PeerPlan peers{{kFirstRelayNode, Peer{}}};
  const NodeConfig config =
      parse_config(format_daemon_config(scenario, kRadioNode, {}, peers, {4ms}),
                   "/node/synctreed.toml")
          .node;
  EXPECT_EQ(config.parents[0].path.min_round_trip_ns, 9950);
  EXPECT_GT(config.parents[1].path.min_round_trip_ns, 10'000);
}

TEST(AddressBlock, ConcurrentReservationsDiffer) {
  const AddressBlock first(300'000);
  const AddressBlock second(1);
  EXPECT_GE(second.get_plan().first_address - first.get_plan().first_address, 300'000);
}

TEST(ChildProcess, LacksTheCapabilityToSetClocks) {
  const Pipe output = create_pipe(O_CLOEXEC);
  const ChildProcess child({{"/bin/sed", "-n", "s/^CapPrm://p", "/proc/self/status"}}, STDIN_FILENO,
                           output.write_end.get());
  std::array<char, 64> text{};
  ASSERT_GT(::read(output.read_end.get(), text.data(), text.size() - 1), 0);
  EXPECT_EQ(std::stoull(text.data(), nullptr, 16) >> CAP_SYS_TIME & 1, 0);
}

TEST(ChildProcess, ReportsMissingExecutable) {
  EXPECT_THROW(ChildProcess({{"/nonexistent"}}, STDIN_FILENO, STDOUT_FILENO), std::system_error);
}

TEST(NodeDisks, AppliesEachDiskState) {
  const Scenario scenario = TestScenario{}.parse_text();
  const RunDirectory directory(scenario);
  const std::filesystem::path path = directory.get_node_directory(kRadioNode) / kStateFileName;
  std::filesystem::create_directories(path.parent_path());
  NodeDisks disks(directory, std::array{Transition{.node = kRadioNode, .disk = DiskState::kStale}});
  disks.save_snapshots();
  for (const char* content : {"old", "new"}) {
    std::ofstream(path) << content;
    disks.save_snapshots();
  }
  const auto read_after_restart = [&](DiskState disk) {
    disks.prepare_disk(kRadioNode, disk);
    std::string content = "missing";
    std::ifstream(path) >> content;
    return content;
  };
  EXPECT_EQ(read_after_restart(DiskState::kKept), "new");
  EXPECT_EQ(read_after_restart(DiskState::kStale), "old");
  EXPECT_EQ(read_after_restart(DiskState::kCorrupt), "{\"version\":");
  EXPECT_EQ(read_after_restart(DiskState::kEmpty), "missing");
}

}  // namespace
}  // namespace synctree::lab
