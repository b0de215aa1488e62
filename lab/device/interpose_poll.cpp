// Replaces poll(2) and select(2).
#include <sys/select.h>

#include <array>
#include <vector>

#include "lab/device/device.hpp"
#include "lab/device/host_calls.hpp"
#include "lab/device/readiness.hpp"

namespace synctree::lab {
namespace {

struct SelectSet {
  fd_set* descriptors;
  std::int16_t requested_event;
  std::int16_t reported_events;  ///< The poll events that the kernel maps to this set.
};

std::vector<pollfd> list_selected_descriptors(int descriptor_limit,
                                              std::span<const SelectSet> sets) {
  std::vector<pollfd> descriptors;
  for (int descriptor = 0; descriptor < descriptor_limit; ++descriptor) {
    int events = 0;
    for (const SelectSet& set : sets) {
      if (set.descriptors != nullptr && FD_ISSET(descriptor, set.descriptors)) {
        events |= set.requested_event;
      }
    }
    if (events != 0) descriptors.push_back({descriptor, static_cast<std::int16_t>(events)});
  }
  return descriptors;
}

int select_descriptors(int descriptor_limit, fd_set* read_set, fd_set* write_set,
                       fd_set* exception_set, ScenarioTime deadline, const sigset_t* signal_mask) {
  const std::array<SelectSet, 3> sets{{{read_set, POLLIN, POLLIN | POLLHUP | POLLERR},
                                       {write_set, POLLOUT, POLLOUT | POLLERR},
                                       {exception_set, POLLPRI, POLLPRI}}};
  std::vector<pollfd> descriptors = list_selected_descriptors(descriptor_limit, sets);
  if (wait_for_events(descriptors, deadline, signal_mask) < 0) return -1;
  int ready_count = 0;
  for (const pollfd& descriptor : descriptors) {
    if ((descriptor.revents & POLLNVAL) != 0) return fail_with_errno(EBADF);
    for (const SelectSet& set : sets) {
      if ((descriptor.events & set.requested_event) == 0) continue;
      if ((descriptor.revents & set.reported_events) != 0) {
        ++ready_count;
      } else {
        FD_CLR(descriptor.fd, set.descriptors);
      }
    }
  }
  return ready_count;
}

}  // namespace

SYNCTREE_INTERPOSE int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout,
                             const sigset_t* signal_mask) {
  return wait_for_events({descriptors, count}, compute_deadline(timeout), signal_mask);
}

SYNCTREE_INTERPOSE int poll(pollfd* descriptors, nfds_t count, int timeout_ms) {
  return wait_for_events({descriptors, count}, compute_deadline(timeout_ms), nullptr);
}

// Programs built with _FORTIFY_SOURCE call the `_chk` variants.
SYNCTREE_INTERPOSE int __ppoll_chk(pollfd* descriptors, nfds_t count, const timespec* timeout,
                                   const sigset_t* signal_mask, std::size_t /*buffer_size*/) {
  return lab::ppoll(descriptors, count, timeout, signal_mask);
}

SYNCTREE_INTERPOSE int __poll_chk(pollfd* descriptors, nfds_t count, int timeout_ms,
                                  std::size_t /*buffer_size*/) {
  return lab::poll(descriptors, count, timeout_ms);
}

SYNCTREE_INTERPOSE int pselect(int descriptor_limit, fd_set* read_set, fd_set* write_set,
                               fd_set* exception_set, const timespec* timeout,
                               const sigset_t* signal_mask) {
  return select_descriptors(descriptor_limit, read_set, write_set, exception_set,
                            compute_deadline(timeout), signal_mask);
}

SYNCTREE_INTERPOSE int select(int descriptor_limit, fd_set* read_set, fd_set* write_set,
                              fd_set* exception_set, timeval* timeout) {
  timespec precise_timeout{};
  if (timeout != nullptr) TIMEVAL_TO_TIMESPEC(timeout, &precise_timeout);
  const ScenarioTime deadline = compute_deadline(timeout != nullptr ? &precise_timeout : nullptr);
  const int result =
      select_descriptors(descriptor_limit, read_set, write_set, exception_set, deadline, nullptr);
  // Linux reports the remaining time, and chronyd uses it to detect clock steps.
  if (timeout != nullptr) {
    *timeout = to_timeval(std::clamp(deadline - get_device().read_true_time(), Duration{},
                                     to_duration(precise_timeout)));
  }
  return result;
}

}  // namespace synctree::lab
