// Narrows the node's set by its frequency reference, for as long as nothing contradicts that.
#pragma once

#include <tuple>

#include "proof/syntonized_set.hpp"

namespace synctree {

enum class FrequencyReferenceState : std::uint8_t { kLost, kConfirmed, kContradicted };

[[nodiscard]] constexpr const char* to_string(FrequencyReferenceState state) {
  constexpr std::array kNames{"lost", "confirmed", "contradicted"};
  return kNames[static_cast<std::size_t>(state)];
}

class FrequencyReference {
 public:
  /// Changes whenever a set that the node had before may have been wrong.
  using Generation = std::tuple<std::uint8_t, MonotonicTime, std::uint32_t>;

  explicit FrequencyReference(const FrequencyReferenceLimits& limits) : set_(limits) {}

  /// Returns false if the node's earlier sets contradict the reference, and so may have been wrong.
  [[nodiscard]] bool add_report(Instant now, const FrequencyReport& report);
  /// Narrows `set`, which is the node's at `now`. Returns false as `add_report` does.
  [[nodiscard]] bool narrow_set(MonotonicTime now, Generation generation, TimeSet& set);
  void add_source_width(double width_ns) { set_.add_source_width(width_ns); }
  void discard_sets() { set_.discard_sets(); }
  void cover_jump(double max_jump_ns) { set_.cover_jump(max_jump_ns); }
  void clear_contradiction() { contradiction_time_ = MonotonicTime::min(); }

  [[nodiscard]] std::optional<TimeSet> export_set(Generation generation) const {
    return generation == generation_ ? set_.get_set() : std::nullopt;
  }
  void restore_set(Generation generation, const TimeSet& set) {
    generation_ = generation;
    set_.restore_set(set);
  }
  [[nodiscard]] const FrequencyReferenceLimits& get_limits() const { return set_.get_limits(); }
  [[nodiscard]] FrequencyReferenceState get_state(MonotonicTime now) const;
  /// Returns the rates of an oscillator that still follows the reference. No bound may rest on it.
  [[nodiscard]] std::optional<Interval> find_likely_rate_ppb(MonotonicTime now) const;

 private:
  void record_contradiction(MonotonicTime now);

  SyntonizedSet set_;
  Generation generation_;
  MonotonicTime report_time_ = MonotonicTime::min();
  MonotonicTime contradiction_time_ = MonotonicTime::min();
};

}  // namespace synctree
