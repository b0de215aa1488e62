// Trades accuracy for a lock when one end of an offer's interval stays over the phase budget.
#pragma once

#include <optional>

#include "core/clock_map.hpp"

namespace synctree {

/// A long one-way burst widens one end of the interval only, so a time nearer to the midpoint has a
/// smaller bound than the best estimate. Its true error is larger, so it is used only when the
/// node would otherwise miss its re-lock deadline. See journal/chain-bound.md.
class OfferCentering {
 public:
  /// Returns `offer`, with its estimate moved toward the midpoint if that is due.
  [[nodiscard]] TimeMap center_offer(MonotonicTime now, TimeMap offer, double phase_budget_ns);

 private:
  /// The start of the current period without a stable lock.
  std::optional<MonotonicTime> first_excess_time_;
  MonotonicTime last_excess_time_;
  bool is_centering_ = false;
};

}  // namespace synctree
