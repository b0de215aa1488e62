#include "lab/runner/progress_display.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <utility>

namespace synctree::lab {

ProgressDisplay::ProgressDisplay(const Scenario& scenario)
    : scenario_(scenario), is_terminal_(::isatty(STDERR_FILENO) != 0) {}

void ProgressDisplay::show_progress(ScenarioTime now, const CheckProgress& progress) {
  show_events(now);
  if (now < next_status_time_) return;
  const Duration interval = is_terminal_ ? 1s : 10s;
  next_status_time_ = now - now % interval + interval;
  const std::string error =
      now < scenario_.warmup ? "warm-up" : fmt::format("worst {} ns", progress.max_abs_error_ns);
  const std::string failures =
      progress.failure_count == 0 ? "" : fmt::format("; {} failed checks", progress.failure_count);
  erase_status_line();
  fmt::print(stderr, "{:4} s of {}: locked {}/{} relays, {}/{} radios; {}{}{}", now / 1s,
             scenario_.duration / 1s, progress.locked_relay_count,
             scenario_.count_nodes(Role::kRelay), progress.locked_radio_count,
             scenario_.count_nodes(Role::kRadio), error, failures, is_terminal_ ? "" : "\n");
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
