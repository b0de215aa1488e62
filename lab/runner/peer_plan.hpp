// The nodes of a live run that run ptp4l or chronyd instead of synctreed.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

enum class PeerProgram : std::uint8_t { kPtp4l, kChronyd };

struct Peer {
  PeerProgram program = PeerProgram::kPtp4l;
  std::filesystem::path executable;
  std::string settings;        ///< Lines added to the generated configuration.
  std::string server_options;  ///< Added to each `server` directive of chronyd.
};

using PeerPlan = std::map<NodeIndex, Peer>;

/// Reads the file of `run --peers`, which docs/live-runs.md describes. Throws `InputError` if
/// it is invalid or names a program that is not on PATH.
[[nodiscard]] PeerPlan load_peer_plan(const std::string& path, const Scenario& scenario);

/// Adds ptp4l for each vendor radio that `plan` lacks. Throws `InputError` if it is not on PATH.
void add_vendor_peers(const Scenario& scenario, PeerPlan& plan);

}  // namespace synctree::lab
