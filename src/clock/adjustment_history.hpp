// Summarizes the adjustments that the page's log is too short to keep.
#pragma once

#include <bit>
#include <deque>

#include "clock/adjustment_log.hpp"

namespace synctree {

class AdjustmentHistory {
 public:
  /// Returns `segment`, the successor of the last one added, with its `spread_exponent`.
  [[nodiscard]] PhcSegment add_segment(PhcSegment segment) {
    if (segment.rejects_timestamps || segment.jump_error_ns > 0) {
      segments_.clear();
      return segment;
    }
    segments_.push_back(segment);
    const PhcTime window_start = segment.start - kMaxTimestampAge;
    while (segments_.size() > 1 && segments_[1].start <= window_start) segments_.pop_front();
    if (segments_.front().start > window_start) return segment;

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
