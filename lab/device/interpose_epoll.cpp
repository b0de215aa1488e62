// Replaces epoll(7). Watches of simulated sockets stay in the device and are level-triggered, so a
// program that asks for EPOLLET gets extra events but misses none.
#include <sys/epoll.h>

#include <map>
#include <mutex>
#include <vector>

#include "lab/device/descriptor_table.hpp"
#include "lab/device/host_calls.hpp"
#include "lab/device/readiness.hpp"

namespace synctree::lab {
namespace {

class WatchRegistry {
 public:
  int control_watch(int epoll_descriptor, int operation, int socket, const epoll_event* event) {
    const std::scoped_lock lock(mutex_);
    const bool exists = watches_.contains({epoll_descriptor, socket});
    if (exists == (operation == EPOLL_CTL_ADD)) return fail_with_errno(exists ? EEXIST : ENOENT);
    if (operation == EPOLL_CTL_DEL) {
      watches_.erase({epoll_descriptor, socket});
    } else {
      watches_[{epoll_descriptor, socket}] = {*event};
    }
    return 0;
  }

  void remove_descriptor(int descriptor) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(watches_, [descriptor](const auto& watch) {
      return watch.first.first == descriptor || watch.first.second == descriptor;
    });
  }

  std::vector<pollfd> list_sockets(int epoll_descriptor) {
    const std::scoped_lock lock(mutex_);
    std::vector<pollfd> sockets;
    for (const auto& [key, watch] : watches_) {
      if (key.first != epoll_descriptor || !watch.is_armed) continue;
      // The low bits of the EPOLL and POLL event masks are equal.
      sockets.push_back({key.second, static_cast<std::int16_t>(watch.event.events)});
    }
    return sockets;
  }

  /// Fills a prefix of `events` from the ready `sockets`, and returns its size.
  int collect_events(int epoll_descriptor, std::span<const pollfd> sockets,
                     std::span<epoll_event> events) {
    const std::scoped_lock lock(mutex_);
    int count = 0;
    for (const pollfd& socket : sockets) {
      const auto position = watches_.find({epoll_descriptor, socket.fd});
      if (socket.revents == 0 || position == watches_.end() || count == std::ssize(events)) {
        continue;
      }
      Watch& watch = position->second;
      events[count++] = {static_cast<std::uint16_t>(socket.revents), watch.event.data};
      watch.is_armed = (watch.event.events & EPOLLONESHOT) == 0;
    }
    return count;
  }

 private:
  struct Watch {
    epoll_event event{};
    bool is_armed = true;
  };

  std::mutex mutex_;
  std::map<std::pair<int, int>, Watch> watches_;  ///< By epoll instance and socket.
};

/// Null until the first use, so that close(2) takes no lock in other programs.
constinit std::atomic<WatchRegistry*> active_registry;

WatchRegistry& get_registry() {
  static WatchRegistry* const registry = active_registry = new WatchRegistry;
  return *registry;
}

int wait_for_epoll_events(int epoll_descriptor, epoll_event* events, int capacity,
                          ScenarioTime deadline, const sigset_t* signal_mask) {
  if (capacity <= 0) return fail_with_errno(EINVAL);
  while (true) {
    std::vector<pollfd> descriptors = get_registry().list_sockets(epoll_descriptor);
    descriptors.push_back({epoll_descriptor, POLLIN});
    const int ready_count = wait_for_events(descriptors, deadline, signal_mask);
    if (ready_count <= 0) return ready_count;
    int count = 0;
    if (descriptors.back().revents != 0) {
      count = SYNCTREE_HOST(epoll_wait)(epoll_descriptor, events, capacity, 0);
      if (count < 0) return count;
    }
    count += get_registry().collect_events(epoll_descriptor, descriptors,
                                           {events + count, events + capacity});
    if (count > 0) return count;
  }
}

}  // namespace

void remove_epoll_watches(int descriptor) {
  if (WatchRegistry* registry = active_registry) registry->remove_descriptor(descriptor);
}

SYNCTREE_INTERPOSE int epoll_ctl(int epoll_descriptor, int operation, int descriptor,
                                 epoll_event* event) noexcept {
  if (socket_table.find_entry(descriptor) == nullptr) {
    return SYNCTREE_HOST(epoll_ctl)(epoll_descriptor, operation, descriptor, event);
  }
  return get_registry().control_watch(epoll_descriptor, operation, descriptor, event);
}

SYNCTREE_INTERPOSE int epoll_pwait2(int epoll_descriptor, epoll_event* events, int capacity,
                                    const timespec* timeout, const sigset_t* signal_mask) {
  return wait_for_epoll_events(epoll_descriptor, events, capacity, compute_deadline(timeout),
                               signal_mask);
}

SYNCTREE_INTERPOSE int epoll_pwait(int epoll_descriptor, epoll_event* events, int capacity,
                                   int timeout_ms, const sigset_t* signal_mask) {
  return wait_for_epoll_events(epoll_descriptor, events, capacity, compute_deadline(timeout_ms),
                               signal_mask);
}

SYNCTREE_INTERPOSE int epoll_wait(int epoll_descriptor, epoll_event* events, int capacity,
                                  int timeout_ms) {
  return lab::epoll_pwait(epoll_descriptor, events, capacity, timeout_ms, nullptr);
}

}  // namespace synctree::lab
