// A simulated host's G.8275.1 ports, and the vendor radio behind each.
#pragma once

#include <deque>

#include "lab/simulator/vendor_radio.hpp"

namespace synctree::lab {

class SitePorts {
 public:
  /// `oscillator` is that of `node`.
  SitePorts(const SimulationContext& context, NodeIndex node, Oscillator& oscillator);

  /// Runs the radios until `time`.
  void advance_time(ScenarioTime time);
  void finish_run(ScenarioTime end_time);
  void send_frame(ScenarioTime time, const OutgoingFrame& frame);
  /// Passes `node` the transmit timestamps, then the frames, that are ready at `time`.
  void deliver_input(ScenarioTime time, Instant now, Node& node);
  /// Drops all transmit timestamps, and the frames that are ready at `time`.
  void discard_input(ScenarioTime time);
  /// Returns `kNever` if none is pending.
  [[nodiscard]] ScenarioTime find_next_timestamp_time() const;

 private:
  struct PendingTimestamp {
    ScenarioTime ready_time;
    std::size_t port_index;
    TimestampToken token;
    OscillatorTime transmit_time;
  };

  const SimulationContext& context_;
  NodeIndex node_;
  Oscillator& oscillator_;
  RandomStream random_;
  std::deque<VendorRadio> radios_;  ///< By port index.
  std::vector<PendingTimestamp> timestamps_;
  ScenarioTime last_egress_time_{};
  ClassClaims claims_;
};

}  // namespace synctree::lab
