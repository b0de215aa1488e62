// The parents and client ports of the configuration file, and the keys that other tables share.
#pragma once

#include "daemon/config/daemon_config.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree {

inline constexpr NumberRange kNanosecondRange{0, 1e9};
inline constexpr NumberRange kPpbRange{0, 1e6};

// Each function throws `InputError` with the file, line and key.

/// Returns the [[parent]] tables, and then the client ports.
[[nodiscard]] std::vector<ParentConfig> read_parents(const TomlTable& root,
                                                     const DaemonConfig& config);
/// Returns the [[neighbor]] tables. `config` has its parents.
[[nodiscard]] std::vector<NeighborConfig> read_neighbors(const TomlTable& root,
                                                         const DaemonConfig& config);
[[nodiscard]] std::uint16_t read_event_port(const TomlTable& table);
[[nodiscard]] OscillatorLimits read_oscillator(const TomlTable& table,
                                               const OscillatorLimits& defaults);
[[nodiscard]] std::optional<Timescale> read_timescale(const TomlTable& table);

}  // namespace synctree
