#include "linux/phc/realtime_converter.hpp"

#include <algorithm>

#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

// Closer samples would turn the noise of a clock read into a large error of the trend.
constexpr Duration kMinSampleSpacing = 20ms;
// Timestamps with a larger uncertainty are useless, so the history restarts instead.
constexpr Duration kMaxDeviation = 1ms;
// The kernel's limit on the frequency correction of CLOCK_REALTIME.
constexpr double kMaxFrequencyCorrection = 500e-6;
// No timestamp from before a step stays in a socket queue for longer than this.
constexpr Duration kMaxQueueingTime = 250ms;

/// Returns the raw time at `realtime` on the line through `first` and `second`.
OscillatorTime interpolate_raw_time(const CrossTimestamp& first, const CrossTimestamp& second,
                                    Duration realtime) {
  const Duration span = second.realtime - first.realtime;
  const double rate =
      to_nanoseconds(second.raw_time - first.raw_time - span) / to_nanoseconds(span);
  const Duration elapsed = realtime - second.realtime;
  return second.raw_time + elapsed + round_to_duration(rate * to_nanoseconds(elapsed));
}

}  // namespace

CrossTimestamp read_cross_timestamp() {
  // The first attempt often has cache misses, and any attempt may be preempted.
  constexpr int kAttemptCount = 3;
  CrossTimestamp best{.uncertainty = Duration::max()};
  Duration before = read_clock(CLOCK_MONOTONIC_RAW);
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const Duration realtime = read_clock(CLOCK_REALTIME);
    const Duration after = read_clock(CLOCK_MONOTONIC_RAW);
    const Duration half_width = (after - before + 1ns) / 2;
    if (half_width < best.uncertainty) {
      best = {realtime, OscillatorTime{before + half_width}, half_width};
    }
    before = after;
  }
  return best;
}

void RealtimeConverter::add_sample(const CrossTimestamp& sample) {
  if (history_.empty()) {
    history_.push_back({sample});
    return;
  }
  const Sample latest = history_.back();
  if (history_.size() >= 2 && latest.raw_time - history_.end()[-2].raw_time < kMinSampleSpacing) {
    history_.pop_back();
  }
  const Sample& previous = history_.back();
  const bool has_trend = history_.size() >= 2;
  const OscillatorTime expected_raw_time =
      has_trend ? interpolate_raw_time(history_.end()[-2], previous, sample.realtime)
                : previous.raw_time + (sample.realtime - previous.realtime);
  // Without a trend, the host's frequency correction can cancel a part of an adjustment.
  const Duration hidden_deviation =
      has_trend ? 0ns
                : round_to_duration(kMaxFrequencyCorrection *
                                    to_nanoseconds(sample.raw_time - previous.raw_time));
  const Duration deviation =
      std::chrono::abs(sample.raw_time - expected_raw_time) + hidden_deviation;
  if (sample.realtime > latest.realtime && (!has_trend || deviation <= kMaxDeviation)) {
    history_.push_back({sample, deviation});
    return;
  }
  // After a backward step, queued timestamps from before it resemble new ones.
  const Duration backward_step =
      (sample.raw_time - latest.raw_time) - (sample.realtime - latest.realtime);
  min_realtime_ = sample.realtime + std::clamp(backward_step, 0ns, kMaxQueueingTime);
  history_.clear();
  history_.push_back({sample});
}

std::optional<CrossTimestamp> RealtimeConverter::convert_timestamp(Duration realtime) const {
  if (history_.empty() || realtime < min_realtime_ || realtime > history_.back().realtime) {
    return std::nullopt;
  }
  Duration deviation{};
  for (std::size_t index = history_.size() - 1; index > 0; --index) {
    const Sample& first = history_[index - 1];
    const Sample& second = history_[index];
    // A small backward step can move a timestamp of this interval into the one before it.
    if (realtime >= first.realtime - second.deviation) deviation += second.deviation;
    if (realtime < first.realtime) continue;
    // An adjustment in the previous interval makes the trend itself uncertain.
    return CrossTimestamp{
        realtime, interpolate_raw_time(first, second, realtime),
        deviation + first.deviation + std::max(first.uncertainty, second.uncertainty) + 1ns};
  }
  return std::nullopt;
}

}  // namespace synctree
