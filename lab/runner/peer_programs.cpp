#include "lab/runner/peer_programs.hpp"

#include <fmt/format.h>

#include <cmath>

#include "core/text_format.hpp"
#include "lab/model/node_configuration.hpp"
#include "util/file_writer.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree::lab {
namespace {

// These use option names that both 3.1 and 4.x accept.
constexpr const char* kPtp4lUnicastProfile = R"(domainNumber 44
hybrid_e2e 1
inhibit_multicast_service 1
unicast_req_duration 60
logAnnounceInterval 0
logSyncInterval {0}
logMinDelayReqInterval {0}
{1})";
constexpr const char* kPtp4lEthernetProfile = R"(domainNumber 24
network_transport L2
ptp_dst_mac 01:80:C2:00:00:0E
maxStepsRemoved 255
logAnnounceInterval -3
logSyncInterval -4
logMinDelayReqInterval -4
slaveOnly 1)";
// The sanity check is off because it takes a stall of the host for a clock jump and resets the
// servo.
constexpr const char* kPtp4lGlobalSection = R"([global]
dataset_comparison G.8275.x
tx_timestamp_timeout 100
sanity_freq_limit 0
uds_address {directory}/ptp4l.sock
message_tag {name}
{profile}
{settings}
)";

// "bindcmdaddress /" disables the command socket, whose default path is the host chronyd's.
constexpr const char* kChronydDirectives = R"(cmdport 0
bindcmdaddress /
pidfile {directory}/chronyd.pid
makestep 0.001 3
{settings}
)";

/// Both programs support only rates that are powers of two.
std::int64_t compute_log_interval(const NodeConfig& config) {
  return -std::llround(std::log2(config.rate_hz));
}

/// ptp4l 4.x would replace the read-only socket of the host's ptp4l, and 3.1 rejects the option
/// that moves it.
bool has_read_only_socket(const Peer& peer) {
  constexpr std::size_t kMaxExecutableSize = std::size_t{64} << 20U;
  return read_input_file(peer.executable, kMaxExecutableSize).find("uds_ro_address") !=
         std::string::npos;
}

const char* get_ptp4l_role_settings(Role role) {
  if (role == Role::kGrandmaster) {
    return "clockClass 6\nclockAccuracy 0x21\noffsetScaledLogVariance 0x4E5D";
  }
  return role == Role::kRadio ? "slaveOnly 1" : "";
}

std::string format_ptp4l_client_port(const std::string& interface_name, int table_id,
                                     std::span<const ParentConfig> parents) {
  std::string text = fmt::format("[unicast_master_table]\ntable_id {}\n", table_id);
  for (const ParentConfig& parent : parents) {
    text += fmt::format("UDPv4 {}\n", format_address(parent.endpoint.address));
  }
  return text + fmt::format("[{}]\nunicast_master_table {}\n", interface_name, table_id);
}

/// A ptp4l port either follows or serves, so a relay has one more port for each parent.
std::string format_ptp4l_ports(const NodeConfig& config, const ScenarioNode& entry,
                               NodeIndex node) {
  if (entry.is_vendor_radio)
    return fmt::format("[{}{}]\n", kLinkInterfacePrefix, entry.parents.front().node);
  const std::string interface_name = kInterfacePrefix + std::to_string(node);
  if (config.role == Role::kRadio) {
    return format_ptp4l_client_port(interface_name, 1, config.parents);
  }
  std::string text;
  for (int index = 0; index < std::ssize(entry.parents); ++index) {
    text +=
        format_ptp4l_client_port(kLinkInterfacePrefix + std::to_string(entry.parents[index].node),
                                 index + 1, {&config.parents[index], 1});
  }
  return text + fmt::format("[{}]\nunicast_listen 1\nmasterOnly 1\n", interface_name);
}

std::string format_ptp4l_config(const NodeConfig& config, const Peer& peer, NodeIndex node,
                                const ScenarioNode& entry, const std::string& directory) {
  const std::string profile = entry.is_vendor_radio
                                  ? kPtp4lEthernetProfile
                                  : fmt::format(kPtp4lUnicastProfile, compute_log_interval(config),
                                                get_ptp4l_role_settings(config.role));
  return fmt::format(kPtp4lGlobalSection, fmt::arg("profile", profile),
                     fmt::arg("directory", directory), fmt::arg("name", entry.name),
                     fmt::arg("settings", peer.settings)) +
         format_ptp4l_ports(config, entry, node);
}

std::string format_chronyd_config(const NodeConfig& config, const Peer& peer,
                                  const std::string& directory) {
  std::string text = fmt::format(kChronydDirectives, fmt::arg("directory", directory),
                                 fmt::arg("settings", peer.settings));
  if (config.role == Role::kGrandmaster) text += "local stratum 1\n";
  if (config.role != Role::kRadio) text += "allow 127.0.0.0/8\n";
  for (const ParentConfig& parent : config.parents) {
    text += fmt::format("server {0} minpoll {1} maxpoll {1} {2}\n",
                        format_address(parent.endpoint.address), compute_log_interval(config),
                        peer.server_options);
  }
  return text;
}

}  // namespace

void configure_peer_program(const Scenario& scenario, const Peer& peer,
                            const AddressPlan& addresses, const RunDirectory& directory,
                            NodeProgram& program) {
  const NodeIndex node = program.process.nodes.front();
  const NodeConfig config = make_node_config(scenario, node, addresses);
  const std::string node_directory = directory.get_node_directory(node);
  const std::string config_path = directory.get_node_directory(node) / kPeerConfigFileName;
  if (peer.program == PeerProgram::kPtp4l) {
    write_file(config_path,
               format_ptp4l_config(config, peer, node, scenario.nodes[node], node_directory));
    program.command.arguments = {peer.executable, "-f", config_path, "-m", "-q"};
    if (has_read_only_socket(peer)) {
      program.command.arguments.push_back("--uds_ro_address=" + node_directory + "/ptp4l-ro.sock");
    }
    program.steerable_clock = SteerableClock::kHardwareClock;
  } else {
    write_file(config_path, format_chronyd_config(config, peer, node_directory));
    // With "-U -u root", chronyd keeps the user that started it.
    program.command.arguments = {peer.executable, "-f", config_path, "-4", "-d", "-U", "-u",
                                 "root"};
    program.steerable_clock = SteerableClock::kSystemClock;
  }
}

}  // namespace synctree::lab
