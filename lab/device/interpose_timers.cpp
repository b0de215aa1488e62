// Replaces the calls that take a deadline or a duration on a simulated clock.
#include <pthread.h>
#include <semaphore.h>
#include <sys/timerfd.h>

#include "lab/device/clock_ids.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree::lab {
namespace {

timespec to_true_timespec(const timespec& duration) {
  if (duration.tv_sec >= kNever / 1s) return duration;
  return to_timespec(get_device().to_true_duration(to_duration(duration)));
}

/// Converts a `deadline` on the simulated clock `clock_id` to one on the host's clock of that id.
timespec to_host_deadline(clockid_t clock_id, const timespec& deadline) {
  const std::optional<SimulatedClock> clock = find_simulated_clock(clock_id);
  if (!clock || deadline.tv_sec >= kNever / 1s) return deadline;
  const Duration remaining = to_duration(deadline) - clock->read_time();
  timespec host_time{};
  SYNCTREE_HOST(clock_gettime)(clock_id, &host_time);
  return to_timespec(to_duration(host_time) + get_device().to_true_duration(remaining));
}

/// For objects that do not reveal their clock. The two clocks are decades apart.
clockid_t infer_clock_id(const timespec& deadline) {
  const bool is_realtime = deadline.tv_sec > kScenarioEpoch.time_since_epoch() / 2s;
  return is_realtime ? CLOCK_REALTIME : CLOCK_MONOTONIC;
}

}  // namespace

SYNCTREE_INTERPOSE int clock_nanosleep(clockid_t clock_id, int flags, const timespec* request,
                                       timespec* remaining) {
  const timespec host_request = (flags & TIMER_ABSTIME) != 0 ? to_host_deadline(clock_id, *request)
                                                             : to_true_timespec(*request);
  return SYNCTREE_HOST(clock_nanosleep)(clock_id, flags, &host_request, remaining);
}

SYNCTREE_INTERPOSE int nanosleep(const timespec* request, timespec* remaining) {
  const timespec host_request = to_true_timespec(*request);
  return SYNCTREE_HOST(nanosleep)(&host_request, remaining);
}

SYNCTREE_INTERPOSE int timerfd_settime(int descriptor, int flags, const itimerspec* request,
                                       itimerspec* previous) noexcept {
  const timespec& expiry = request->it_value;
  const bool is_deadline =
      (flags & TFD_TIMER_ABSTIME) != 0 && (expiry.tv_sec != 0 || expiry.tv_nsec != 0);
  const itimerspec host_request{
      to_true_timespec(request->it_interval),
      is_deadline ? to_host_deadline(infer_clock_id(expiry), expiry) : to_true_timespec(expiry)};
  return SYNCTREE_HOST(timerfd_settime)(descriptor, flags, &host_request, previous);
}

SYNCTREE_INTERPOSE int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                              clockid_t clock_id, const timespec* deadline) {
  const timespec host_deadline = to_host_deadline(clock_id, *deadline);
  return SYNCTREE_HOST(pthread_cond_clockwait)(condition, mutex, clock_id, &host_deadline);
}

SYNCTREE_INTERPOSE int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                              const timespec* deadline) {
  return lab::pthread_cond_clockwait(condition, mutex, infer_clock_id(*deadline), deadline);
}

SYNCTREE_INTERPOSE int sem_clockwait(sem_t* semaphore, clockid_t clock_id,
                                     const timespec* deadline) {
  const timespec host_deadline = to_host_deadline(clock_id, *deadline);
  return SYNCTREE_HOST(sem_clockwait)(semaphore, clock_id, &host_deadline);
}

SYNCTREE_INTERPOSE int sem_timedwait(sem_t* semaphore, const timespec* deadline) {
  return lab::sem_clockwait(semaphore, CLOCK_REALTIME, deadline);
}

}  // namespace synctree::lab
