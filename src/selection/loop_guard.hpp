// The loop rule: labels rise strictly toward the root, so no cycle can exist.
#pragma once

#include <utility>

#include "ptp/wire/source_status.hpp"

namespace synctree {

/// A relay's label. It never falls while a child's edge to this relay can exist.
class LoopGuard {
 public:
  explicit LoopGuard(MonotonicTime now) { reset(now); }

  /// Takes the lowest label, and starts the quiet period in which the children's edges expire.
  void reset(MonotonicTime now) {
    // The margin covers the children's timer rates and the activation delay of their pages.
    quiet_end_ = now + kLeaseDuration + 250ms;
    label_ = {};
  }

  /// A quiet relay neither follows a parent nor answers a client.
  [[nodiscard]] bool is_quiet(MonotonicTime now) const { return now < quiet_end_; }

  [[nodiscard]] bool permits_label(const Label& offered) const { return offered.is_above(label_); }

  /// Takes the label below `offered`, which must be the lowest of all parents with an edge.
  void advance_label(const Label& offered) {
    if (permits_label(offered) && offered.hop_count < Label{}.hop_count) {
      label_ = {offered.origin_time, static_cast<std::uint16_t>(offered.hop_count + 1)};
      has_claimed_root_ = false;
    }
  }

  /// Takes the higher `label` once after each advance. The relay must have no edge.
  void claim_root(const Label& label) {
    if (!std::exchange(has_claimed_root_, true)) label_ = label;
  }

  [[nodiscard]] const Label& get_label() const { return label_; }

 private:
  Label label_;
  MonotonicTime quiet_end_;
  bool has_claimed_root_ = false;
};

}  // namespace synctree
