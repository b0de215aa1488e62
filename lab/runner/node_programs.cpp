#include "lab/runner/node_programs.hpp"

#include <fmt/format.h>

#include "lab/runner/peer_programs.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

// Relative to the build directory or the installation prefix.
constexpr const char* kDaemonPath = "bin/synctreed";
constexpr const char* kRadioHostPath = "lib/synctree/synctree-radio-host";
constexpr const char* kDevicePath = "lib/synctree/libsynctree-lab-device.so";

std::filesystem::path find_installation_prefix() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
}

void reject_simulation_keys(const Scenario& scenario) {
  const auto reject_if = [](bool condition, std::string_view feature) {
    if (condition) throw InputError(fmt::format("only simulate supports {}", feature));
  };
  for (const ScenarioNode& node : scenario.nodes) {
    reject_if(node.third_party, "third_party");
    reject_if(node.is_vendor_radio && scenario.timestamping == Timestamping::kKernel,
              "vendor_radios with timestamping = \"kernel\"");
    const TimestampBias& bias = scenario.oscillator_classes[node.oscillator_class].timestamp_bias;
    reject_if(bias.transmit_ns != bias.receive_ns,
              "a timestamp_bias_ns whose transmit and receive differ");
  }
  for (const ScenarioLink& link : scenario.links) {
    const auto& clock = scenario.link_classes[link.link_class].transparent_clock;
    reject_if(clock && clock->two_step, "transparent_clock.two_step");
  }
}

std::vector<std::string> list_radio_host_arguments(const Scenario& scenario,
                                                   const PlannedProcess& process,
                                                   const RunDirectory& directory,
                                                   const ServerSettings& servers) {
  std::vector<std::string> arguments{find_installation_prefix() / kRadioHostPath};
  if (!servers.metrics_endpoints.empty()) arguments.emplace_back(kSendReportsOption);
  const auto has_events = [&](NodeIndex node) { return !scenario.nodes[node].events.empty(); };
  if (std::ranges::none_of(process.nodes, has_events))
    arguments.emplace_back(kSkipCheckpointsOption);
  for (const NodeIndex node : process.nodes) {
    arguments.push_back(directory.get_node_directory(node) / kConfigFileName);
  }
  return arguments;
}

}  // namespace

std::vector<std::filesystem::path> list_lab_programs() {
  const std::filesystem::path prefix = find_installation_prefix();
  return {"/proc/self/exe", prefix / kDaemonPath, prefix / kRadioHostPath, prefix / kDevicePath};
}

std::vector<std::string> build_environment(const RunDirectory& directory, NodeIndex node) {
  std::vector<std::string> environment{
      "LD_PRELOAD=" + directory.get_device_path().string(),
      fmt::format("{}={}", kStatePathVariable, directory.get_shared_state_path().string()),
      fmt::format("{}={}", kPrimaryNodeVariable, node),
      // A sanitized build otherwise refuses a library that is loaded before its runtime.
      "ASAN_OPTIONS=verify_asan_link_order=0"};
  if (const char* library_path = std::getenv("LD_LIBRARY_PATH")) {
    environment.push_back(fmt::format("LD_LIBRARY_PATH={}", library_path));
  }
  return environment;
}

std::vector<NodeProgram> prepare_node_programs(const Scenario& scenario,
                                               std::vector<PlannedProcess> processes,
                                               const AddressPlan& addresses,
                                               const RunDirectory& directory, const PeerPlan& peers,
                                               const ServerSettings& servers) {
  reject_simulation_keys(scenario);
  if (scenario.authentication) {
    const std::filesystem::path sa_path = directory.get_path() / kSaFileName;
    write_file(sa_path, format_sa_file(scenario));
    std::filesystem::permissions(sa_path, std::filesystem::perms::owner_read);
  }
  const std::filesystem::path prefix = find_installation_prefix();
  std::filesystem::create_symlink(std::filesystem::canonical(prefix / kDevicePath),
                                  directory.get_device_path());

  std::vector<NodeProgram> programs;
  for (PlannedProcess& process : processes) {
    std::filesystem::path config_path;
    for (const NodeIndex node : process.nodes) {
      if (process.is_radio_host && peers.contains(node)) {
        throw InputError(fmt::format("peer {} needs its own process; raise max_radio_processes",
                                     scenario.nodes[node].name));
      }
      if (peers.contains(node) && requires_daemon(scenario, node)) {
        throw InputError(fmt::format(
            "peer {} is no synctreed, so no reconfigure, delete_files, restore_files or orderly "
            "crash may name it",
            scenario.nodes[node].name));
      }
      config_path = directory.get_node_directory(node) / kConfigFileName;
      std::filesystem::create_directory(config_path.parent_path());
      write_file(config_path, format_daemon_config(scenario, node, addresses, peers, servers));
    }
    Command command{{prefix / kDaemonPath, "--config", config_path},
                    build_environment(directory, process.nodes.front())};
    if (process.is_radio_host) {
      command.arguments = list_radio_host_arguments(scenario, process, directory, servers);
      command.environment.push_back(fmt::format("{}=1", kLateStartVariable));
    }
    const bool is_steered = scenario.has_steered_phc(process.nodes.front());
    programs.push_back({std::move(process), std::move(command),
                        is_steered ? SteerableClock::kHardwareClock : SteerableClock::kNone});
    if (const auto peer = peers.find(programs.back().process.nodes.front()); peer != peers.end()) {
      configure_peer_program(scenario, peer->second, addresses, directory, programs.back());
    }
  }
  return programs;
}

std::vector<NodeSettings> list_node_settings(const Scenario& scenario,
                                             std::span<const NodeProgram> programs,
                                             const PeerPlan& peers) {
  std::vector<NodeSettings> settings(scenario.nodes.size(), {.placement = Placement::kOtherHost});
  for (const NodeProgram& program : programs) {
    const PlannedProcess& process = program.process;
    Placement placement = Placement::kOwnSockets;
    if (peers.contains(process.nodes.front())) placement = Placement::kPeerProcess;
    // Kernel timestamps need a datagram for each packet.
    if (process.is_radio_host && scenario.timestamping == Timestamping::kHardware) {
      placement = Placement::kBundlingRadioHost;
    }
    for (const NodeIndex node : process.nodes) {
      settings[node] = {process.nodes.front(), program.steerable_clock, placement};
    }
  }
  return settings;
}

}  // namespace synctree::lab
