// One node with its operator interfaces.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "daemon/config/daemon_config.hpp"
#include "daemon/config_reloader.hpp"
#include "daemon/control_server.hpp"
#include "daemon/fast_path_manager.hpp"
#include "daemon/health_monitor.hpp"
#include "daemon/interface_monitor.hpp"
#include "daemon/lost_grant_canceller.hpp"
#include "daemon/metrics/client_reporter.hpp"
#include "daemon/metrics/metrics_exporter.hpp"
#include "daemon/metrics/performance_records.hpp"
#include "daemon/metrics/report_service.hpp"
#include "daemon/output/chrony_output.hpp"
#include "daemon/output/management_socket.hpp"
#include "daemon/reference/reference_monitor.hpp"
#include "daemon/signal_watcher.hpp"
#include "daemon/state_saver.hpp"
#include "linux/node_runtime.hpp"
#include "util/json.hpp"

namespace synctree {

class Daemon {
 public:
  /// Throws `InputError` for a bad configuration, and another exception if it cannot start.
  Daemon(EventLoop& loop, std::string config_path);

  /// Returns after SIGINT or SIGTERM.
  void run();

 private:
  void handle_signal(int signal_number);
  ReplyGenerator handle_request(std::string_view request_line);
  /// Returns the command's result, or throws an exception whose message the client shows.
  Json execute_command(const std::string& command, const Json& request);

  [[nodiscard]] NodeStatus get_node_status();
  [[nodiscard]] Json get_status();
  void update_report(ReportPublisher& publisher, MonotonicTime now);
  /// The reply is ready once the file has been read and applied.
  ReplyGenerator reload_config();
  /// Sets `reply` to success once the state file holds nothing that the node has discarded.
  void confirm_after_save(const std::shared_ptr<ReplyGenerator>& reply);
  void apply_config(DaemonConfig loaded);
  void monitor_parent_interfaces();
  void reset_clock();
  void adopt_suspect();
  void set_draining(bool draining);
  void add_frequency_report(const Json& request);
  void renew_reference(const Json& request);
  ReferenceMonitor& get_leased_reference();

  std::string config_path_;
  DaemonConfig config_;
  EventLoop& loop_;
  /// Precedes all that logs or starts a thread, because each thread must inherit its signal mask.
  SignalWatcher signal_watcher_;
  FastPathManager fast_path_manager_;
  SavedState stored_state_;  ///< The state file at the start.
  Timer port_state_timer_;   ///< Expires after each event of `runtime_`, even of its constructor.
  AlarmSet alarms_;
  LeapTableMonitor leap_table_monitor_{loop_, runtime_, config_, alarms_};
  PerformanceRecords performance_records_;
  ReportService report_service_{loop_, config_.node, [this](auto& publisher, MonotonicTime now) {
                                  update_report(publisher, now);
                                }};
  NodeRuntime runtime_;
  ClientReporter client_reporter_{loop_, runtime_, report_service_};
  ConfigReloader config_reloader_;
  HealthMonitor health_monitor_;
  StateSaver state_saver_;
  std::list<InterfaceMonitor> interface_monitors_;
  std::list<InterfaceMonitor> parent_interface_monitors_;
  std::optional<LostGrantCanceller> lost_grant_canceller_;
  std::optional<ReferenceMonitor> reference_monitor_;
  std::optional<ManagementSocket> management_socket_;
  std::optional<ChronyOutput> chrony_output_;
  // Destroyed after the control server, so that a scrape in progress fails at once.
  std::optional<MetricsExporter> metrics_exporter_;
  ControlServer control_server_;
};

}  // namespace synctree
