// The gaps of a link's blocks since one start time, by which a calibration identifies its route.
#pragma once

#include <boost/circular_buffer.hpp>
#include <cmath>
#include <optional>

#include "path/exchange_blocks.hpp"

namespace synctree {

class GapHistory {
 public:
  /// Takes the result of `ExchangeBlocks::add_exchange`, and ignores blocks from before the start.
  void add_exchange(const ExchangeBlocks::RoundTrips& round_trips, double tolerance_ns);

  [[nodiscard]] double get_lowest_ns() const { return lowest_ns_; }
  /// Returns whether the lowest gap has stopped falling. Until then it imitates longer routes.
  [[nodiscard]] bool is_settled() const {
    return fall_block_size_ == 0 && exchange_count_ >= fall_count_ + kSegmentSize;
  }
  /// Returns a recent gap that recurs in most of the largest blocks.
  [[nodiscard]] std::optional<double> compute_frequent_gap_ns() const;
  /// Returns the lowest gap of about the last 256 exchanges.
  [[nodiscard]] double compute_recent_lowest_ns() const;
  /// Returns a gap that the recent ones' scatter puts out of reach; 0 without enough of them.
  [[nodiscard]] double compute_unreachable_gap_ns() const;
  /// Returns whether each of the newest 64 exchanges ended only blocks with a gap above `gap_ns`.
  [[nodiscard]] bool has_risen_above(double gap_ns) const;

 private:
  static constexpr std::size_t kSegmentSize = 16;
  static constexpr std::size_t kMaxSegmentCount = kBlockSizes.back() / kSegmentSize;

  [[nodiscard]] std::array<double, kMaxSegmentCount> sort_segments_ns() const;

  std::size_t exchange_count_ = 0;
  std::size_t fall_count_ = 0;       ///< `exchange_count_` when the lowest gap last fell.
  std::size_t fall_block_size_ = 0;  ///< Of that fall, until a larger block has ended.
  double lowest_ns_ = HUGE_VAL;
  double segment_lowest_ns_ = HUGE_VAL;
  boost::circular_buffer<double> segments_ns_{kMaxSegmentCount};
};

}  // namespace synctree
