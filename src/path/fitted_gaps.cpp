#include "path/fitted_gaps.hpp"

#include <algorithm>
#include <cmath>

namespace synctree {
namespace {

constexpr std::size_t kMaxBlockCount = 32;
/// Older blocks would make the estimate lag behind a warming fibre.
constexpr std::size_t kMaxExchangeCount = 2048;
constexpr std::ptrdiff_t kMinRecurrenceCount = 3;

std::ptrdiff_t count_fitted_gaps(std::span<const RoundTrip> blocks, double max_gap_ns) {
  return std::ranges::count_if(
      blocks, [&](const RoundTrip& block) { return block.get_fitted_gap_ns() <= max_gap_ns; });
}

}  // namespace

void FittedGaps::add_exchange(const ExchangeBlocks::RoundTrips& round_trips) {
  ++exchange_count_;
  for (std::size_t index = 0; index < round_trips.size() && kBlockSizes[index] <= exchange_count_;
       ++index) {
    if (index == blocks_.size()) blocks_.emplace_back();
    std::vector<RoundTrip>& blocks = blocks_[index];
    if (blocks.size() == std::min(kMaxBlockCount, kMaxExchangeCount / kBlockSizes[index]))
      blocks.erase(blocks.begin());
    blocks.push_back(round_trips[index]);
  }
}

std::optional<double> FittedGaps::find_recurring_gap_ns(double tolerance_ns) const {
  double max_floor_ns = HUGE_VAL;
  for (const std::vector<RoundTrip>& blocks : blocks_)
    max_floor_ns = std::min(max_floor_ns, std::ranges::min(blocks, {}, &RoundTrip::gap_ns).gap_ns);
  for (const std::vector<RoundTrip>& blocks : blocks_) {
    const double lowest_ns =
        std::ranges::min(blocks, {}, &RoundTrip::get_fitted_gap_ns).get_fitted_gap_ns();
    if (lowest_ns <= max_floor_ns + tolerance_ns &&
        count_fitted_gaps(blocks, lowest_ns + tolerance_ns) >= kMinRecurrenceCount)
      return lowest_ns;
  }
  return std::nullopt;
}

std::ptrdiff_t FittedGaps::count_blocks(double max_gap_ns) const {
  std::ptrdiff_t block_count = 0;
  for (const std::vector<RoundTrip>& blocks : blocks_)
    block_count = std::max(block_count, count_fitted_gaps(blocks, max_gap_ns));
  return block_count;
}

}  // namespace synctree
