// The commands of synctreectl. Each throws an exception with the text to show if it fails.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/config/daemon_config.hpp"
#include "daemon/control/reference_client.hpp"
#include "feeder/frequency_feeder.hpp"

namespace synctree {

struct CommandOptions {
  std::string socket_path = kDefaultControlSocketPath;
  std::optional<std::string> config_path;  ///< If set, its control socket replaces `socket_path`.
  bool json = false;
  std::optional<std::string> page_path;
  double timeout_s = 60;  ///< For the commands that wait.
};

void print_status(const CommandOptions& options);
void print_sources(const CommandOptions& options);
void print_clients(const CommandOptions& options);
void print_monitored_clients(const CommandOptions& options);
void print_performance_records(const CommandOptions& options);
void print_ports(const CommandOptions& options);
/// Reads the clock page, which needs no daemon. With only `socket_path` set, it asks the daemon.
void print_neighbors(const CommandOptions& options);
void print_oran_sync(const CommandOptions& options);
/// Also waits for a daemon that is still starting.
void wait_until_locked(const CommandOptions& options);
/// Starts a drain and waits until no client is active.
void drain_clients(const CommandOptions& options);
void check_config(const CommandOptions& options);
void print_config_digest(const CommandOptions& options);
void print_calibrations(const CommandOptions& options);
/// `clients_path` is empty or names a client list.
void print_imported_config(const std::string& path, const std::vector<std::string>& interface_names,
                           const std::string& clients_path);
void recall_clients(const CommandOptions& options, const std::string& clients_path);
/// `program` is "ts2phc" or "gpsd".
void feed_reference(const CommandOptions& options, const std::string& program,
                    const LeaseRequest& utc_data);
void renew_reference(const CommandOptions& options, const LeaseRequest& request);
void feed_synce4l(const CommandOptions& options, const Synce4lOptions& synce4l);
/// Reports that the frequency reference has been present for the last `duration_s`.
void confirm_frequency_reference(const CommandOptions& options, double duration_s);
/// Sends a `command` that has no arguments and no result.
void send_command(const CommandOptions& options, const std::string& command,
                  const std::string& confirmation);

}  // namespace synctree
