// The lower tail of one direction's packet gaps in a survey: its population and its shape.
// journal/bugs/survey-takes-queue-for-floor.md derives the constants.
#pragma once

#include <cmath>
#include <span>
#include <vector>

namespace synctree {

/// This many packets all miss the 5% of the time without a standing queue with a probability of
/// 1e-6.
inline constexpr std::size_t kTailRank = 270;

class DelayTail {
 public:
  DelayTail() = default;
  /// Takes the packet gaps of one of the largest blocks, in order of time.
  DelayTail(std::span<const double> gaps_ns, double resolution_ns);

  void merge(const DelayTail& other);

  /// Returns a queueing delay that so many packets stayed below, that one of them was sent while
  /// no queue stood. It is infinite without enough packets.
  [[nodiscard]] double compute_spread_ns(double lowest_gap_ns) const;
  /// Returns whether the delays thin out toward the floor, as behind saturated switches.
  [[nodiscard]] bool is_thin() const { return thinning_score_ > 0; }

 private:
  std::vector<double> lowest_gaps_ns_;  ///< Ascending.
  /// The lowest gap that a large share of some consecutive packets reached.
  double frequent_gap_ns_ = HUGE_VAL;
  double thinning_score_ = 0;  ///< Positive if the density of the gaps falls toward the lowest.
};

}  // namespace synctree
