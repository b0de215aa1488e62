// Summarizes the adjustments that the page's log is too short to keep.
#pragma once

#include <bit>
#include <deque>

#include "clock/adjustment_log.hpp"

namespace synctree {

class AdjustmentHistory {
 public:
  /// `newest` is the last segment of an earlier process, or the default one.
  explicit AdjustmentHistory(const PhcSegment& newest = {}) {
    if (newest.spread_exponent == 0) return;
    // The two extremes of the spread stand for the segments that the log has lost.
    for (const double sign : {-1.0, 1.0}) {
      segments_.push_back(
          {.start = newest.start - kMaxTimestampAge,
           .adjustment_ppb = newest.adjustment_ppb + std::ldexp(sign, newest.spread_exponent)});
    }
    segments_.push_back(newest);
  }

  /// Returns `segment`, the successor of the last one added, with its `spread_exponent`.
  [[nodiscard]] PhcSegment add_segment(PhcSegment segment) {
    if (segment.rejects_timestamps || segment.jump_error_ns > 0) {
      segments_.clear();
      return segment;
    }
    segments_.push_back(segment);
    const PhcTime window_start = segment.start - kMaxTimestampAge;
    const auto first_inside = std::ranges::find_if(
        segments_, [&](const PhcSegment& item) { return item.start > window_start; });
    if (first_inside == segments_.begin()) return segment;
    const PhcTime oldest_start = std::prev(first_inside)->start;
    while (segments_.front().start != oldest_start) segments_.pop_front();

    double spread_ppb = 0;
    for (const PhcSegment& earlier : segments_) {
      // Raw time per PHC second is 1 / (1 + adjustment).
      const double scale =
          (1 + earlier.adjustment_ppb * 1e-9) * (1 + segment.adjustment_ppb * 1e-9);
      spread_ppb =
          std::max(spread_ppb, std::abs(earlier.adjustment_ppb - segment.adjustment_ppb) / scale);
    }
    segment.spread_exponent =
        static_cast<std::uint8_t>(std::bit_width(static_cast<std::uint64_t>(spread_ppb) | 1U));
    return segment;
  }

 private:
  std::deque<PhcSegment> segments_;
};

}  // namespace synctree
