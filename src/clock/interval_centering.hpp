// Trades accuracy for a lock when one end of the time interval stays over the phase budget.
#pragma once

#include <optional>

#include "core/clock_map.hpp"

namespace synctree {

/// Queueing in one direction widens one end of the interval only, so a time nearer to the midpoint
/// has a smaller bound than the best estimate. Its true error is usually larger, so it is used only
/// when the clock would otherwise miss its re-lock deadline. See journal/chain-relock.md.
class IntervalCentering {
 public:
  /// Records the clock's state. `has_fresh_chain` is true while a grandmaster is reachable.
  void record_state(OscillatorTime time, bool has_fresh_chain, bool is_locked);
  /// Returns `target` with the same interval, and with its estimate moved if that is due.
  [[nodiscard]] TimeMap center_target(TimeMap target, double phase_budget_ns);

 private:
  std::optional<OscillatorTime> lock_start_;
  /// The start of the current period with a fresh chain and without a stable lock.
  std::optional<OscillatorTime> wait_start_;
  bool is_centering_ = false;
};

}  // namespace synctree
