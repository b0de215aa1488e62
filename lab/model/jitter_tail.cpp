#include "lab/model/jitter_tail.hpp"

#include <algorithm>
#include <cmath>

#include "lab/model/jitter.hpp"
#include "lab/model/oscillator.hpp"

namespace synctree::lab {
namespace {

/// Gives the exponent of switches in series to about 10%.
constexpr std::size_t kSwitchSampleCount = 20 * kSurveyPacketCount;
/// An exponent is measured between two ranks with this ratio, within the lowest quarter.
constexpr std::size_t kRankRatio = 4;
constexpr std::size_t kMinSampleCount = 4 * kRankRatio * kMinUnqueuedPacketCount;

/// A delay of at most `resolution_ns` counts as unqueued.
JitterTail measure_tail(std::vector<double> delays_ns, double resolution_ns) {
  std::ranges::sort(delays_ns);
  const auto unqueued_count =
      std::ranges::upper_bound(delays_ns, resolution_ns) - delays_ns.begin();
  JitterTail tail{.unqueued_ratio =
                      static_cast<double>(unqueued_count) / static_cast<double>(delays_ns.size())};
  for (std::size_t rank = std::max(kMinUnqueuedPacketCount, delays_ns.size() / kSurveyPacketCount);
       rank * kRankRatio <= delays_ns.size() / 4; rank *= 2) {
    if (delays_ns[rank] <= resolution_ns) continue;
    const double delay_ratio = (delays_ns[rank * kRankRatio] + resolution_ns) / delays_ns[rank];
    tail.exponent = std::max(tail.exponent, std::log(kRankRatio) / std::log(delay_ratio));
  }
  return tail;
}

JitterTail measure_switch_tail(const Jitter& jitter, double resolution_ns) {
  RandomStream random(0);
  std::vector<double> delays_ns(kSwitchSampleCount);
  std::ranges::generate(delays_ns, [&] { return draw_jitter_ns(jitter, {}, random); });
  return measure_tail(std::move(delays_ns), resolution_ns);
}

JitterTail measure_trace_tail(std::span<const double> trace_ns, std::size_t window_size,
                              double resolution_ns) {
  std::vector<double> delays_ns(std::max(std::min(window_size, trace_ns.size()), kMinSampleCount));
  JitterTail worst{.unqueued_ratio = 1};
  for (std::size_t start = 0; start < trace_ns.size(); start += delays_ns.size() / 4) {
    for (std::size_t index = 0; index < delays_ns.size(); ++index) {
      delays_ns[index] = trace_ns[(start + index) % trace_ns.size()];
    }
    const JitterTail tail = measure_tail(delays_ns, resolution_ns);
    worst.exponent = std::max(worst.exponent, tail.exponent);
    if (tail.exponent > kMaxTailExponent) {
      worst.unqueued_ratio = std::min(worst.unqueued_ratio, tail.unqueued_ratio);
    }
  }
  return worst;
}

}  // namespace

JitterTail compute_jitter_tail(const Scenario& scenario, const Jitter& jitter, Duration window) {
  const double resolution_ns = compute_max_timestamp_error_ns(scenario);
  switch (jitter.model) {
    case JitterModel::kExponential:
    case JitterModel::kUniform:
    case JitterModel::kSlotted:
      return {1};
    case JitterModel::kGamma:
      return {jitter.shape};
    case JitterModel::kPriority:
    case JitterModel::kFifo:
      // Each switch adds at most 1 to the exponent.
      if (jitter.switch_count > kMaxTailExponent) return measure_switch_tail(jitter, resolution_ns);
      return {static_cast<double>(jitter.switch_count)};
    case JitterModel::kTrace:
      return measure_trace_tail(
          std::span(scenario.trace_delays_ns).subspan(jitter.trace_offset, jitter.trace_size),
          static_cast<std::size_t>(to_nanoseconds(window) / jitter.period_ns), resolution_ns);
    case JitterModel::kNone:
      break;
  }
  return {};
}

}  // namespace synctree::lab
