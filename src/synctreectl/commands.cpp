#include "synctreectl/commands.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <thread>

#include "clock/published_clock.hpp"
#include "daemon/config/config_reload.hpp"
#include "daemon/config/leap_table_file.hpp"
#include "daemon/config/lock_feasibility.hpp"
#include "daemon/control/frequency_client.hpp"
#include "daemon/control/neighbor_json.hpp"
#include "feeder/feeder.hpp"
#include "feeder/gpsd_parser.hpp"
#include "feeder/ts2phc_parser.hpp"
#include "synctreectl/oran_sync.hpp"
#include "synctreectl/performance_model.hpp"
#include "synctreectl/ptp4l_import.hpp"
#include "synctreectl/text_output.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

// A short --timeout-s also limits the wait for a paused daemon.
constexpr Duration kMinReplyTimeout = 1s;
constexpr Duration kMaxReplyTimeout = 5s;
constexpr Duration kPollInterval = 100ms;

ControlClient create_client(const CommandOptions& options) {
  return {options.config_path
              ? load_path(*options.config_path, "control_socket", kDefaultControlSocketPath)
              : options.socket_path,
          std::clamp(from_seconds(options.timeout_s), kMinReplyTimeout, kMaxReplyTimeout)};
}

void print_result(const CommandOptions& options, const Json& result,
                  std::string (*format_text)(const Json&)) {
  fmt::print("{}", options.json ? result.dump(2) + '\n' : format_text(result));
}

void print_confirmation(const CommandOptions& options, const std::string& text) {
  fmt::print("{}\n", options.json ? R"({"ok": true})" : text);
}

/// Polls `find_failure` until it returns nothing. Throws its last result after `timeout_s`.
void poll_until_success(
    double timeout_s, const std::function<std::optional<std::string>()>& find_failure,
    const std::function<std::string()>& format_details = [] { return ""; }) {
  const auto deadline = std::chrono::steady_clock::now() + from_seconds(timeout_s);
  while (const auto failure = find_failure()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("timed out after {} s: {}{}", timeout_s, *failure, format_details()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::string format_active_clients(const Json& clients) {
  constexpr std::size_t kMaxListedCount = 10;
  std::vector<std::string> addresses;
  for (const Json& client : clients) {
    if (client.at("standby") == false) addresses.push_back(client.at("address"));
  }
  if (addresses.size() > kMaxListedCount) {
    addresses.resize(kMaxListedCount);
    addresses.emplace_back("...");
  }
  return fmt::to_string(fmt::join(addresses, ", "));
}

Json read_page_neighbors(const std::string& page_path) {
  synctree_neighbor_reader* reader = nullptr;
  std::array<synctree_neighbor, SYNCTREE_MAX_NEIGHBORS> neighbors{};
  std::uint32_t count = 0;
  synctree_result result = synctree_open_neighbors(page_path.c_str(), &reader);
  if (result == SYNCTREE_ERROR_SYSTEM) check_system_call(-1, "cannot open " + page_path);
  if (result == SYNCTREE_OK)
    result = synctree_read_neighbors(reader, neighbors.data(), neighbors.size(), &count);
  synctree_close_neighbors(reader);
  if (result != SYNCTREE_OK)
    throw std::runtime_error(fmt::format("{}: {}", page_path, synctree_describe_result(result)));
  return encode_neighbors(std::span(neighbors).first(count));
}

}  // namespace

void print_status(const CommandOptions& options) {
  print_result(options, create_client(options).send_request("status"), format_status);
}

void print_sources(const CommandOptions& options) {
  print_result(options, create_client(options).send_request("status").at("sources"),
               format_sources);
}

void print_clients(const CommandOptions& options) {
  print_result(options, create_client(options).send_request("clients"), format_clients);
}

void print_monitored_clients(const CommandOptions& options) {
  print_result(options, create_client(options).send_request("monitor"), format_monitored_clients);
}

void print_performance_records(const CommandOptions& options) {
  const Json records = create_client(options).send_request("performance");
  fmt::print("{}", options.json ? encode_performance_model(records).dump(2) + '\n'
                                : format_performance_records(records));
}

void print_ports(const CommandOptions& options) {
  const Json status = create_client(options).send_request("status");
  print_result(options, status.value("ethernet_ports", Json::array()), format_ports);
}

void print_neighbors(const CommandOptions& options) {
  if (!options.page_path && options.socket_path != kDefaultControlSocketPath) {
    const Json status = create_client(options).send_request("status");
    return print_result(options, status.value("neighbors", Json::array()), format_neighbors);
  }
  std::string page_path = options.page_path.value_or(SYNCTREE_DEFAULT_PAGE_PATH);
  if (!options.page_path && options.config_path)
    page_path = load_path(*options.config_path, "clock_page", SYNCTREE_DEFAULT_PAGE_PATH);
  print_result(options, read_page_neighbors(page_path), format_neighbors);
}

void print_oran_sync(const CommandOptions& options) {
  fmt::print("{}\n", encode_oran_sync(create_client(options).send_request("status")).dump(2));
}

void wait_until_locked(const CommandOptions& options) {
  const ControlClient client = create_client(options);
  poll_until_success(options.timeout_s, [&]() -> std::optional<std::string> {
    try {
      const Json status = client.send_request("status");
      return status.at("state") == "locked" ? std::nullopt : std::optional(format_state(status));
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::permission_denied) throw;
      return error.what();
    }
  });
  // Readers of the clock page see the lock once its record has activated.
  std::this_thread::sleep_for(kActivationDelay);
  print_confirmation(options, "Locked.");
}

void drain_clients(const CommandOptions& options) {
  const ControlClient client = create_client(options);
  client.send_request("drain");
  const auto find_failure = [&]() -> std::optional<std::string> {
    const Json status = client.send_request("status");
    if (status.at("draining") == false) {
      throw std::runtime_error("the drain was ended by `synctreectl undrain` or a restart");
    }
    std::uint32_t client_count = status.at("active_client_count");
    for (const Json& port : status.value("ethernet_ports", Json::array()))
      client_count += port.at("client_count").get<std::uint32_t>();
    if (client_count == 0) return std::nullopt;
    return fmt::format(
        "{} active client(s) have not moved to another parent. They are still served, and the "
        "drain continues until `synctreectl undrain`",
        client_count);
  };
  poll_until_success(options.timeout_s, find_failure, [&] {
    const std::string addresses = format_active_clients(client.send_request("clients"));
    return addresses.empty() ? ". See `synctreectl ports`" : ". Active: " + addresses;
  });
  print_confirmation(options, "Drained: no client is active.");
}

void check_config(const CommandOptions& options) {
  const std::string path = options.config_path.value_or(kDefaultConfigPath);
  const DaemonConfig config = load_config(path);
  const LockFeasibility feasibility = check_lock_feasibility(config);
  if (feasibility.error) throw InputError(path + ": " + *feasibility.error);
  for (const std::string& warning : feasibility.warnings) {
    fmt::print(stderr, "{}: warning: {}\n", path, warning);
  }
  const Role role = config.node.role;
  print_confirmation(options, fmt::format("{}: valid {} configuration", path, to_string(role)));
}

void print_config_digest(const CommandOptions& options) {
  Json result =
      encode_config_digest(load_config(options.config_path.value_or(kDefaultConfigPath)).digest);
  result["restart_keys"] = list_restart_keys();
  fmt::print("{}\n", serialize_json(result));
}

void print_calibrations(const CommandOptions& options) {
  print_result(options, create_client(options).send_request("status").at("sources"),
               format_calibrations);
}

void print_imported_config(const std::string& path, const std::vector<std::string>& interface_names,
                           const std::string& clients_path) {
  Ptp4lConfig source(path, interface_names);
  fmt::print("{}",
             import_ptp4l_config(source, clients_path.empty() ? std::vector<ListedClient>{}
                                                              : load_client_list(clients_path)));
}

void recall_clients(const CommandOptions& options, const std::string& clients_path) {
  constexpr std::size_t kClientsPerRequest = 64;  // Within the daemon's limit on a request's size.
  const std::vector<ListedClient> clients = load_client_list(clients_path);
  if (clients.empty()) throw InputError(clients_path + ": the file lists no client");
  const ControlClient control = create_client(options);
  Json batch = Json::array();
  for (const ListedClient& client : clients) {
    batch.push_back({client.address, client.server_address, client.interface_name});
    if (batch.size() == kClientsPerRequest || &client == &clients.back())
      control.send_request("recall", {{"clients", std::exchange(batch, Json::array())}});
  }
  print_confirmation(options, fmt::format("Recalling {} client(s).", clients.size()));
}

void feed_reference(const CommandOptions& options, const std::string& program,
                    const LeaseRequest& utc_data) {
  Ts2phcParser ts2phc;
  try {
    ts2phc = Ts2phcParser(read_leap_table(kDefaultLeapTablePath));
  } catch (const InputError&) {
    // The built-in table applies, and the daemon raises an alarm before that ends.
  }
  GpsdParser gpsd;
  // While the daemon is paused, later pulses must not wait in the pipe.
  const ControlClient client(create_client(options).get_socket_path(), kMinReplyTimeout);
  feed_pulses(client, utc_data, [&](const std::string& line, const HostClocks& clocks) {
    return program == "gpsd" ? gpsd.parse_line(line, clocks) : ts2phc.parse_line(line, clocks);
  });
}

void feed_synce4l(const CommandOptions& options, const Synce4lOptions& synce4l) {
  feed_frequency_reference(create_client(options), synce4l);
}

void confirm_frequency_reference(const CommandOptions& options, double duration_s) {
  const auto now = std::chrono::steady_clock::now();
  report_frequency_reference(create_client(options), {now - from_seconds(duration_s), now});
  print_confirmation(options, "Frequency reference confirmed.");
}

void renew_reference(const CommandOptions& options, const LeaseRequest& request) {
  renew_reference_lease(create_client(options), request);
  print_confirmation(options, "Reference lease renewed.");
}

void send_command(const CommandOptions& options, const std::string& command,
                  const std::string& confirmation) {
  try {
    create_client(options).send_request(command);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::timed_out) throw;
    // The daemon applies a command before the save that its reply awaits, or after a pause.
    throw std::runtime_error(fmt::format(
        "{}; {} may have taken effect, or may later, so check the status", error.what(), command));
  }
  print_confirmation(options, confirmation);
}

}  // namespace synctree
