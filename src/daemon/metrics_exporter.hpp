// Serves a node's status as Prometheus metrics.
#pragma once

#include <memory>
#include <string>

#include "core/packet.hpp"

namespace prometheus {
class Collectable;
class Exposer;
}  // namespace prometheus

namespace synctree {

/// HTTP runs on threads of its own, which inherit the caller's signal mask. Each scrape asks the
/// control socket for the status, so the metrics share no state with the node and are never stale.
class MetricsExporter {
 public:
  MetricsExporter(const Endpoint& listen_endpoint, const std::string& control_socket_path);
  ~MetricsExporter();

 private:
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace synctree
