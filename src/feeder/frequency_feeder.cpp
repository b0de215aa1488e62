#include "feeder/frequency_feeder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include <ctime>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "daemon/control/frequency_client.hpp"
#include "feeder/synce4l_client.hpp"

namespace synctree {
namespace {

constexpr Duration kPollInterval = 100ms;
/// A loss could begin and end within a longer time between two answers.
constexpr Duration kMaxPollGap = 1s;
constexpr Duration kReportInterval = 500ms;

/// It also runs through a suspend.
Duration read_boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

void log_change(std::string& last_message, const std::string& message) {
  if (std::exchange(last_message, message) != message && !message.empty())
    fmt::print(stderr, "synctreectl: {}\n", message);
}

struct Observation {
  bool is_accepted = false;
  std::string description;
};

Observation observe_reference(const Synce4lOptions& options) try {
  const int level = query_quality_level(options.socket_path, options.device_name, kMaxPollGap);
  const bool is_accepted = std::ranges::count(options.accepted_levels, level) > 0;
  return {is_accepted,
          fmt::format("the quality level {:#x} is {}accepted", level, is_accepted ? "" : "not ")};
} catch (const std::runtime_error& error) {
  return {false, error.what()};
}

}  // namespace

void feed_frequency_reference(const ControlClient& client, const Synce4lOptions& options) {
  std::mutex mutex;
  std::optional<PresenceSpan> unsent_span;
  // A paused daemon blocks only this thread, so the span continues through the pause.
  const std::jthread reporter([&] {
    for (std::string last_message;; std::this_thread::sleep_for(kReportInterval)) {
      std::unique_lock lock(mutex);
      const std::optional<PresenceSpan> span = std::exchange(unsent_span, {});
      lock.unlock();
      if (!span) continue;
      try {
        report_frequency_reference(client, *span);
        log_change(last_message, {});
      } catch (const std::exception& error) {
        log_change(last_message, error.what());
      }
    }
  });

  std::optional<PresenceSpan> span;
  Duration previous_query_time{};
  for (std::string last_message;; std::this_thread::sleep_for(kPollInterval)) {
    const Duration query_time = read_boot_time();
    const auto end = std::chrono::steady_clock::now();
    const auto [is_accepted, description] = observe_reference(options);
    log_change(last_message, description);
    const bool has_gap =
        read_boot_time() - std::exchange(previous_query_time, query_time) > kMaxPollGap;
    if (!is_accepted || has_gap) {
      span.reset();
      continue;
    }
    span = {span ? span->start : std::chrono::steady_clock::now(), end};
    const std::scoped_lock lock(mutex);
    unsent_span = span;
  }
}

}  // namespace synctree
