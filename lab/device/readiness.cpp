#include "lab/device/readiness.hpp"

#include <boost/container/small_vector.hpp>

#include "lab/device/descriptor_table.hpp"
#include "lab/device/host_calls.hpp"
#include "lab/device/simulated_socket.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kInlineDescriptorCount = 16;

/// Sets `revents` of the simulated sockets. Returns when the first of them is or becomes ready.
ScenarioTime poll_simulated_sockets(std::span<pollfd> descriptors) {
  SimulatedSocket::receive_bundles();
  ScenarioTime ready_time = kNever;
  for (pollfd& descriptor : descriptors) {
    SimulatedSocket* socket = find_bound_socket(descriptor.fd);
    if (socket == nullptr) continue;
    const SocketReadiness readiness = socket->poll_events(descriptor.events);
    descriptor.revents = readiness.events;
    ready_time = std::min(ready_time, readiness.events != 0 ? ScenarioTime{} : readiness.next_time);
  }
  return ready_time;
}

bool is_simulated(const pollfd& descriptor) { return find_bound_socket(descriptor.fd) != nullptr; }

}  // namespace

ScenarioTime compute_deadline(const timespec* timeout) {
  if (timeout == nullptr || timeout->tv_sec >= kNever / 1s) return kNever;
  return get_device().read_true_time() + get_device().to_true_duration(to_duration(*timeout));
}

ScenarioTime compute_deadline(int timeout_ms) {
  const timespec timeout = to_timespec(std::chrono::milliseconds{timeout_ms});
  return compute_deadline(timeout_ms < 0 ? nullptr : &timeout);
}

int poll_host(std::span<pollfd> descriptors, ScenarioTime deadline, const sigset_t* signal_mask) {
  SimulatedSocket::send_bundles();
  const timespec timeout =
      to_timespec(std::max(deadline - get_device().read_true_time(), Duration{}));
  return SYNCTREE_HOST(ppoll)(descriptors.data(), descriptors.size(),
                              deadline >= kNever ? nullptr : &timeout, signal_mask);
}

int wait_for_events(std::span<pollfd> descriptors, ScenarioTime deadline,
                    const sigset_t* signal_mask) {
  if (std::ranges::none_of(descriptors, is_simulated)) {
    return poll_host(descriptors, deadline, signal_mask);
  }
  // Input on a host socket ends the wait, so that the next iteration computes its arrival time.
  boost::container::small_vector<pollfd, kInlineDescriptorCount> host_descriptors(
      descriptors.begin(), descriptors.end());
  for (pollfd& descriptor : host_descriptors) {
    if (const SimulatedSocket* socket = find_bound_socket(descriptor.fd)) {
      descriptor.fd = socket->get_host_descriptor();
    }
  }
  while (true) {
    const bool is_expired = get_device().read_true_time() >= deadline;
    const ScenarioTime wake_time = std::min(poll_simulated_sockets(descriptors), deadline);
    if (poll_host({host_descriptors.data(), host_descriptors.size()}, wake_time, signal_mask) < 0) {
      return -1;
    }
    int ready_count = 0;
    for (std::size_t index = 0; index < descriptors.size(); ++index) {
      pollfd& descriptor = descriptors[index];
      if (!is_simulated(descriptor)) descriptor.revents = host_descriptors[index].revents;
      if (descriptor.revents != 0) ++ready_count;
    }
    if (ready_count > 0 || is_expired) return ready_count;
  }
}

}  // namespace synctree::lab
