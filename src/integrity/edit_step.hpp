// How far edits have moved a node's time. Rule 8 of docs/error-bound.md.
#pragma once

#include "integrity/fault_detector.hpp"

namespace synctree {

/// A node cannot tell a correction from a false edit, but a client with another source can. So the
/// node follows the edit, and keeps the way back to its earlier time.
class EditStep {
 public:
  /// Takes the checkpoint that an edit is about to revoke.
  void start_measurement(MonotonicTime now, const TimeSet& earlier_set) {
    earlier_set_ = earlier_set;
    offset_ns_.reset();
    has_moved_ = false;
    edit_time_ = now;
  }

  /// Takes a set that rests only on the new limits.
  void add_set(MonotonicTime now, const TimeSet& set) {
    if (offset_ns_ && now > edit_time_ + kAdoptionTimeout) discard_step();
    if (!earlier_set_) return;
    const Interval offset_ns = set.compute_offset_ns(*earlier_set_).scale(-1);
    if (offset_ns_ && offset_ns_->get_width() < offset_ns.get_width()) return;
    offset_ns_ = offset_ns;
    has_moved_ = std::abs(offset_ns.get_midpoint()) > set.get_radius_ns();
  }

  /// Keeps the offset that has been measured.
  void end_measurement() { earlier_set_.reset(); }
  void discard_step() { *this = {}; }

  /// Returns the earlier time minus the present one, unless the present set has the former's
  /// middle.
  [[nodiscard]] std::optional<Interval> find_offset_ns() const {
    return has_moved_ ? offset_ns_ : std::nullopt;
  }

 private:
  std::optional<TimeSet> earlier_set_;
  std::optional<Interval> offset_ns_;  ///< The narrowest since the edit.
  bool has_moved_ = false;
  MonotonicTime edit_time_;
};

}  // namespace synctree
