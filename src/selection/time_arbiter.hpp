// Decides what time it is from the active source, the other sources and the held clock.
#pragma once

#include <cstdint>
#include <optional>

#include "core/restored_time.hpp"
#include "selection/grandmaster_comparison.hpp"
#include "selection/held_clock.hpp"
#include "selection/holdover_estimate.hpp"
#include "selection/opposition_tracker.hpp"
#include "selection/source.hpp"
#include "selection/stored_refusal.hpp"

namespace synctree {

struct TimeVerdict {
  /// Covers every time that the evidence allows. Empty before the first lock.
  std::optional<TimeMap> time;
  /// The active source's time, while it is disputed and the held clock steers instead.
  std::optional<TimeMap> disputed_time;
  std::optional<Interval> disputed_error_ns;  ///< As in `SourceStatus`, for `disputed_time`.
  /// Set while `time` may be wider than the held clock, or a grandmaster is refused.
  std::optional<Dispute> dispute;
  /// Two grandmasters disagree and the local oscillator rules out neither.
  bool has_grandmaster_conflict = false;
};

class TimeArbiter {
 public:
  TimeArbiter(const OscillatorLimits& limits, const std::optional<RestoredTime>& restored_time);

  /// Updates the offer and the condition of each source. `active` may be null.
  void assess_sources(Instant now, const SourceList& sources, const Source* active,
                      double phase_budget_ns);
  /// Sets the held clock from `active`, if the evidence allows it.
  [[nodiscard]] TimeVerdict decide_time(Instant now, const SourceList& sources,
                                        const Source* active, double phase_budget_ns);
  /// Discards the knowledge of time.
  void reset(const SourceList& sources) { replace_held_clock(sources, std::nullopt); }
  void widen_held_clock(const SourceList& sources, double margin_ns);

  /// Returns the local oscillator's limits for a new link.
  [[nodiscard]] OscillatorLimits compute_link_limits() const {
    return held_clock_.get_map() ? cover_measured_rate(limits_, *held_clock_.get_map()) : limits_;
  }
  /// Returns what the held clock adds to the declared drift, in ppb/s, to cover a measured ramp.
  [[nodiscard]] double compute_excess_drift() const;
  [[nodiscard]] std::uint8_t get_retraction_count() const { return retraction_count_; }

 private:
  [[nodiscard]] bool may_have_set_held_clock(const Source& source) const;
  void replace_held_clock(const SourceList& sources, const std::optional<TimeMap>& time);
  /// Updates the held clock from an undisputed `offer`, and returns the time to publish.
  [[nodiscard]] TimeMap follow_source(const Source& active, const TimeMap& offer,
                                      const TimeMap& held);
  [[nodiscard]] TimeMap compute_carried_map(const Source& active, const TimeMap& offer,
                                            const TimeMap& held) const;
  [[nodiscard]] bool is_offer_widened(const Source& active, const TimeMap& offer,
                                      const TimeMap& held) const;
  [[nodiscard]] TimeMap cover_unresolved_time(const TimeMap& held) const;

  OscillatorLimits limits_;
  ClockIdentity followed_parent_ = 0;
  ClockIdentity held_clock_parent_ = 0;  ///< The last one whose offer replaced the held map.
  OscillatorTime last_unsuspected_time_;
  OscillatorTime fallback_time_ = OscillatorTime::min();
  /// The held interval still narrows the offers of a new parent.
  bool is_carrying_ = false;
  std::uint8_t retraction_count_ = 0;
  GrandmasterComparison grandmasters_;
  OppositionTracker opposition_;
  /// The last disputed or widened offer. Losing its source does not prove the held clock right.
  std::optional<TimeMap> unresolved_time_;
  StoredRefusal refusal_;
  HoldoverEstimate holdover_estimate_;
  HeldClock held_clock_;
};

}  // namespace synctree
