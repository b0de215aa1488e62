#include "daemon/system_timescale.hpp"

namespace synctree {
namespace {

// Covers the age of a report: a GNSS receiver's message interval, or the way down the tree.
constexpr Duration kMidnightMargin = 10s;
constexpr Duration kDay = 24h;

}  // namespace

bool is_near_midnight(Duration utc_time) {
  return (utc_time + kMidnightMargin) % kDay < 2 * kMidnightMargin;
}

void SystemTimescale::add_sample(const SystemClockSample& sample,
                                 std::optional<std::int16_t> reported_utc_offset_s) {
  const bool near_midnight = is_near_midnight(sample.realtime);
  if (previous_ && (near_midnight || sample.realtime / kDay != previous_->realtime / kDay)) {
    const Duration step = sample.realtime_offset - previous_->realtime_offset;
    if (step == -1s) ++utc_offset_s_;
    if (step == 1s) --utc_offset_s_;
  }
  if (reported_utc_offset_s && (!near_midnight || !previous_)) {
    utc_offset_s_ = *reported_utc_offset_s;
  }
  previous_ = sample;
}

}  // namespace synctree
