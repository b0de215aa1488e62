// The timestamps of one of a scenario's links, without the protocol or the scenario's outages.
#pragma once

#include <vector>

#include "core/sample.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::bench {

/// One packet in each direction, and both oscillators' true readings after their arrival.
struct Exchange {
  RemoteTime downstream_transmit;
  OscillatorTime downstream_receive;
  OscillatorTime upstream_transmit;
  RemoteTime upstream_receive;
  lab::ScenarioTime true_time;
  OscillatorTime true_local;
  RemoteTime true_remote;

  [[nodiscard]] std::array<Sample, 2> get_samples() const {
    return {{{kUpstream, upstream_transmit, upstream_receive},
             {kDownstream, downstream_receive, downstream_transmit}}};
  }
};

struct LinkTrace {
  LinkLimits limits;  ///< Declares the true round trip.
  double asymmetry_ns = 0;

  std::vector<Exchange> exchanges;
};

/// Simulates the exchanges on `link` throughout `scenario`.
[[nodiscard]] LinkTrace generate_trace(const lab::Scenario& scenario, lab::LinkIndex link);

}  // namespace synctree::bench
