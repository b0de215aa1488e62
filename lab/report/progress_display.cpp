#include "lab/report/progress_display.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <utility>

namespace synctree::lab {

ProgressDisplay::ProgressDisplay(const Scenario& scenario)
    : scenario_(scenario),
      is_terminal_(::isatty(STDERR_FILENO) != 0),
      status_interval_(is_terminal_ ? 1s : 10s) {}

void ProgressDisplay::show_live_progress(ScenarioTime now, const CheckProgress& progress) {
  show_events(now);
  const std::int64_t index = now / status_interval_;
  if (std::exchange(shown_interval_index_, index) != index) show_status(now, progress, "");
}

void ProgressDisplay::show_simulated_progress(ScenarioTime now, const CheckProgress& progress) {
  const Duration elapsed = std::chrono::steady_clock::now() - start_time_;
  const std::int64_t index = elapsed / status_interval_;
  if (index == 0 || std::exchange(shown_interval_index_, index) == index) return;
  show_status(now, progress, fmt::format("; {:.1f}x", to_seconds(now) / to_seconds(elapsed)));
}

void ProgressDisplay::show_status(ScenarioTime now, const CheckProgress& progress,
                                  std::string_view suffix) const {
  const std::string error =
      now < scenario_.warmup ? "warm-up" : fmt::format("worst {} ns", progress.max_abs_error_ns);
  const std::string failures =
      progress.failure_count == 0 ? "" : fmt::format("; {} failed checks", progress.failure_count);
  erase_status_line();
  fmt::print(stderr, "{:4} s of {}: locked {}/{} relays, {}/{} radios; {}{}{}{}", now / 1s,
             scenario_.duration / 1s, progress.locked_relay_count,
             scenario_.count_nodes(Role::kRelay), progress.locked_radio_count,
             scenario_.count_nodes(Role::kRadio), error, failures, suffix,
             is_terminal_ ? "" : "\n");
}

void ProgressDisplay::show_events(ScenarioTime now) {
  const TimeSpan span{std::exchange(first_unshown_event_time_, now), now};
  for (const ScenarioEvent& event : scenario_.events) {
    for (const ScenarioTime time : {event.span.start, event.span.end}) {
      if (!span.contains(time)) continue;
      erase_status_line();
      fmt::print(stderr, "{:4} s: {}{} {}\n", time / 1s, time == event.span.end ? "end of " : "",
                 to_string(event.action), fmt::join(event.node_patterns, " "));
    }
  }
}

void ProgressDisplay::erase_status_line() const {
  if (is_terminal_) std::fputs("\r\x1B[K", stderr);
}

}  // namespace synctree::lab
