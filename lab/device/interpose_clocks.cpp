// Replaces the calls that read and set clocks. No call that sets a clock reaches the kernel.
#include <sys/time.h>
#include <sys/timex.h>

#include "lab/device/clock_ids.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree::lab {

SYNCTREE_INTERPOSE int clock_gettime(clockid_t clock_id, timespec* result) noexcept {
  const std::optional<SimulatedClock> clock = find_simulated_clock(clock_id);
  if (!clock) return SYNCTREE_HOST(clock_gettime)(clock_id, result);
  *result = to_timespec(clock->read_time());
  return 0;
}

SYNCTREE_INTERPOSE int gettimeofday(timeval* result, void* time_zone) noexcept {
  *result = to_timeval(get_device().read_process_clock(ClockKind::kSystem));
  if (time_zone != nullptr) *static_cast<struct timezone*>(time_zone) = {};
  return 0;
}

SYNCTREE_INTERPOSE time_t time(time_t* result) noexcept {
  const time_t now = to_timespec(get_device().read_process_clock(ClockKind::kSystem)).tv_sec;
  if (result != nullptr) *result = now;
  return now;
}

SYNCTREE_INTERPOSE int timespec_get(timespec* result, int base) noexcept {
  return base == TIME_UTC && lab::clock_gettime(CLOCK_REALTIME, result) == 0 ? base : 0;
}

SYNCTREE_INTERPOSE int clock_adjtime(clockid_t clock_id, timex* request) noexcept {
  const std::optional<SimulatedClock> clock = find_simulated_clock(clock_id);
  if (!clock || get_device().get_primary_node() == nullptr) return fail_with_errno(EPERM);
  const Duration latency = get_device().get_nic().adjustment_latency;
  if (clock->kind == ClockKind::kHardware && request->modes != 0 && latency > 0ns) {
    // A sleep would add the scheduling delay of the lab's machine.
    const ScenarioTime completion_time = get_device().read_true_time() + latency;
    while (get_device().read_true_time() < completion_time) {
    }
  }
  return clock->node->clocks.adjust_clock(clock->kind, get_device().read_true_time(), *request);
}

SYNCTREE_INTERPOSE int adjtimex(timex* request) noexcept {
  return lab::clock_adjtime(CLOCK_REALTIME, request);
}

SYNCTREE_INTERPOSE int __adjtimex(timex* request) noexcept { return lab::adjtimex(request); }

SYNCTREE_INTERPOSE int ntp_adjtime(timex* request) noexcept { return lab::adjtimex(request); }

SYNCTREE_INTERPOSE int ntp_gettimex(ntptimeval* result) noexcept {
  *result = {.time = to_timeval(get_device().read_process_clock(ClockKind::kSystem))};
  return TIME_ERROR;
}

SYNCTREE_INTERPOSE int adjtime(const timeval* /*delta*/, timeval* /*remaining*/) noexcept {
  return fail_with_errno(EPERM);
}

SYNCTREE_INTERPOSE int clock_settime(clockid_t clock_id, const timespec* value) noexcept {
  const std::optional<SimulatedClock> clock = find_simulated_clock(clock_id);
  if (!clock || get_device().get_primary_node() == nullptr) return fail_with_errno(EPERM);
  return clock->node->clocks.set_clock(clock->kind, get_device().read_true_time(),
                                       to_duration(*value) - clock->offset);
}

SYNCTREE_INTERPOSE int settimeofday(const timeval* value,
                                    const struct timezone* /*time_zone*/) noexcept {
  if (value == nullptr) return fail_with_errno(EPERM);
  timespec precise_value{};
  TIMEVAL_TO_TIMESPEC(value, &precise_value);
  return lab::clock_settime(CLOCK_REALTIME, &precise_value);
}

}  // namespace synctree::lab
