// Times synctree_read beside the bare clock read that it contains.
#include <benchmark/benchmark.h>
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "clock/page/oscillator_check.hpp"
#include "clock/page/page_writer.hpp"
#include "clock/published_clock.hpp"
#include "synctree/synctree.h"

namespace synctree {
namespace {

synctree_reader* open_locked_page(OscillatorKind kind, clockid_t clock_id) {
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("reader_benchmark.{}", getpid());
  std::filesystem::create_directory(directory);
  const auto read_oscillator = [clock_id] { return OscillatorTime{read_posix_clock(clock_id)}; };
  PageWriter writer{directory / "clock", kind, "", read_oscillator};
  PublishedClock clock{5000, {}, writer.get_record(), writer};
  const TimeSet time{read_oscillator(), {}, {-100, 100}, {1200, 1300}, {0, 0, 0}};
  const ClockTarget target{.time = SteeredTime{time, time.compute_midpoint()},
                           .lock_expiry = OscillatorTime::max()};
  while (!clock.update(read_oscillator(), target)) {
  }
  // Until the activation, a read takes the shorter path of a free-running clock.
  std::this_thread::sleep_for(clock.get_record().activation_time - read_oscillator());
  synctree_reader* reader = nullptr;
  synctree_open((directory / "clock").c_str(), &reader);
  std::filesystem::remove_all(directory);
  return reader;
}

void measure_clock_read(benchmark::State& state, clockid_t clock_id) {
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(read_posix_clock(clock_id));
  }
}

/// The least that any rate-corrected clock does: two conversions, a multiplication and an addition.
void measure_linear_map(benchmark::State& state, clockid_t clock_id) {
  const Duration anchor = read_posix_clock(clock_id);
  for ([[maybe_unused]] auto iteration : state) {
    const Duration elapsed = read_posix_clock(clock_id) - anchor;
    benchmark::DoNotOptimize(elapsed + round_to_duration(0.25 + 1e-6 * to_nanoseconds(elapsed)));
  }
}

void measure_page_read(benchmark::State& state, OscillatorKind kind, clockid_t clock_id) {
  synctree_reader* reader = open_locked_page(kind, clock_id);
  synctree_reading reading{};
  for ([[maybe_unused]] auto iteration : state) {
    if (const synctree_result result = synctree_read(reader, &reading); result != SYNCTREE_OK) {
      state.SkipWithError(synctree_describe_result(result));
      break;
    }
  }
  synctree_close(reader);
}

BENCHMARK_CAPTURE(measure_clock_read, monotonic_raw, CLOCK_MONOTONIC_RAW);
BENCHMARK_CAPTURE(measure_linear_map, monotonic_raw, CLOCK_MONOTONIC_RAW);
BENCHMARK_CAPTURE(measure_page_read, monotonic_raw, OscillatorKind::kMonotonicRaw,
                  CLOCK_MONOTONIC_RAW);
// CLOCK_REALTIME takes the same path as a PHC, which includes the oscillator reset check.
BENCHMARK_CAPTURE(measure_clock_read, realtime, CLOCK_REALTIME);
BENCHMARK_CAPTURE(measure_page_read, realtime, OscillatorKind::kRealtime, CLOCK_REALTIME);

}  // namespace
}  // namespace synctree
