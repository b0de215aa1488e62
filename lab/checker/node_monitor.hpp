// All that the checker keeps for one node during a run.
#pragma once

#include "lab/checker/clock_monitor.hpp"
#include "lab/checker/error_monitor.hpp"
#include "lab/checker/exchange_monitor.hpp"
#include "lab/checker/failover_monitor.hpp"
#include "lab/checker/neighbor_monitor.hpp"
#include "lab/checker/site_monitor.hpp"
#include "lab/checker/startup_metrics.hpp"

namespace synctree::lab {

/// Aligned to a cache line, because neighbouring nodes may belong to different threads.
struct alignas(64) NodeMonitor {
  NodeMonitor(const Scenario& scenario, NodeIndex index)
      : node(index),
        is_radio(scenario.nodes[node].is_synctree_radio()),
        has_ethernet_ports(scenario.nodes[node].has_ethernet_ports()),
        clock(scenario, node),
        exchanges(scenario, node),
        errors(node),
        failovers(scenario, node),
        neighbors(scenario, node) {}

  /// Here and in each monitor, this lists every member that `Checker::finish_checks` reads. The
  /// other members do not reach the first host of a run on several hosts.
  void transfer_members(auto& archive) {
    archive.transfer_values(active_exchange_count, sent_packet_count, transmissions, clock,
                            exchanges, errors, failovers, site, neighbors);
  }

  NodeIndex node;
  bool is_radio;  ///< False for a vendor radio.
  bool has_ethernet_ports;
  bool is_traced = false;
  std::uint64_t active_exchange_count = 0;  ///< After the warm-up.
  std::uint64_t sent_packet_count = 0;      ///< After the warm-up.
  TransmitMonitor transmissions;
  ClockMonitor clock;
  ExchangeMonitor exchanges;
  ErrorMonitor errors;
  FailoverMonitor failovers;
  SiteMonitor site;
  NeighborMonitor neighbors;
};

}  // namespace synctree::lab
