// The configuration file of synctreed. docs/configuration.md describes the keys.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "daemon/config/config_digest.hpp"
#include "linux/runtime_config.hpp"
#include "node/node_config.hpp"
#include "util/input_file.hpp"

namespace synctree {

inline constexpr const char* kDefaultConfigPath = "/etc/synctree/synctreed.toml";
inline constexpr const char* kDefaultControlSocketPath = "/run/synctree/control.sock";
inline constexpr const char* kDefaultStateFilePath = "/var/lib/synctree/state.json";
inline constexpr const char* kDefaultLeapTablePath = "/usr/share/zoneinfo/leap-seconds.list";
inline constexpr int kMaxUtcOffsetS = 255;
/// The kernel adds this to `maxerror` at the end of each second, so its value lags by up to one
/// step.
inline constexpr double kKernelErrorStepNs = 500'000;

/// What decides whether a reference is healthy. `kPulses` is the one of a relay or radio.
enum class ReferenceSource : std::uint8_t { kLease, kKernel, kSystemClock, kPulses };

struct ReferenceConfig {
  ReferenceSource source = ReferenceSource::kLease;
  std::optional<std::int16_t> utc_offset_s;

  [[nodiscard]] bool is_polled() const {
    return source == ReferenceSource::kKernel || source == ReferenceSource::kSystemClock;
  }
};

struct DaemonConfig {
  NodeConfig node;
  RuntimeConfig runtime;
  ReferenceConfig reference;
  std::string control_socket_path;
  std::string management_socket_path;  ///< Empty for none.
  std::string state_file_path;
  std::string leap_table_path;
  std::string chrony_socket_path;  ///< Empty for none.
  std::optional<Endpoint> metrics_endpoint;
  bool has_derived_identity = false;
  ConfigDigest digest;
};

/// Throws `InputError` with the file, line and key.
[[nodiscard]] DaemonConfig load_config(const std::string& path);
/// `path` names the text in errors and is the base of relative paths.
[[nodiscard]] DaemonConfig parse_config(std::string_view text, const std::string& path);
/// Reads only `key` of [paths], so it needs neither a valid configuration nor access to the key
/// file.
[[nodiscard]] std::string load_path(const std::string& config_path, const char* key,
                                    const char* default_path);

}  // namespace synctree
