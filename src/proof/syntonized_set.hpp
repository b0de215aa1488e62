// What a frequency reference such as SyncE adds to a node's sets of true time.
//
// The oscillator's own limits hold at all times, and every other set ages by them. A reference only
// adds that the oscillator obeyed tighter limits in spans that a feeder has confirmed since. So no
// set rests on the reference at its own anchor or later, and a loss needs no reaction.
#pragma once

#include <deque>

#include "proof/phase_set.hpp"

namespace synctree {

/// A feeder has seen the reference at every check from `start` to `end`.
struct FrequencyReport {
  MonotonicTime start;
  MonotonicTime end;
};

class SyntonizedSet {
 public:
  explicit SyntonizedSet(const FrequencyReferenceLimits& limits) : limits_(limits) {}

  /// Takes a set that contains true time. Its anchor is not before that of the previous one.
  void add_set(const TimeSet& set);
  /// Takes the least width that a source of the added sets can give without a fault.
  void add_source_width(double width_ns) {
    min_source_width_ns_ = std::min(min_source_width_ns_, width_ns);
  }
  /// Returns false if the sets of the confirmed span contradict the reference's limits.
  [[nodiscard]] bool add_report(Instant now, const FrequencyReport& report);
  /// Continues `set`, which `get_set` returned with limits that imply the present ones.
  void restore_set(const TimeSet& set);
  /// Discards everything, because an added set may have been wrong.
  void discard_sets() { *this = SyntonizedSet{limits_}; }
  void cover_jump(double max_jump_ns);

  [[nodiscard]] const FrequencyReferenceLimits& get_limits() const { return limits_; }
  /// Returns true time at the end of the last confirmed span. It ages by the oscillator's limits.
  [[nodiscard]] const std::optional<TimeSet>& get_set() const { return set_; }

 private:
  using Polygon = PhaseSet<ReferenceTime>;

  /// The tightest limit in each direction among the sets of about one second.
  struct Entry {
    OscillatorTime start;
    OscillatorTime end;
    PerDirection<TimeSet> sets;
  };

  [[nodiscard]] bool apply_entry(const Entry& entry);

  FrequencyReferenceLimits limits_;
  OscillatorLimits oscillator_limits_;  ///< Those of the added sets.
  std::deque<Entry> entries_;           ///< Not yet within a confirmed span.
  std::optional<Polygon> polygon_;      ///< It ages by the reference's limits, until `end_`.
  OscillatorTime end_ = OscillatorTime::min();
  std::optional<TimeSet> set_;
  double min_source_width_ns_ = HUGE_VAL;
  double min_polygon_width_ns_ = HUGE_VAL;
};

}  // namespace synctree
