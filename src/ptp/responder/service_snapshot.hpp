// The state that a node passes to its servers.
#pragma once

#include <cstdint>
#include <vector>

#include "clock/clock_record.hpp"
#include "ptp/wire/source_status.hpp"

namespace synctree {

/// All that a server needs from its node. A copy lets another thread run its own server.
struct ServiceSnapshot {
  /// While false, the server sends no timestamp, status or Announce, and denies every request.
  /// It keeps the grants that it holds.
  bool serving = false;
  /// Sets the draining flag for active relays, so that the node can follow one of them.
  bool forwards_drain = false;
  ClockRecord clock;  ///< Converts raw timestamps for the standard fields.
  SourceStatus status;
  std::vector<std::uint8_t> path_trace;  ///< Ends with this node's identity.
  std::vector<std::uint8_t> propagated_tlvs;
  /// A grandmaster's `status` describes only the timestamps between these two.
  OscillatorTime start_time = OscillatorTime::min();
  OscillatorTime end_time = OscillatorTime::max();

  [[nodiscard]] bool can_serve(OscillatorTime timestamp) const {
    return serving && timestamp >= start_time && timestamp < end_time;
  }
};

}  // namespace synctree
