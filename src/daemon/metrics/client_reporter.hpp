// Publishes the grants and the measured errors of the clients in the [[monitor]] tables.
#pragma once

#include "daemon/metrics/report_service.hpp"
#include "linux/node_runtime.hpp"
#include "util/json.hpp"

namespace synctree {

class ClientReporter {
 public:
  /// The arguments must outlive it.
  ClientReporter(EventLoop& loop, NodeRuntime& runtime, ReportService& reports);

  /// Call after a reload. Without a monitored client, the reporter then stays idle.
  void request_update() { timer_.set_deadline({}); }
  /// These two describe the last update, which is at most 2 s old.
  [[nodiscard]] Json encode_clients() const;
  /// Returns null without a monitored client.
  [[nodiscard]] Json encode_summary() const;

 private:
  void update_clients();
  void add_grants();

  NodeRuntime& runtime_;
  ReportService& reports_;
  std::vector<MonitoredClient> clients_;
  Timer timer_;
};

}  // namespace synctree
