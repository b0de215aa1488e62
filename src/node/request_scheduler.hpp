// Divides a node's exchange rate among its candidate parents.
#pragma once

#include "node/node_config.hpp"
#include "selection/source.hpp"

namespace synctree {

class RequestScheduler {
 public:
  /// Both arguments must outlive the scheduler.
  RequestScheduler(const NodeConfig& config, const SourceList& sources)
      : config_(config), sources_(sources) {}

  /// Sends the requests that are due: at the full rate to `primary`, and to the rest as standbys.
  void send_requests(MonotonicTime now, Duration tick_period, const Source& primary,
                     bool has_working_parent);
  void send_replacements(MonotonicTime now);

  [[nodiscard]] MonotonicTime get_replacement_time() const { return replacement_time_; }

 private:
  [[nodiscard]] double compute_standby_rate(const Source& standby, const Source& primary) const;
  void probe_standbys(MonotonicTime now, const Source& primary);

  const NodeConfig& config_;
  const SourceList& sources_;
  MonotonicTime next_probe_time_ = MonotonicTime::min();
  MonotonicTime replacement_time_ = MonotonicTime::max();  ///< The earliest of all sessions.
};

}  // namespace synctree
