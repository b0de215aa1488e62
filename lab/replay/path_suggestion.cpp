#include "lab/replay/path_suggestion.hpp"

#include <cmath>
#include <tuple>

#include "lab/model/jitter_tail.hpp"
#include "path/floor_survey.hpp"
#include "proof/clock_set.hpp"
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

struct BlockBoundary {
  double elapsed_s = 0;
  double queue_free_s = 0;  ///< The duration of the queue-free blocks before it.
};

bool has_queue_free_time(std::span<const BlockBoundary> boundaries, double window_s) {
  for (const BlockBoundary& start : boundaries) {
    const double end_s = start.elapsed_s + window_s;
    const auto next = std::ranges::lower_bound(boundaries, end_s, {}, &BlockBoundary::elapsed_s);
    if (next == boundaries.end()) break;
    const double queue_free_s =
        std::max(std::prev(next)->queue_free_s, next->queue_free_s - (next->elapsed_s - end_s));
    if (queue_free_s - start.queue_free_s < kMinQueueFreeRatio * window_s) return false;
  }
  return true;
}

/// Returns the duration of a block at its median period, which omits an outage.
double compute_observed_duration_s(std::span<const RecordedExchange> block) {
  std::vector<Duration> periods;
  for (std::size_t index = 1; index < block.size(); ++index) {
    periods.push_back(get_end_time(block[index]) - get_end_time(block[index - 1]));
  }
  return to_seconds(compute_quantile(std::move(periods), 0.5)) * kBlockSize;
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
  const auto is_queued = [&](std::size_t index) {
    return index < round_trips_ns.size() && round_trips_ns[index] > limit_ns;
  };
  std::vector<BlockBoundary> boundaries(1);
  double max_block_s = 0;  // A block can hide a queue of this duration.
  for (std::size_t index = 0; index < round_trips_ns.size(); ++index) {
    const auto block = std::span(recording.exchanges).subspan(index * kBlockSize, kBlockSize);
    const auto [start_s, queue_free_s] = boundaries.back();
    const double end_s = recording.get_elapsed_s(block.back());
    const double observed_s = compute_observed_duration_s(block);
    // An outage next to a queue can be that queue's overflow.
    const bool adjoins_queue = (index > 0 && is_queued(index - 1)) || is_queued(index + 1);
    const double duration_s =
        adjoins_queue ? std::min(end_s - start_s, observed_s) : end_s - start_s;
    boundaries.push_back({end_s, queue_free_s + (is_queued(index) ? 0 : duration_s)});
    max_block_s = std::max(max_block_s, observed_s);
  }
  double window_s = kMinWindowS;
  while (kWindowSafetyFactor * window_s <= recording.get_duration_s()) {
    if (window_s >= max_block_s && has_queue_free_time(boundaries, window_s))
      return kWindowSafetyFactor * window_s;
    window_s *= 2;
  }
  return std::nullopt;
}

/// Returns the floor of one survey that spans the recording, outages included.
std::optional<double> survey_floor_ns(const Recording& recording, LinkLimits limits,
                                      const OscillatorLimits& rate_limits) {
  if (recording.exchanges.size() < kSurveyExchangeCount) return std::nullopt;
  limits.path.floor_window_s = 2 * recording.get_duration_s() + 1;  // It never completes.
  FloorSurvey survey{DelayLimits(limits)};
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
