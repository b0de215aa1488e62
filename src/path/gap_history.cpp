#include "path/gap_history.hpp"

#include <algorithm>
#include <utility>

namespace synctree {

void GapHistory::add_exchange(const ExchangeBlocks::RoundTrips& round_trips, double tolerance_ns) {
  ++exchange_count_;
  for (std::size_t index = 0; index < round_trips.size() && kBlockSizes[index] <= exchange_count_;
       ++index) {
    const double gap_ns = round_trips[index].gap_ns;
    const std::size_t size = kBlockSizes[index];
    if (gap_ns + tolerance_ns < lowest_ns_) {
      fall_count_ = exchange_count_;
      fall_block_size_ = size;
    }
    if (size > fall_block_size_ || size == kBlockSizes.back()) fall_block_size_ = 0;
    lowest_ns_ = std::min(lowest_ns_, gap_ns);
    segment_lowest_ns_ = std::min(segment_lowest_ns_, gap_ns);
  }
  if (exchange_count_ % kSegmentSize == 0)
    segments_ns_.push_back(std::exchange(segment_lowest_ns_, HUGE_VAL));
}

std::array<double, GapHistory::kMaxSegmentCount> GapHistory::sort_segments_ns() const {
  std::array<double, kMaxSegmentCount> gaps_ns{};
  std::ranges::partial_sort_copy(segments_ns_, gaps_ns);
  return gaps_ns;
}

std::optional<double> GapHistory::compute_frequent_gap_ns() const {
  if (segments_ns_.size() < 2) return std::nullopt;
  return sort_segments_ns()[std::min<std::size_t>(segments_ns_.size() - 1, 2)];
}

double GapHistory::compute_recent_lowest_ns() const {
  return segments_ns_.empty() ? lowest_ns_
                              : std::min(std::ranges::min(segments_ns_), segment_lowest_ns_);
}

double GapHistory::compute_unreachable_gap_ns() const {
  if (!segments_ns_.full()) return 0;
  const std::array gaps_ns = sort_segments_ns();
  return gaps_ns[0] - 2 * (gaps_ns[kMaxSegmentCount / 2] - gaps_ns[0]);
}

bool GapHistory::has_risen_above(double gap_ns) const {
  constexpr std::ptrdiff_t kSegmentCount = 4;
  return std::ssize(segments_ns_) >= kSegmentCount &&
         *std::min_element(segments_ns_.end() - kSegmentCount, segments_ns_.end()) > gap_ns;
}

}  // namespace synctree
