// Estimates a link's floor from the fitted gaps of its recent blocks.
#pragma once

#include <optional>
#include <vector>

#include "path/exchange_blocks.hpp"

namespace synctree {

class FittedGaps {
 public:
  /// Takes the result of `ExchangeBlocks::add_exchange`, and ignores blocks from before the start.
  void add_exchange(const ExchangeBlocks::RoundTrips& round_trips);

  /// Returns the lowest fitted gap of the smallest block size at which it recurs within
  /// `tolerance_ns`. Random queueing and an oscillator's wander rarely repeat a gap so exactly.
  [[nodiscard]] std::optional<double> find_recurring_gap_ns(double tolerance_ns) const;
  /// Returns the most blocks of one size whose fitted gap is at most `max_gap_ns`.
  [[nodiscard]] std::ptrdiff_t count_blocks(double max_gap_ns) const;

 private:
  std::size_t exchange_count_ = 0;
  std::vector<std::vector<RoundTrip>> blocks_;  ///< By index in `kBlockSizes`; the oldest first.
};

}  // namespace synctree
