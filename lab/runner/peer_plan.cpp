#include "lab/runner/peer_plan.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <sstream>

#include "util/toml/toml_reader.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kMaxPeerFileSize = std::size_t{1} << 20U;

std::optional<std::filesystem::path> find_executable(const std::string& name) {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const auto path = std::filesystem::path(directory) / name;
    if (::access(path.c_str(), X_OK) == 0) return std::filesystem::absolute(path);
  }
  return std::nullopt;
}

Peer parse_peer(const TomlTable& table) {
  const TomlValue program = table.get_value("program");
  Peer peer{.program = program.to_choice<PeerProgram>(
                {{"ptp4l", PeerProgram::kPtp4l}, {"chronyd", PeerProgram::kChronyd}}),
            .settings = table.get_string("settings", "")};
  const auto executable = find_executable(program.to_string());
  if (!executable)
    program.throw_error(fmt::format("names {}, which is not on PATH", program.to_string()));
  peer.executable = *executable;
  if (peer.program == PeerProgram::kChronyd) {
    peer.server_options = table.get_string("server_options", "");
  }
  return peer;
}

}  // namespace

PeerPlan load_peer_plan(const std::string& path, const Scenario& scenario) {
  const TomlDocument document = TomlDocument::load_file(path, kMaxPeerFileSize);
  PeerPlan plan;
  for (const TomlValue& value : document.get_root().get_value("peer").to_array()) {
    const TomlTable table = value.to_table();
    const Peer peer = parse_peer(table);
    for (const TomlValue& pattern : table.get_value("nodes").to_array()) {
      const std::vector<NodeIndex> nodes = scenario.match_nodes({pattern.to_string()});
      if (nodes.empty()) {
        pattern.throw_error(fmt::format("matches no node: {:?}", pattern.to_string()));
      }
      for (const NodeIndex node : nodes) {
        const ScenarioNode& entry = scenario.nodes[node];
        if (!entry.vendor_radios.empty() ||
            (entry.is_vendor_radio && peer.program != PeerProgram::kPtp4l)) {
          pattern.throw_error(fmt::format("matches {}, whose G.8275.1 ports need {}", entry.name,
                                          entry.is_vendor_radio ? "ptp4l" : "synctreed"));
        }
        plan[node] = peer;
      }
    }
  }
  document.reject_unknown_keys();
  return plan;
}

void add_vendor_peers(const Scenario& scenario, PeerPlan& plan) {
  if (scenario.count_vendor_radios() == 0) return;
  const auto executable = find_executable("ptp4l");
  if (!executable) throw InputError("vendor_radios run ptp4l, which is not on PATH");
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (scenario.nodes[node].is_vendor_radio) plan.emplace(node, Peer{.executable = *executable});
  }
}

}  // namespace synctree::lab
