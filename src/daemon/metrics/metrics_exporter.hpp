// Serves a node's status as Prometheus metrics, and the table of its clients' reports.
#pragma once

#include <string>
#include <thread>

#include "core/packet.hpp"
#include "daemon/control/control_client.hpp"
#include "daemon/request_server.hpp"
#include "telemetry/report_store.hpp"

namespace synctree {

/// HTTP runs on a thread of its own, which inherits the caller's signal mask. Each scrape asks the
/// control socket for the status, so the metrics share no state with the node and are never stale.
class MetricsExporter {
 public:
  /// `reports` is null on a radio.
  MetricsExporter(const Endpoint& listen_endpoint, const std::string& control_socket_path,
                  const ReportStore* reports);
  ~MetricsExporter();

 private:
  [[nodiscard]] std::string build_response(std::string_view request) const;
  [[nodiscard]] Json query_status() const;

  const ReportStore* reports_;
  ControlClient client_;
  EventLoop loop_;
  RequestServer server_;
  FileDescriptor stop_event_;
  std::jthread thread_;
};

}  // namespace synctree
