#include "feeder/feeder.hpp"

#include <fmt/format.h>

#include <iostream>
#include <set>

#include "core/leap_second.hpp"
#include "daemon/control/missed_pulses.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

/// A receiver derives UTC from its own offset, which is its firmware's default after a cold start.
/// That is at most `kKnownUtcOffsetS`, so a higher offset may be one leap second ahead of the
/// option.
bool is_consistent_offset(int receiver_offset_s, const LeaseRequest& utc_data) {
  const int difference_s = receiver_offset_s - utc_data.utc_offset_s.value_or(receiver_offset_s);
  return difference_s == 0 || difference_s == utc_data.leap_s ||
         (difference_s == 1 && utc_data.leap_s == 0 && receiver_offset_s > kKnownUtcOffsetS);
}

/// Returns the offset by which `event` may have steered the clock.
std::optional<Duration> find_steering_offset(const FeederEvent& event) {
  // The daemon covers no higher rate than 1,000 ppm.
  constexpr Duration kUnknownOffset = 1ms;
  if (event.is_steering_unknown) return kUnknownOffset;
  if (!event.pulse) return std::nullopt;
  return event.pulse->clock_time - event.pulse->true_time;
}

/// Returns the description of a failure, as a suffix, or an empty string.
std::string store_missed_steering(const ControlClient& client, const FeederEvent& event) try {
  if (const std::optional<Duration> offset = find_steering_offset(event))
    MissedPulseFile(client.get_socket_path()).add_offset(*offset);
  return {};
} catch (const std::runtime_error& error) {
  return fmt::format("; a grandmaster's holdover will not cover this pulse: {}", error.what());
}

/// Returns a description of the outcome. Throws `std::runtime_error` if the daemon does not answer.
std::string send_event(const ControlClient& client, const LeaseRequest& utc_data,
                       FeederEvent event) try {
  std::optional<PulseReport>& pulse = event.pulse;
  if (pulse && pulse->utc_offset_s && !is_consistent_offset(*pulse->utc_offset_s, utc_data)) {
    event.loss_reason = fmt::format(
        "the receiver's UTC offset is {} s, but --utc-offset-s is {}; wait for its almanac, or "
        "correct the option",
        *pulse->utc_offset_s, utc_data.utc_offset_s.value());
  }
  if (!pulse || !event.loss_reason.empty()) {
    revoke_reference_lease(client, find_steering_offset(event),
                           pulse ? std::optional{pulse->clock_time} : std::nullopt);
    return event.loss_reason;
  }
  if (!pulse->utc_offset_s) pulse->utc_offset_s = utc_data.utc_offset_s;
  pulse->leap_s = utc_data.leap_s;
  send_reference_pulse(client, *pulse);
  return "the daemon receives pulses";
} catch (const ControlError& error) {
  return error.what();
}

/// Returns the daemon's clock minus CLOCK_MONOTONIC_RAW. Empty below a daemon of 0.7.0, which runs
/// on after an upgrade of the package.
std::optional<Duration> find_clock_offset(const ControlClient& client) try {
  const Duration offset = read_clock_offset(client);
  return offset + read_clock(CLOCK_REALTIME) - read_clock(CLOCK_MONOTONIC_RAW);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

/// Prints `text` unless `printed_texts` has it already, with any numbers.
void print_new_text(const std::string& text, std::set<std::string>& printed_texts) {
  constexpr std::size_t kMaxTextCount = 1000;
  std::string key = text;
  std::erase_if(key, [](unsigned char character) { return std::isalpha(character) == 0; });
  if (printed_texts.size() < kMaxTextCount && printed_texts.insert(key).second)
    fmt::print(stderr, "{}\n", text);
}

}  // namespace

void feed_pulses(const ControlClient& client, const LeaseRequest& utc_data,
                 const LineParser& parse_line) {
  std::string previous_outcome;
  std::set<std::string> printed_texts;
  bool has_clock_agreed = false;
  std::optional<Duration> phc_offset;
  for (std::string line; std::getline(std::cin, line);) {
    const FeederEvent event =
        parse_line(line, {read_clock(CLOCK_MONOTONIC_RAW), read_clock(CLOCK_MONOTONIC),
                          read_clock(CLOCK_REALTIME), phc_offset});
    if (!event.notice.empty()) print_new_text(event.notice, printed_texts);
    if (!event.pulse && event.loss_reason.empty()) continue;
    std::string outcome;
    try {
      outcome = send_event(client, utc_data, event);
      if (!event.pulse || event.pulse->is_phc) phc_offset = find_clock_offset(client);
    } catch (const std::runtime_error& error) {
      outcome = error.what() + store_missed_steering(client, event);
    }
    // ts2phc steps only at its start. If that step is pending or disabled, a restart cannot help.
    if ((has_clock_agreed && outcome == kStepRequiredMessage) || outcome == kRestartRequiredMessage)
      throw std::runtime_error(outcome);
    has_clock_agreed |=
        event.pulse && abs(event.pulse->clock_time - event.pulse->true_time) < kMinStepOffset;
    if (outcome != previous_outcome) fmt::print(stderr, "synctreectl: {}\n", outcome);
    previous_outcome = outcome;
  }
  throw std::runtime_error("standard input has ended, so the reference will expire");
}

}  // namespace synctree
