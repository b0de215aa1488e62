// What each packet implies about the clocks at its ends, if the declared limits hold.
#pragma once

#include "lab/oracle/delay_record.hpp"

namespace synctree::lab {

/// The peer of a local reference. Its phase is 0.
inline constexpr NodeIndex kTrueTimeNode = ~NodeIndex{0};

/// The receiver's phase minus the sender's exceeds its true value by at most `slack_ns`.
struct PacketLimit {
  NodeIndex sender = 0;
  NodeIndex receiver = 0;
  ScenarioTime arrival_time{};
  double slack_ns = 0;  ///< Negative if the packet broke a limit of its link.
  /// The earliest time at which packets from parent to child can bring it to the judged node.
  ScenarioTime report_time{};
  /// If present, `slack_ns` lacks the unknown asymmetry of the route with this key.
  std::optional<double> route_key;
};

/// Returns one packet from `kTrueTimeNode` for each second in which `node` has a local reference.
/// Its delay is true time minus the reported time.
[[nodiscard]] std::vector<MeasuredDelay> list_reference_pulses(const Scenario& scenario,
                                                               NodeIndex node);

/// Returns the limits on the links of `node` and its ancestors that are reported to `node` by
/// `end_time`, in the order of their reports. `packets` must be in the order of their arrival.
[[nodiscard]] std::vector<PacketLimit> list_packet_limits(const Scenario& scenario,
                                                          const DelayRecord& record,
                                                          const std::vector<MeasuredDelay>& packets,
                                                          NodeIndex node, ScenarioTime end_time);

}  // namespace synctree::lab
