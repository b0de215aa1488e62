#include "lab/runner/peer_plan.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <sstream>

#include "util/toml/toml_reader.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kMaxPeerFileSize = std::size_t{1} << 20U;

std::filesystem::path find_executable(const TomlValue& name) {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const auto path = std::filesystem::path(directory) / name.to_string();
    if (::access(path.c_str(), X_OK) == 0) return std::filesystem::absolute(path);
  }
  name.throw_error(fmt::format("names {}, which is not on PATH", name.to_string()));
}

Peer parse_peer(const TomlTable& table) {
  const TomlValue program = table.get_value("program");
  Peer peer{.program = program.to_choice<PeerProgram>(
                {{"ptp4l", PeerProgram::kPtp4l}, {"chronyd", PeerProgram::kChronyd}}),
            .executable = find_executable(program),
            .settings = table.get_string("settings", "")};
  if (peer.program == PeerProgram::kChronyd) {
    peer.server_options = table.get_string("server_options", "");
  }
  return peer;
}

}  // namespace

PeerPlan load_peer_plan(const std::string& path, const Scenario& scenario) {
  const TomlDocument document = TomlDocument::load_file(path, kMaxPeerFileSize);
  PeerPlan plan;
  for (const TomlValue& entry : document.get_root().get_value("peer").to_array()) {
    const TomlTable table = entry.to_table();
    const Peer peer = parse_peer(table);
    for (const TomlValue& pattern : table.get_value("nodes").to_array()) {
      const std::vector<NodeIndex> nodes = scenario.match_nodes({pattern.to_string()});
      if (nodes.empty()) {
        pattern.throw_error(fmt::format("matches no node: {:?}", pattern.to_string()));
      }
      for (const NodeIndex node : nodes) plan[node] = peer;
    }
  }
  document.reject_unknown_keys();
  return plan;
}

}  // namespace synctree::lab
