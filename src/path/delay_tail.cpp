#include "path/delay_tail.hpp"

#include <algorithm>

namespace synctree {
namespace {

// If this many packets of one group stay below a delay, their share of all packets is at least
// `kTailRank` / `kSurveyExchangeCount`, with the same probability of error.
constexpr std::size_t kGroupSize = 64;
constexpr std::size_t kGroupRank = 28;
// Of the distance between the outer two of these ranks of a block, the lower two take 0.18 with
// exponential delays, 0.2 with uniform ones, and 0.42 behind ten saturated switches.
constexpr std::size_t kLowRank = 4;
constexpr std::size_t kMiddleRank = 16;
constexpr std::size_t kHighRank = 64;
constexpr double kThinTailShare = 0.29;

}  // namespace

DelayTail::DelayTail(std::span<const double> gaps_ns, double resolution_ns)
    : lowest_gaps_ns_(gaps_ns.begin(), gaps_ns.end()) {
  for (auto group = lowest_gaps_ns_.begin(); group != lowest_gaps_ns_.end(); group += kGroupSize) {
    std::nth_element(group, group + kGroupRank - 1, group + kGroupSize);
    frequent_gap_ns_ = std::min(frequent_gap_ns_, group[kGroupRank - 1]);
  }
  std::ranges::sort(lowest_gaps_ns_);
  const double low_ns = lowest_gaps_ns_[kLowRank - 1];
  const double width_ns = lowest_gaps_ns_[kHighRank - 1] - low_ns + resolution_ns;
  // A block in a burst is wide and says nothing about the floor, so it gets little weight.
  thinning_score_ =
      ((lowest_gaps_ns_[kMiddleRank - 1] - low_ns) / width_ns - kThinTailShare) / width_ns;
}

void DelayTail::merge(const DelayTail& other) {
  std::vector<double> gaps_ns(lowest_gaps_ns_.size() + other.lowest_gaps_ns_.size());
  std::ranges::merge(lowest_gaps_ns_, other.lowest_gaps_ns_, gaps_ns.begin());
  gaps_ns.resize(std::min(gaps_ns.size(), kTailRank));
  lowest_gaps_ns_ = gaps_ns;
  frequent_gap_ns_ = std::min(frequent_gap_ns_, other.frequent_gap_ns_);
  thinning_score_ += other.thinning_score_;
}

double DelayTail::compute_spread_ns(double lowest_gap_ns) const {
  const double rank_gap_ns = lowest_gaps_ns_.size() < kTailRank ? HUGE_VAL : lowest_gaps_ns_.back();
  return std::min(rank_gap_ns, frequent_gap_ns_) - lowest_gap_ns;
}

}  // namespace synctree
