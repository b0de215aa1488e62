// One version of the published clock: a function of oscillator time that stays true as it ages.
#pragma once

#include "core/clock_map.hpp"
#include "core/data_sets.hpp"

namespace synctree {

struct ClockReading {
  ReferenceTime time;
  double bound_ns = 0;  ///< Infinite while free-running.
  double frequency_ppb = 0;
  ClockState state = ClockState::kFreeRunning;
  ClockIdentity parent = 0;
  ClockIdentity grandmaster = 0;
};

/// Trivially copyable.
struct ClockRecord {
  /// The record replaces its predecessor at this time.
  OscillatorTime activation_time;

  [[nodiscard]] ReferenceTime compute_time(OscillatorTime time) const;
  [[nodiscard]] ClockReading compute_reading(OscillatorTime time) const;
};

class ClockPublisher {
 public:
  virtual ~ClockPublisher() = default;
  /// Returns false, and leaves the previous record in force, if `record` could not be committed
  /// before its activation time.
  [[nodiscard]] virtual bool publish_record(const ClockRecord& record) = 0;
};

}  // namespace synctree
