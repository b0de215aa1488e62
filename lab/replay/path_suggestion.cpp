#include "lab/replay/path_suggestion.hpp"

#include <cmath>
#include <tuple>

#include "bound/clock_set.hpp"
#include "bound/floor_survey.hpp"
#include "lab/model/jitter_tail.hpp"
#include "util/quantile.hpp"

namespace synctree::lab {
namespace {

/// Enough exchanges to find the floor of a slotted link, and few enough to resolve a short queue.
constexpr std::size_t kBlockSize = 16;
/// A block is queue-free within this multiple of the spread of the lowest `kMinQueueFreeRatio`.
constexpr double kQueueFreeSpreadFactor = 3;
/// It must also be within this multiple of the median change between blocks, because the spread
/// includes a queue that lasts for almost the whole recording.
constexpr double kQueueFreeChangeFactor = 10;
constexpr double kMinWindowS = 5;
/// Allows for queues that are longer than those of the recording.
constexpr double kWindowSafetyFactor = 2;

/// Returns the lowest round trip of each complete block.
std::vector<double> list_block_round_trips_ns(const Recording& recording, const PathLimits& path,
                                              const OscillatorLimits& rate_limits) {
  std::vector<double> round_trips_ns;
  std::array<Exchange, kBlockSize> block;
  for (std::span rest = recording.exchanges; rest.size() >= kBlockSize;
       rest = rest.subspan(kBlockSize)) {
    double lowest_ns = std::numeric_limits<double>::infinity();
    for (std::size_t index = 0; index < kBlockSize; ++index) {
      block[index] = make_exchange(rest[index], rest.front()[kUpstream], path);
      lowest_ns = std::min(lowest_ns, fit_round_trip({&block[index], 1}, rate_limits).gap_ns);
    }
    round_trips_ns.push_back(std::min(lowest_ns, fit_round_trip(block, rate_limits).gap_ns));
  }
  return round_trips_ns;
}

/// `free_counts[i]` is the number of queue-free blocks before block i.
bool has_queue_free_time(std::span<const double> free_counts, double window_block_count) {
  const auto size = static_cast<std::size_t>(std::ceil(window_block_count));
  for (std::size_t start = 0; start + size < free_counts.size(); ++start) {
    const double free_count = free_counts[start + size] - free_counts[start];
    if (free_count < kMinQueueFreeRatio * window_block_count) return false;
  }
  return size < free_counts.size() && window_block_count >= 1;
}

double compute_queue_free_limit_ns(const std::vector<double>& round_trips_ns) {
  const double lowest_ns = std::ranges::min(round_trips_ns);
  const double spread_ns = compute_quantile(round_trips_ns, kMinQueueFreeRatio) - lowest_ns;
  std::vector<double> changes_ns;
  for (std::size_t index = 1; index < round_trips_ns.size(); ++index) {
    changes_ns.push_back(std::abs(round_trips_ns[index] - round_trips_ns[index - 1]));
  }
  const double jitter_ns = std::min(kQueueFreeSpreadFactor * spread_ns,
                                    kQueueFreeChangeFactor * compute_quantile(changes_ns, 0.5));
  return lowest_ns + std::max(kNearFloorNs, jitter_ns);
}

std::optional<double> find_floor_window_s(const Recording& recording,
                                          const std::vector<double>& round_trips_ns) {
  const double limit_ns = compute_queue_free_limit_ns(round_trips_ns);
  std::vector<double> free_counts{0};
  for (const double round_trip_ns : round_trips_ns) {
    free_counts.push_back(free_counts.back() + (round_trip_ns <= limit_ns ? 1 : 0));
  }
  const double block_s = to_seconds(recording.exchange_period) * kBlockSize;
  double window_s = kMinWindowS;
  while (kWindowSafetyFactor * window_s <= recording.get_duration_s()) {
    if (has_queue_free_time(free_counts, window_s / block_s)) return kWindowSafetyFactor * window_s;
    window_s *= 2;
  }
  return std::nullopt;
}

/// Returns the floor of one survey that spans the recording, outages included.
std::optional<double> survey_floor_ns(const Recording& recording, LinkLimits limits,
                                      const OscillatorLimits& rate_limits) {
  if (recording.exchanges.size() < kSurveyExchangeCount) return std::nullopt;
  limits.path.floor_window_s = 2 * recording.get_duration_s() + 1;  // It never completes.
  FloorSurvey survey(limits.path, limits.max_sample_error_ns);
  for (const RecordedExchange& exchange : recording.exchanges) {
    std::ignore = survey.add_exchange(exchange, recording.exchange_period, rate_limits);
  }
  return survey.compute_candidate_floor_ns();
}

}  // namespace

PathSuggestion suggest_path_limits(const Recording& recording, const LinkLimits& limits) {
  const OscillatorLimits rate_limits =
      compute_relative_limits(limits.local_oscillator, limits.remote_oscillator);
  const std::vector<double> round_trips_ns =
      list_block_round_trips_ns(recording, limits.path, rate_limits);
  PathSuggestion suggestion{.lowest_round_trip_ns = std::ranges::min(round_trips_ns),
                            .floor_window_s = find_floor_window_s(recording, round_trips_ns)};
  if (const auto floor_ns = survey_floor_ns(recording, limits, rate_limits)) {
    // The survey measures with the parent's clock, and includes any constant timestamp error.
    const double scale = 1 - limits.remote_oscillator.max_offset_ppb * 1e-9;
    const double limit_ns = std::floor(*floor_ns * scale - 2 * limits.max_sample_error_ns);
    if (limit_ns > 0) suggestion.min_round_trip_ns = limit_ns;
  }
  return suggestion;
}

}  // namespace synctree::lab
