// How far edits have moved a node's time. Rule 8 of integrity/README.md.
#pragma once

#include <span>
#include <vector>

#include "integrity/fault_detector.hpp"

namespace synctree {

/// A node cannot tell a correction from a false edit, but a client with another source can. So the
/// node follows each edit, and keeps the offsets of its earlier times.
class EditStep {
 public:
  /// Takes the checkpoint that an edit is about to revoke.
  void start_measurement(MonotonicTime now, const TimeSet& earlier_set) {
    if (offset_ns_) {
      earlier_steps_.push_back({Interval{}, edit_time_});
      for (Step& step : earlier_steps_) step.offset_ns = step.offset_ns + *offset_ns_;
      std::erase_if(earlier_steps_, [&](const Step& step) { return !is_significant(now, step); });
      if (earlier_steps_.size() > kMaxEarlierCount) earlier_steps_.erase(earlier_steps_.begin());
    }
    earlier_set_ = earlier_set;
    offset_ns_.reset();
    edit_time_ = now;
  }

  /// Takes a set that rests only on the new limits.
  void add_set(MonotonicTime now, const TimeSet& set) {
    if (offset_ns_ && now > edit_time_ + kAdoptionTimeout) discard_step();
    if (!earlier_set_) return;
    const Interval offset_ns = set.compute_offset_ns(*earlier_set_).scale(-1);
    if (offset_ns_ && offset_ns_->get_width() < offset_ns.get_width()) return;
    offset_ns_ = offset_ns;
    radius_ns_ = set.get_radius_ns();
  }

  /// Keeps the offset that has been measured.
  void end_measurement() { earlier_set_.reset(); }
  void discard_step() { *this = {}; }

  /// Returns the earlier times that fit one of `objections_ns`, minus the present one.
  [[nodiscard]] std::optional<Interval> find_offset_ns(
      MonotonicTime now, std::span<const Interval> objections_ns) const {
    std::optional<Interval> hull_ns;
    if (!offset_ns_) return hull_ns;
    const auto add_step = [&](const Step& step) {
      if (is_significant(now, step) && std::ranges::any_of(objections_ns, [&](Interval offset_ns) {
            return offset_ns.overlaps(step.offset_ns);
          }))
        hull_ns = step.offset_ns.compute_hull(hull_ns.value_or(step.offset_ns));
    };
    add_step({*offset_ns_, edit_time_});
    for (const Step& step : earlier_steps_)
      add_step({step.offset_ns + *offset_ns_, step.edit_time});
    return hull_ns;
  }

 private:
  static constexpr std::size_t kMaxEarlierCount = 8;

  struct Step {
    Interval offset_ns;  ///< The time before the edit minus a later one.
    MonotonicTime edit_time;
  };

  /// Returns whether `step` is recent, and the measured set excludes the middle of its earlier
  /// time.
  [[nodiscard]] bool is_significant(MonotonicTime now, const Step& step) const {
    return now <= step.edit_time + kAdoptionTimeout &&
           std::abs(step.offset_ns.get_midpoint()) > radius_ns_;
  }

  std::optional<TimeSet> earlier_set_;
  std::optional<Interval> offset_ns_;  ///< The narrowest since the last edit.
  double radius_ns_ = 0;               ///< Of the set that gave `offset_ns_`.
  MonotonicTime edit_time_;
  std::vector<Step> earlier_steps_;  ///< Relative to `earlier_set_`, the oldest first.
};

}  // namespace synctree
