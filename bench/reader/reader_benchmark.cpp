// Times each call of libsynctree beside the bare clock read that it contains.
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

/// A locked page, with a thread that updates it as a daemon does.
class LivePage {
 public:
  LivePage(OscillatorKind kind, clockid_t clock_id, bool shares_mirror)
      : clock_id_(clock_id),
        writer_(
            path_, kind, "", [this] { return read_oscillator(); }, {}, false, shares_mirror),
        thread_([this](const std::stop_token& stop_token) { publish_records(stop_token); }) {
    // Until the activation, a read takes the shorter path of a free-running clock.
    std::this_thread::sleep_for(kPublicationInterval);
  }
  ~LivePage() {
    for (const char* suffix : {"", ".lock"}) std::filesystem::remove(path_.string() + suffix);
  }

  [[nodiscard]] const char* get_path() const { return path_.c_str(); }

 private:
  [[nodiscard]] OscillatorTime read_oscillator() const {
    return OscillatorTime{read_posix_clock(clock_id_)};
  }

  void publish_records(const std::stop_token& stop_token) {
    PublishedClock clock{5000, {}, writer_.get_record(), writer_};
    const TimeSet time{read_oscillator(), {}, {-100, 100}, {1200, 1300}, {0, 0, 0}};
    const ClockTarget target{.time = SteeredTime{time, time.compute_midpoint()},
                             .lock_expiry = OscillatorTime::max()};
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kPublicationInterval)) {
      std::ignore = writer_.check_oscillator();
      clock.update(read_oscillator(), target);
    }
  }

  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / fmt::format("reader_benchmark.{}", getpid());
  clockid_t clock_id_;
  PageWriter writer_;
  std::jthread thread_;
};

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

/// The arguments and results of the calls.
struct Context {
  synctree_reader* reader = nullptr;
  synctree_monitor* monitor = nullptr;
  synctree_reading recent{};
  std::int64_t recent_realtime_ns = 0;
  synctree_reading reading{};
  synctree_reason reason{};
  synctree_timestamp timestamp{};
  synctree_deadline deadline{};
  synctree_system_reading system_reading{};
  synctree_status status{};
  std::int64_t remaining_ns = 0;
  double frequency_bound_ppb = 0;
};

/// With `phc_check`, the oscillator is CLOCK_REALTIME, which gets the same reset check as a PHC.
/// Without `mirror`, the reader uses the file, as it does in another IPC namespace.
void measure_call(benchmark::State& state, synctree_result (*call)(Context&)) {
  constexpr int kBatchSize = 10'000;
  const bool has_phc_check = state.range(0) == 1;
  const LivePage page{has_phc_check ? OscillatorKind::kRealtime : OscillatorKind::kMonotonicRaw,
                      has_phc_check ? CLOCK_REALTIME : CLOCK_MONOTONIC_RAW, state.range(1) == 1};
  Context context;
  synctree_open(page.get_path(), &context.reader);
  synctree_open_monitor(page.get_path(), &context.monitor);
  synctree_result result = SYNCTREE_OK;
  while (result == SYNCTREE_OK && state.KeepRunningBatch(kBatchSize)) {
    result = synctree_read(context.reader, &context.recent);
    context.recent_realtime_ns = read_posix_clock(CLOCK_REALTIME).count();
    for (int index = 0; index < kBatchSize && result == SYNCTREE_OK; ++index)
      result = call(context);
    if (result == SYNCTREE_ERROR_UNAVAILABLE) result = SYNCTREE_OK;  // The writer was preempted.
  }
  if (result != SYNCTREE_OK) state.SkipWithError(synctree_describe_result(result));
  synctree_close(context.reader);
  synctree_close_monitor(context.monitor);
}

#define SYNCTREE_BENCHMARK(name, ...)                                              \
  BENCHMARK_CAPTURE(measure_call, name,                                            \
                    [](Context& context) { return synctree_##name(__VA_ARGS__); }) \
      ->ArgNames({"phc_check", "mirror"})                                          \
      ->ArgsProduct({{0, 1}, {1, 0}})

BENCHMARK_CAPTURE(measure_clock_read, monotonic_raw, CLOCK_MONOTONIC_RAW);
BENCHMARK_CAPTURE(measure_linear_map, monotonic_raw, CLOCK_MONOTONIC_RAW);
SYNCTREE_BENCHMARK(read, context.reader, &context.reading);
SYNCTREE_BENCHMARK(read_with_frequency_bound, context.reader, &context.reading,
                   &context.frequency_bound_ppb);
SYNCTREE_BENCHMARK(read_with_reason, context.reader, &context.reading, &context.reason);
SYNCTREE_BENCHMARK(convert_timestamp, context.reader, context.recent.oscillator_ns,
                   &context.timestamp);
SYNCTREE_BENCHMARK(convert_system_timestamp, context.reader, context.recent_realtime_ns, 1e6,
                   &context.timestamp);
SYNCTREE_BENCHMARK(compute_deadline, context.reader, context.recent.time_ns + 10'000'000,
                   &context.deadline);
SYNCTREE_BENCHMARK(compute_time_to_budget, context.reader, 1500, &context.remaining_ns);
SYNCTREE_BENCHMARK(read_system_clock, context.reader, SYNCTREE_CLOCK_TAI, &context.system_reading);
SYNCTREE_BENCHMARK(read_monitor, context.monitor, &context.status);

}  // namespace
}  // namespace synctree
