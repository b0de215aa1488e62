#include "daemon/config/daemon_config.hpp"

#include <fmt/format.h>
#include <net/if.h>

#include <filesystem>
#include <set>

#include "core/text_format.hpp"
#include "daemon/config/address_values.hpp"
#include "daemon/config/authentication_config.hpp"
#include "daemon/config/default_identity.hpp"
#include "daemon/config/ethernet_config.hpp"
#include "daemon/config/monitor_tables.hpp"
#include "daemon/config/source_config.hpp"
#include "daemon/control/unix_socket.hpp"
#include "linux/udp/socket_address.hpp"
#include "synctree/synctree.h"
#include "util/path_lock.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{1} << 20;
constexpr NumberRange kDscpRange{0, 63};
constexpr NumberRange kUnixTimeMsRange{0, 1e13};
constexpr double kDefaultRelayRateHz = 32;
// The resolution and PHY latency variation of common NICs.
constexpr double kHardwareTimestampErrorNs = 50;
// The conversion of a kernel timestamp to the oscillator. Time spent in the network stack is not
// timestamp error: it only adds delay, as a queue does.
constexpr double kSoftwareTimestampErrorNs = 500;

ClockIdentity to_identity(const TomlValue& value) {
  const std::string text = value.to_string();
  const auto identity = parse_identity(text);
  if (!identity) value.throw_error(fmt::format("must be 16 hexadecimal digits, got {:?}", text));
  if (*identity == 0 || *identity == kWildcardPort.clock_identity) {
    value.throw_error("must not be all zeros or all ones");
  }
  return *identity;
}

/// Returns `default_path` if `key` is absent.
std::string read_path(const TomlTable& table, std::string_view key, std::string_view default_path,
                      const std::filesystem::path& base_directory) {
  const auto value = table.find_value(key);
  if (!value) return std::string(default_path);
  if (value->to_string().empty()) value->throw_error("must not be empty");
  return (base_directory / value->to_string()).lexically_normal();
}

void check_length(const TomlTable& table, std::string_view key, std::string_view text,
                  std::size_t max_length) {
  if (text.size() <= max_length) return;
  table.throw_error(key, fmt::format("must be at most {} bytes long, got {:?}", max_length, text));
}

std::optional<FrequencyReferenceLimits> read_frequency_reference(const TomlTable& root,
                                                                 const DaemonConfig& config) {
  constexpr NumberRange kDetectionRangeS{0, 600};
  const std::optional<TomlValue> value = root.find_value("frequency_reference");
  if (!value) return std::nullopt;
  if (config.node.role == Role::kGrandmaster)
    value->throw_error(R"(is not allowed with role = "grandmaster")");
  if (config.runtime.timestamp_mode == TimestampMode::kSoftware) {
    value->throw_error(
        R"(requires network.timestamping = "hardware", because the reference drives the PHC and not the system clock)");
  }
  const TomlTable table = value->to_table();
  return FrequencyReferenceLimits{
      {table.get_value("max_offset_ppb").to_number(kPpbRange),
       table.get_number("max_drift_ppb_per_s", config.node.oscillator.max_drift_ppb_per_s,
                        kPpbRange),
       table.get_value("max_wander_ppb").to_number(kPpbRange)},
      table.get_value("max_detection_s").to_number(kDetectionRangeS)};
}

void read_top_level(const TomlTable& root, NodeConfig& node) {
  node.role = read_enum(root.get_value("role"), Role::kRadio);
  node.phase_budget_ns = root.get_number("phase_budget_ns", node.phase_budget_ns, {1, 1e9});
  node.rate_hz = root.get_number(
      "rate_hz", node.role == Role::kRelay ? kDefaultRelayRateHz : node.rate_hz, {1, 128});
  if (const auto duration = root.find_value("grant_duration_s")) {
    node.grant_duration = std::chrono::seconds(duration->to_integer({10, 1000}));
  }
  node.limits_edit_time_ms =
      root.get_integer("limits_edit_time_ms", node.limits_edit_time_ms, kUnixTimeMsRange);
  node.port.domain = root.get_integer("domain", node.port.domain, {0, 127});
  node.port.minor_version = root.get_integer("minor_version", node.port.minor_version, {0, 1});
}

void read_network(const TomlTable& table, DaemonConfig& config) {
  RuntimeConfig& runtime = config.runtime;
  if (const auto address = table.find_value("address")) {
    runtime.bind_endpoint.address = to_address(*address);
    if (is_multicast(runtime.bind_endpoint.address)) {
      address->throw_error("must not be a multicast address, got " + address->to_string());
    }
  }
  runtime.bind_endpoint.event_port = read_event_port(table);
  runtime.interface_name = table.get_string("interface", "");
  check_length(table, "interface", runtime.interface_name, IFNAMSIZ - 1);
  for (const TomlValue& value : table.get_array("extra_interfaces")) {
    if (runtime.interface_name.empty()) value.throw_error("requires network.interface");
    const std::string& name = runtime.extra_interface_names.emplace_back(value.to_string());
    if (name.empty() || name.size() >= IFNAMSIZ) {
      value.throw_error(fmt::format("must have 1 to {} bytes, got {:?}", IFNAMSIZ - 1, name));
    }
  }
  if (const auto mode = table.find_value("timestamping")) {
    runtime.timestamp_mode = mode->to_choice<TimestampMode>(
        {{"software", TimestampMode::kSoftware}, {"hardware", TimestampMode::kHardware}});
  }
  const bool is_hardware = runtime.timestamp_mode == TimestampMode::kHardware;
  if (is_hardware && runtime.interface_name.empty()) {
    table.throw_error("interface", R"(is required with timestamping = "hardware")");
  }
  config.node.max_timestamp_error_ns = table.get_number(
      "max_timestamp_error_ns", is_hardware ? kHardwareTimestampErrorNs : kSoftwareTimestampErrorNs,
      kNanosecondRange);
  runtime.event_dscp = table.get_integer("event_dscp", runtime.event_dscp, kDscpRange);
  runtime.general_dscp = table.get_integer("general_dscp", runtime.general_dscp, kDscpRange);
  runtime.transmit_timestamp_slot_count =
      table.get_integer("transmit_timestamp_slot_count", 0U, {0, 1024});
}

FastPathMode read_fast_path_mode(const TomlTable& table, const RuntimeConfig& runtime) {
  // Files of 0.7.0 may have these keys, whose function is now the default.
  for (const char* key : {"raw_frames", "raw_requests"})
    std::ignore = table.get_boolean(key, false);
  const auto value = table.find_value("fast_path");
  if (!value) return FastPathMode::kAutomatic;
  if (!value->to_boolean()) return FastPathMode::kOff;
  if (runtime.interface_name.empty() || !runtime.extra_interface_names.empty())
    table.throw_error("fast_path", "requires network.interface and no network.extra_interfaces");
  return FastPathMode::kRequired;
}

void read_server(const TomlTable& table, DaemonConfig& config) {
  ServerConfig& server = config.node.server;
  if (!config.node.has_ethernet_port(EthernetRole::kServer))
    std::ignore = table.get_value("allowed_networks");  // It throws if the key is absent.
  server.max_clients = table.get_integer("max_clients", server.max_clients, {0, 1e6});
  if (const auto rate_hz = table.find_number("max_exchange_rate_hz", {16, 1e9}))
    server.max_exchange_rate_hz = *rate_hz;
  server.max_clients_per_address =
      table.get_integer("max_clients_per_address", server.max_clients_per_address, {1, 1e6});
  if (const auto networks = table.find_value("relay_networks")) {
    for (const TomlValue& network : networks->to_array()) {
      server.relay_networks.push_back(to_network(network));
    }
  }

  RuntimeConfig& runtime = config.runtime;
  runtime.worker_count = table.get_integer("worker_count", 1U, {1, kMaxWorkerCount});
  if (runtime.worker_count > 1 && runtime.transmit_timestamp_slot_count > 0) {
    table.throw_error("worker_count", "must be 1 if network.transmit_timestamp_slot_count is set");
  }
  runtime.max_cpu_percent = table.get_integer("max_cpu_percent", runtime.max_cpu_percent, {1, 100});
  runtime.fast_path = read_fast_path_mode(table, runtime);
  if (const auto interval_ms = table.find_number("poll_interval_ms", {0.1, 50})) {
    runtime.poll_interval = round_to_duration(*interval_ms * 1e6);
  }
  server.event_port = runtime.bind_endpoint.event_port;
  server.max_reply_dither = kDitherRange - std::min(runtime.poll_interval, kDefaultPollInterval);
}

void read_reference_timescale(const TomlTable& table, DaemonConfig& config) {
  const bool has_phc = config.runtime.timestamp_mode == TimestampMode::kHardware;
  const Timescale timescale =
      read_timescale(table).value_or(has_phc ? kTaiTimescale : kUtcTimescale);
  const bool is_grandmaster = config.node.role == Role::kGrandmaster;
  if (has_phc && timescale != kTaiTimescale && !(is_grandmaster && timescale == kGpsTimescale)) {
    table.throw_error("timescale",
                      R"(must be "tai" with hardware timestamps, or "gps" on a grandmaster)");
  }
  config.node.reference_timescale = timescale;
}

/// `healthy_holdover_ns` is the default of `holdover_budget_ns`.
void apply_healthy_holdover(const TomlTable& table, NodeConfig& node) {
  node.holdover_budget_ns = node.holdover_budget_ns.value_or(node.healthy_holdover_ns);
  if (node.healthy_holdover_ns > node.holdover_budget_ns) {
    table.throw_error("healthy_holdover_ns",
                      fmt::format("must be at most holdover_budget_ns = {}, got {}",
                                  *node.holdover_budget_ns, node.healthy_holdover_ns));
  }
}

void read_reference(const TomlTable& table, DaemonConfig& config) {
  ReferenceConfig& reference = config.reference;
  reference.source = table.get_value("source").to_choice<ReferenceSource>(
      {{"lease", ReferenceSource::kLease},
       {"kernel", ReferenceSource::kKernel},
       {"system_clock", ReferenceSource::kSystemClock}});
  if (reference.source != ReferenceSource::kLease &&
      config.runtime.timestamp_mode == TimestampMode::kHardware) {
    table.throw_error("source", R"(must be "lease" with network.timestamping = "hardware")");
  }
  if (reference.source == ReferenceSource::kKernel && !table.find_value("max_error_ns")) {
    table.throw_error("max_error_ns", R"(is required with source = "kernel")");
  }
  read_reference_timescale(table, config);
  if (table.find_value("utc_offset_s"))
    reference.utc_offset_s =
        table.get_integer("utc_offset_s", kKnownUtcOffsetS, {0, kMaxUtcOffsetS});
  NodeConfig& node = config.node;
  node.max_reference_error_ns =
      table.get_number("max_error_ns", node.max_reference_error_ns, kNanosecondRange);
  node.max_steering_ppb = table.get_number("max_steering_ppb", node.max_steering_ppb, kPpbRange);
  node.holdover_budget_ns = table.find_number("holdover_budget_ns", kNanosecondRange);
  node.healthy_holdover_ns = table.get_number("healthy_holdover_ns", 0, kNanosecondRange);
  if (node.healthy_holdover_ns > 0) apply_healthy_holdover(table, node);
  node.priority2 = table.get_integer("priority2", node.priority2);
}

void read_local_reference(const TomlTable& root, DaemonConfig& config) {
  const TomlTable table = root.get_table("reference");
  config.reference.source =
      table.get_value("source").to_choice<ReferenceSource>({{"pulses", ReferenceSource::kPulses}});
  read_reference_timescale(table, config);
  NodeConfig& node = config.node;
  node.has_local_reference = true;
  node.max_reference_error_ns = table.get_value("max_error_ns").to_number(kNanosecondRange);
  node.priority2 = table.get_integer("priority2", node.priority2);
  if (node.parents.size() == kMaxParentCount) {
    root.throw_error("reference",
                     fmt::format("allows at most {} [[parent]] tables", kMaxParentCount - 1));
  }
}

/// The daemon replaces these files, so none may be another one, the configuration or the key file.
void read_paths(const TomlTable& root, const std::filesystem::path& config_path,
                DaemonConfig& config) {
  const TomlTable table = root.get_table("paths");
  const std::filesystem::path directory = config_path.parent_path();
  std::set<std::filesystem::path> used_paths{
      resolve_path(config_path),
      resolve_path(read_path(root.get_table("authentication"), "sa_file", "", directory))};
  const auto read_distinct_path = [&](std::string_view key, std::string_view default_path) {
    std::string path = read_path(table, key, default_path, directory);
    if (!path.empty() && !used_paths.insert(resolve_path(path)).second) {
      table.throw_error(key, fmt::format("must be a file of its own, got {:?}", path));
    }
    return path;
  };
  config.runtime.page_path = read_distinct_path("clock_page", SYNCTREE_DEFAULT_PAGE_PATH);
  config.runtime.shares_page_mirror = true;
  config.control_socket_path = read_distinct_path("control_socket", kDefaultControlSocketPath);
  config.management_socket_path = read_distinct_path("management_socket", "");
  const std::string& page_path = config.runtime.page_path;
  config.state_file_path = read_distinct_path("state_file", page_path == SYNCTREE_DEFAULT_PAGE_PATH
                                                                ? kDefaultStateFilePath
                                                                : page_path + ".state");
  config.leap_table_path = read_distinct_path("leap_table", kDefaultLeapTablePath);
  check_length(table, "management_socket", config.management_socket_path,
               UnixAddress::kMaxPathLength);
  check_length(table, "control_socket", config.control_socket_path, UnixAddress::kMaxPathLength);
}

void read_output(const TomlTable& table, const std::filesystem::path& config_path,
                 DaemonConfig& config) {
  config.chrony_socket_path = read_path(table, "chrony_socket", "", config_path.parent_path());
  check_length(table, "chrony_socket", config.chrony_socket_path, UnixAddress::kMaxPathLength);
  RuntimeConfig& runtime = config.runtime;
  if (!config.chrony_socket_path.empty() && config.node.role == Role::kGrandmaster &&
      runtime.timestamp_mode == TimestampMode::kSoftware) {
    table.throw_error(
        "chrony_socket",
        "would make the system clock its own reference on a grandmaster with software timestamps");
  }
  runtime.steer_phc = table.get_boolean("steer_phc", false);
  if (runtime.steer_phc && (runtime.timestamp_mode != TimestampMode::kHardware ||
                            config.node.role == Role::kGrandmaster)) {
    table.throw_error("steer_phc", "requires a relay or radio with hardware timestamps");
  }
  if (runtime.steer_phc && config.node.has_local_reference)
    table.throw_error("steer_phc", "cannot be combined with [reference]");
  runtime.phc_resolution_ppb = table.find_number("phc_resolution_ppb", {0, 10'000});
  if (const auto value = table.find_value("phc_keeps_adjustment"))
    runtime.phc_keeps_adjustment = value->to_boolean();
}

std::optional<Endpoint> read_metrics(const TomlTable& root) {
  if (!root.find_value("metrics")) return std::nullopt;
  const TomlTable table = root.get_table("metrics");
  const auto address = table.find_value("address");
  return Endpoint{address ? to_address(*address) : *parse_address("127.0.0.1"),
                  table.get_value("port").to_integer<std::uint16_t>({.min = 1})};
}

}  // namespace

DaemonConfig load_config(const std::string& path) {
  return parse_config(read_input_file(path, kMaxFileSize), path);
}

DaemonConfig parse_config(std::string_view text, const std::string& path) {
  const auto document = TomlDocument::parse_text(text, path);
  const TomlTable root = document.get_root();
  DaemonConfig config;
  read_top_level(root, config.node);
  read_network(root.get_table("network"), config);
  config.node.oscillator = read_oscillator(root.get_table("oscillator"), {});
  const auto identity = root.find_value("clock_identity");
  config.has_derived_identity = !identity;
  config.node.port.identity = identity ? to_identity(*identity) : derive_identity(config.runtime);
  config.node.ethernet_ports = read_ethernet_ports(root);

  config.node.frequency_reference = read_frequency_reference(root, config);

  const Role role = config.node.role;
  if (role == Role::kGrandmaster && root.find_value("parent")) {
    root.throw_error("parent", R"(is not allowed with role = "grandmaster"; for a backup, use )"
                               R"(role = "relay" with reference.source = "pulses")");
  }
  if (role == Role::kGrandmaster && config.node.has_ethernet_port(EthernetRole::kClient)) {
    root.throw_error("ethernet_port",
                     R"(cannot have role = "client" on a grandmaster; for a backup, use )"
                     R"(role = "relay" with reference.source = "pulses")");
  }
  if (role != Role::kGrandmaster) {
    config.node.parents = read_parents(root, config);
  }
  const TomlTable server = root.get_table("server");
  // A radio answers only NetSync Monitor probes.
  for (const TomlValue& network : server.get_array("allowed_networks"))
    config.node.server.allowed_networks.push_back(to_network(network));
  if (role != Role::kRadio) {
    read_server(server, config);
  } else if (server.list_entries().size() > (server.find_value("allowed_networks") ? 1 : 0)) {
    root.throw_error("server",
                     R"(is not allowed with role = "radio", except for its allowed_networks)");
  }
  config.node.neighbors = read_neighbors(root, config);
  config.node.monitors = read_monitors(root, config.node);
  if (role == Role::kGrandmaster) {
    read_reference(root.get_table("reference"), config);
  } else if (root.find_value("reference")) {
    read_local_reference(root, config);
  }
  const std::filesystem::path directory = std::filesystem::path(path).parent_path();
  read_authentication(root, read_path(root.get_table("authentication"), "sa_file", "", directory),
                      config.node);
  read_paths(root, path, config);
  read_output(root.get_table("output"), path, config);
  config.metrics_endpoint = read_metrics(root);
  document.reject_unknown_keys();
  config.digest = compute_config_digest(root, config.node);
  return config;
}

std::string load_path(const std::string& config_path, const char* key, const char* default_path) {
  const auto document = TomlDocument::load_file(config_path, kMaxFileSize);
  return read_path(document.get_root().get_table("paths"), key, default_path,
                   std::filesystem::path(config_path).parent_path());
}

}  // namespace synctree
