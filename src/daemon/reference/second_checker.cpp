#include "daemon/reference/second_checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "daemon/reference/kernel_status.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

constexpr Duration kPulseTimeout = 2s;
/// A longer read of the node's clock was paused.
constexpr Duration kMaxReadDuration = 125ms;
/// The largest error of a system clock that can check the second of a pulse.
constexpr Duration kMaxSystemClockError = 250ms;
/// Below the 16 s that the kernel reports for a clock that is not synchronized.
constexpr Duration kMaxKernelError = 8s;

/// Rounds `offset`, a pulse's UTC minus the system clock. Empty if the system clock's error may
/// explain the result.
std::optional<std::chrono::seconds> verify_system_offset(Duration offset) {
  const auto whole_offset = std::chrono::round<std::chrono::seconds>(offset);
  const Duration max_error = std::max(abs(whole_offset), 1s) - kMaxSystemClockError;
  // A pulse is wrong only by whole seconds, so any other offset is the system clock's error.
  if (abs(offset - whole_offset) > kMaxSystemClockError ||
      !read_kernel_status(to_nanoseconds(std::min(max_error, kMaxKernelError))))
    return std::nullopt;
  return whole_offset;
}

}  // namespace

void SecondChecker::update_system_offset(Duration tai_time, const TimeProperties& properties) {
  const Duration raw_offset = tai_time - read_clock(CLOCK_MONOTONIC_RAW);
  if (abs(raw_offset - std::exchange(raw_tai_offset_, raw_offset)) >= kMinStepOffset &&
      system_offset_ == 0s)
    system_offset_.reset();
  const auto stored = verdict_store_.take_verdict(raw_offset, properties.current_utc_offset);
  if (steers_system_clock() || !properties.current_utc_offset_valid) return;
  if (stored) system_offset_ = stored;
  if (system_offset_ == 0s) return;
  const Duration utc_time = tai_time - properties.current_utc_offset * 1s;
  if (is_near_leap_time(utc_time, kMaxUtcReportAge)) return;
  const Duration offset = utc_time - read_clock(CLOCK_REALTIME);
  // An unsynchronized system clock confirms nothing, but its agreement ends its own refusal.
  if (const auto verified = verify_system_offset(offset); verified || abs(offset) < kMinStepOffset)
    system_offset_ = verified;
}

bool SecondChecker::can_step_clock(const PulseReport& pulse, Duration age) const {
  const std::optional<std::int16_t> utc_offset_s =
      pulse.utc_offset_s ? pulse.utc_offset_s
                         : config_.node.leap_table.find_offset_s(pulse.true_time);
  return utc_offset_s && !steers_system_clock() &&
         verify_system_offset(pulse.true_time + age - *utc_offset_s * 1s -
                              read_clock(CLOCK_REALTIME)) == 0s &&
         runtime_.get_status().clock.state == ClockState::kFreeRunning;
}

// The node is still right if its receiver has only now changed to the wrong second.
void SecondChecker::check_node_second(Duration pulse_offset) {
  const Duration start = read_clock(CLOCK_MONOTONIC_RAW);
  const ClockReading clock = runtime_.get_status().clock;
  const auto offset = std::chrono::round<std::chrono::seconds>(
      clock.time.time_since_epoch() - (start + raw_tai_offset_ - pulse_offset));
  if (clock.state != ClockState::kFreeRunning) update_node_offset(offset);
}

void SecondChecker::check_holdover_second() {
  if (!verdict_store_.has_unconfirmed_pulses() || node_offset_ == 0s || steers_system_clock() ||
      read_monotonic_time() < second_check_time_ + kPulseTimeout ||
      !read_kernel_status(to_nanoseconds(kMaxKernelError)))
    return;
  const Duration start = read_clock(CLOCK_REALTIME);
  const NodeStatus status = runtime_.get_status();
  const bool was_paused = abs(read_clock(CLOCK_REALTIME) - start) > kMaxReadDuration;
  const TimeProperties& properties = status.grandmaster.time_properties;
  const Duration utc_time =
      status.clock.time.time_since_epoch() - properties.current_utc_offset * 1s;
  if (was_paused || status.clock.state != ClockState::kHoldover ||
      !properties.current_utc_offset_valid || is_near_leap_time(utc_time, kMaxUtcReportAge))
    return;
  if (const auto offset = verify_system_offset(utc_time - start)) update_node_offset(*offset);
}

void SecondChecker::update_node_offset(std::chrono::seconds offset) {
  if (std::exchange(node_offset_, offset) != offset && offset != 0s)
    lease_keeper_.end_lease({.measured_offset = offset, .is_time_refuted = true});
}

void SecondChecker::check_second(Duration tai_time, const TimeProperties& properties,
                                 bool is_doubtful, bool has_system_clock_moved) {
  second_check_time_ = read_monotonic_time();
  const auto previous_offset = system_offset_;
  update_system_offset(tai_time, properties);
  if (has_system_clock_moved && system_offset_ == 0s) system_offset_.reset();
  verdict_store_.store_verdict(system_offset_, raw_tai_offset_, properties.current_utc_offset);
  if (const auto offset = system_offset_.value_or(0s); offset != 0s) {
    if (system_offset_ != previous_offset) check_node_second(offset);
    lease_keeper_.end_lease({.measured_offset = offset});
    throw ControlError(fmt::format(
        "the receiver's UTC is {:+} s from the synchronized system clock; wait for its almanac, or "
        "correct the delay of RMC, --utc-offset-s or the system clock",
        offset.count()));
  }
  if (!is_doubtful || system_offset_) return node_offset_.reset();
  lease_keeper_.end_lease();
  throw ControlError(kChangedSecondMessage);
}

}  // namespace synctree
