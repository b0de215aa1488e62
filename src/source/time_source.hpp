// One input of a relay's or radio's time: a parent on any profile, or a local receiver's pulses.
#pragma once

#include "integrity/source_bound.hpp"
#include "node/node_config.hpp"

namespace synctree {

class TimeSource {
 public:
  TimeSource() = default;
  TimeSource(const TimeSource&) = delete;
  TimeSource& operator=(const TimeSource&) = delete;
  virtual ~TimeSource() = default;

  /// Returns what `config` declares about this source.
  [[nodiscard]] virtual SourceLimits make_limits(const NodeConfig& config) const = 0;
  /// Brings the bound up to date with the inputs since the last call.
  virtual void update_time(Instant now) = 0;
  /// Discards what was stamped so far, because the local oscillator may have jumped.
  virtual void discard_measurements() = 0;
  /// The node has discarded its time, and starts a new epoch.
  virtual void reset_time() { discard_measurements(); }
  [[nodiscard]] virtual SourceBound& get_bound() = 0;
};

}  // namespace synctree
