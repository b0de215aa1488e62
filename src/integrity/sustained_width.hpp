// Rule 10 on a changeable route. Its proofs rest on the node's own set, so the link's margin
// shrinks with a compressed set. But no proof adds evidence, so only another source can end a width
// that the set has kept for a horizon. A shorter time would count the width that a gap's uncertain
// rate adds.
#pragma once

#include "path/link_bound.hpp"

namespace synctree {

class SustainedWidth {
 public:
  /// Takes the present width, and the time of the link's newest unqueued exchange.
  void add_width(double width_ns, OscillatorTime unqueued_time) {
    if (unqueued_time == OscillatorTime::min()) return;
    if (unqueued_time > last_time_ + kConfirmationDuration) start_window(unqueued_time);
    last_time_ = unqueued_time;
    window_width_ns_ = std::min(window_width_ns_, width_ns);
    if (is_within_horizon(unqueued_time, window_start_)) return;
    width_ns_ = std::max(width_ns_, window_width_ns_);
    start_window(unqueued_time);
  }

  /// Takes the width that the link has without the route's proofs, which an edit can lower.
  void limit_width(double max_width_ns) { width_ns_ = std::min(width_ns_, max_width_ns); }
  [[nodiscard]] double get_width_ns() const { return width_ns_; }

 private:
  void start_window(OscillatorTime time) {
    window_start_ = time;
    window_width_ns_ = HUGE_VAL;
  }

  double width_ns_ = 0;
  double window_width_ns_ = HUGE_VAL;
  OscillatorTime window_start_;
  OscillatorTime last_time_ = OscillatorTime::min();
};

}  // namespace synctree
