#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "daemon/config/command_line.hpp"
#include "feeder/synce4l_client.hpp"
#include "synctree/synctree.h"
#include "synctreectl/commands.hpp"

namespace synctree {
namespace {

constexpr double kMaxTimeoutS = 86400;

void add_timeout_option(CLI::App& command, CommandOptions& options) {
  command.add_option("--timeout-s", options.timeout_s, "Fail after this many seconds")
      ->transform(make_range_validator(0.0, kMaxTimeoutS))
      ->capture_default_str();
}

void add_query_commands(CLI::App& app, CommandOptions& options) {
  app.add_subcommand("status", "Show the state, bound and source, and why it is not locked")
      ->callback([&] { print_status(options); });
  app.add_subcommand("sources", "List the candidate parents")->callback([&] {
    print_sources(options);
  });
  app.add_subcommand("calibration", "Show each parent's measured asymmetry as keys to declare")
      ->callback([&] { print_calibrations(options); });
  app.add_subcommand("clients", "List the clients that hold grants")->callback([&] {
    print_clients(options);
  });
  app.add_subcommand("ports", "List the G.8275.1 ports")->callback([&] { print_ports(options); });
  app.add_subcommand("monitor", "List the monitored third-party clients and their errors")
      ->callback([&] { print_monitored_clients(options); });
  app.add_subcommand("neighbors", "Show the bound to each neighboring radio, from the clock page")
      ->callback([&] { print_neighbors(options); })
      ->add_option("--page", options.page_path, "The clock page; without it, -s asks the daemon")
      ->default_str(SYNCTREE_DEFAULT_PAGE_PATH);
  app.add_subcommand("performance", "Show the 15-minute and 24-hour records of IEEE 1588")
      ->callback([&] { print_performance_records(options); });
  app.add_subcommand("o-ran-sync", "Print the status as JSON of the YANG model o-ran-sync")
      ->callback([&] { print_oran_sync(options); });
  auto* wait = app.add_subcommand("wait-locked", "Wait until the clock is locked");
  add_timeout_option(*wait->callback([&] { wait_until_locked(options); }), options);
  app.add_subcommand("check-config", "Check a configuration file without a daemon")
      ->callback([&] { check_config(options); })
      ->add_option("file", options.config_path, "The file")
      ->default_str(kDefaultConfigPath);
  app.add_subcommand("config-digest", "Print a configuration file's digests as JSON")
      ->callback([&] { print_config_digest(options); })
      ->add_option("file", options.config_path, "The file")
      ->default_str(kDefaultConfigPath);
}

void add_control_commands(CLI::App& app, CommandOptions& options) {
  app.add_subcommand("reload", "Apply the daemon's edited configuration file")->callback([&] {
    send_command(options, "reload", "Configuration reloaded.");
  });
  app.add_subcommand("adopt", "Accept the time of the first falseticker that answers; it slews")
      ->callback([&] { send_command(options, "adopt", "Time adopted."); });
  app.add_subcommand("reset-clock", "Start a new, free-running epoch; the time may then step")
      ->callback([&] { send_command(options, "reset-clock", "Clock reset."); });
  auto* drain = app.add_subcommand("drain", "Move the clients to other parents, and wait for them");
  add_timeout_option(*drain->callback([&] { drain_clients(options); }), options);
  app.add_subcommand("undrain", "End a drain, so that clients may choose this node again")
      ->callback([&] { send_command(options, "undrain", "Accepting clients."); });
}

struct MigrationArguments {
  std::string config_path;
  std::string clients_path;
  std::vector<std::string> interface_names;
};

void add_migration_commands(CLI::App& app, CommandOptions& options, MigrationArguments& arguments) {
  auto* command =
      app.add_subcommand("import-ptp4l", "Print a ptp4l configuration as synctreed.toml");
  command->add_option("file", arguments.config_path, "The configuration of ptp4l")->required();
  command->add_option("-i,--interface", arguments.interface_names, "A port on ptp4l's command line")
      ->allow_extra_args(false);
  command->add_option("--clients", arguments.clients_path, "A list of the clients to allow");
  command->callback([&] {
    print_imported_config(arguments.config_path, arguments.interface_names, arguments.clients_path);
  });
  app.add_subcommand("recall", "Make the clients of a replaced server request their grants again")
      ->callback([&] { recall_clients(options, arguments.clients_path); })
      ->add_option("file", arguments.clients_path, "The list of clients")
      ->required();
}  // namespace

void add_reference_commands(CLI::App& app, CommandOptions& options, LeaseRequest& request) {
  auto* reference = app.add_subcommand("reference", "Report the health of the reference");
  require_command(*reference);
  auto* renew =
      reference->add_subcommand("renew", "Declare the reference healthy now, and renew its lease");
  renew->callback([&] { renew_reference(options, request); });
  renew
      ->add_option_function<double>(
          "--duration-s", [&](double duration_s) { request.duration = from_seconds(duration_s); },
          "Duration of the lease")
      ->transform(make_range_validator(0.1, to_seconds(kMaxLeaseDuration)))
      ->default_str(fmt::to_string(to_seconds(request.duration)));
  auto* feed = reference->add_subcommand("feed", "Pass on the pulses that standard input reports");
  auto* program = feed->add_option("program", "The program that writes them")
                      ->required()
                      ->check(CLI::IsMember({"ts2phc", "gpsd"}));
  feed->callback([&, program] { feed_reference(options, program->as<std::string>(), request); });
  for (CLI::App* command : {renew, feed}) {
    command
        ->add_option("--utc-offset-s", request.utc_offset_s,
                     "TAI - UTC; without it, the offset is announced as not valid")
        ->transform(make_range_validator(0, kMaxUtcOffsetS));
    command
        ->add_option("--leap-s", request.leap_s,
                     "Leap second at the end of this UTC day: -1, 0 or 1")
        ->transform(make_range_validator(-1, 1));
  }
  reference->add_subcommand("revoke", "Declare the reference lost")->callback([&] {
    send_command(options, "revoke-reference", "Reference lease revoked.");
  });
}

void add_frequency_commands(CLI::App& app, CommandOptions& options, Synce4lOptions& synce4l) {
  constexpr double kMaxPresenceS = 1e9;
  constexpr int kMaxUsableLevel = 0xE;
  auto* reference = app.add_subcommand("frequency-reference", "Report the presence of SyncE");
  require_command(*reference);
  auto* feed = reference->add_subcommand("feed", "Follow the quality level of synce4l");
  feed->callback([&] { feed_synce4l(options, synce4l); });
  feed->add_option("device", synce4l.device_name, "The device's name in synce4l's configuration")
      ->required()
      ->check([](const std::string& name) {
        return name.empty() || name.size() > kMaxSynce4lNameLength
                   ? fmt::format("must have 1 to {} bytes", kMaxSynce4lNameLength)
                   : "";
      });
  feed->add_option("--synce4l-socket", synce4l.socket_path, "Its smc_socket_path")
      ->capture_default_str();
  feed->add_option("--accept", synce4l.accepted_levels,
                   "The SSM codes that meet the declared limits")
      ->delimiter(',')
      ->check(CLI::Range(0, kMaxUsableLevel))
      ->capture_default_str();
  auto* confirm = reference->add_subcommand("confirm", "Declare that no loss has been seen lately");
  auto* duration = confirm->add_option("--duration-s", "For how long, until now")
                       ->required()
                       ->transform(make_range_validator(0.0, kMaxPresenceS));
  confirm->callback(
      [&, duration] { confirm_frequency_reference(options, duration->as<double>()); });
}

}  // namespace
}  // namespace synctree

int main(int argument_count, char** arguments) {
  synctree::CommandOptions options;
  synctree::LeaseRequest lease_request;
  synctree::Synce4lOptions synce4l;
  synctree::MigrationArguments migration_arguments;
  CLI::App app("Inspects and controls a running synctreed.", "synctreectl");
  app.fallthrough();
  app.set_version_flag("--version", "synctreectl " SYNCTREE_VERSION);
  auto* socket_option =
      app.add_option("-s,--socket", options.socket_path, "The daemon's control socket");
  app.add_option("-c,--config", options.config_path, "Use this configuration's control socket")
      ->excludes(socket_option->capture_default_str());
  app.add_flag("--json", options.json, "Print JSON");
  synctree::add_query_commands(app, options);
  synctree::add_control_commands(app, options);
  synctree::add_migration_commands(app, options, migration_arguments);
  synctree::add_reference_commands(app, options, lease_request);
  synctree::add_frequency_commands(app, options, synce4l);
  synctree::require_command(app);
  return synctree::run_command_line(app, argument_count, arguments);
}
