// Sends a daemon's report to its parents, and keeps those of its clients.
#pragma once

#include <memory>

#include "daemon/metrics/report_publisher.hpp"
#include "linux/loop/event_loop.hpp"
#include "telemetry/report_store.hpp"

namespace synctree {

class ReportService {
 public:
  /// Must pass the node's present state to `ReportPublisher::update_report`.
  using UpdateCallback = std::function<void(ReportPublisher&, MonotonicTime)>;

  /// Calls `attach_config`. Construct it before the node, which must not outlive it.
  ReportService(EventLoop& loop, NodeConfig& config, UpdateCallback update_callback);

  /// Makes a node with `config` use this service.
  void attach_config(NodeConfig& config);
  /// Updates the report before the node's next request.
  void request_update();
  /// A radio sends them to its parents, and a server adds them to its table.
  void post_client_sections(MonotonicTime now, std::vector<Section> sections);
  /// Returns null on a radio.
  [[nodiscard]] const ReportStore* get_store() const { return store_.get(); }

 private:
  bool has_parents_;
  ReportPublisher publisher_;
  std::unique_ptr<ReportStore> store_;
  Timer timer_;
};

}  // namespace synctree
