#include "estimation/sample_history.hpp"

#include <limits>

namespace synctree::estimation {
namespace {

/// Evicting in batches keeps the entries contiguous at an amortised constant cost.
constexpr std::ptrdiff_t kEvictionCount = 8;
/// Thinning opens no longer gap, so that a burst or a raised floor keeps enough entries for a fit.
constexpr double kMaxThinnedGapS = 0.66;
static_assert(kMaxThinnedGapS * (SampleHistory::kCapacity - kEvictionCount - 2) / 2 >
                  SampleHistory::kMinSpanS,
              "a full history that is shorter than kMinSpanS must have an entry to remove");

}  // namespace

void SampleHistory::evict_samples() {
  if (samples_.back().time_s - samples_[kEvictionCount].time_s >= kMinSpanS) {
    samples_.erase(samples_.begin(), samples_.begin() + kEvictionCount);
    return;
  }
  // The height above the line through both neighbours does not depend on the rate or on a ramp.
  auto highest = samples_.begin();
  double max_height_ns = -std::numeric_limits<double>::infinity();
  for (auto entry = samples_.begin() + 1; entry + 1 != samples_.end(); ++entry) {
    const Sample before = entry[-1];
    const Sample after = entry[1];
    const double gap_s = after.time_s - before.time_s;
    if (gap_s > kMaxThinnedGapS) continue;
    const double fraction = gap_s > 0 ? (entry->time_s - before.time_s) / gap_s : 0;
    const double height_ns =
        entry->delay_ns - before.delay_ns - fraction * (after.delay_ns - before.delay_ns);
    if (height_ns > max_height_ns) {
      max_height_ns = height_ns;
      highest = entry;
    }
  }
  samples_.erase(highest);
}

}  // namespace synctree::estimation
