// Decides when sources that oppose the held clock replace it.
#pragma once

#include <optional>

#include "selection/source.hpp"

namespace synctree {

class OppositionTracker {
 public:
  /// Returns the source whose offer must now replace `held_clock`, or null.
  [[nodiscard]] const Source* find_overruling_source(MonotonicTime now, const SourceList& sources,
                                                     const HeldClock& held_clock);

  /// Sets whether the local oscillator may have jumped since a source last set the held clock.
  void set_oscillator_suspect(bool is_suspect) { is_oscillator_suspect_ = is_suspect; }
  [[nodiscard]] bool is_oscillator_suspect() const { return is_oscillator_suspect_; }

 private:
  /// Returns how long `source` must oppose the held clock; empty if it cannot replace it.
  [[nodiscard]] std::optional<Duration> compute_required_duration(
      MonotonicTime now, const Source& source, const SourceList& sources,
      const HeldClock& held_clock) const;

  bool is_oscillator_suspect_ = false;
  std::optional<MonotonicTime> opposition_start_;
  MonotonicTime replaced_time_expiry_ = MonotonicTime::min();
  /// The clock from before a local oscillator fault. It is right again when the fault ends.
  TimeMap replaced_time_;
};

}  // namespace synctree
