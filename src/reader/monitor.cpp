// A descriptor that becomes readable when the clock's status changes. The daemon announces its
// changes through inotify. A timer covers those that the page makes by itself as it ages.
#include <sys/epoll.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <tuple>
#include <utility>

#include "reader/reader.hpp"

struct synctree_monitor {  // NOLINT(readability-identifier-naming): the C API names it.
  synctree_reader* reader = nullptr;
  int poll_descriptor = -1;
  int watch_descriptor = -1;
  int timer_descriptor = -1;
  std::optional<synctree_status> status;
  pid_t opener_pid = getpid();
  /// Counts the reads of all processes that share the descriptors after a fork.
  std::atomic<std::uint64_t>* shared_read_count = nullptr;
  std::uint64_t read_count = 0;  ///< `shared_read_count` after this process's last call.
};

namespace synctree {
namespace {

/// Such a failure normally ends within microseconds, and the daemon does not announce its end.
constexpr Duration kUnavailableRetryInterval = 10ms;

/// Also clears an earlier expiry.
bool set_timer(const synctree_monitor& monitor, Duration delay) {
  delay = std::max<Duration>(delay, 1us);
  const itimerspec value{.it_value = {delay / 1s, (delay % 1s).count()}};
  return timerfd_settime(monitor.timer_descriptor, 0, &value, nullptr) == 0;
}

bool open_descriptors(const char* page_path, synctree_monitor& monitor) {
  const auto add_descriptor = [&](int descriptor) {
    epoll_event event{.events = EPOLLIN};
    return descriptor >= 0 &&
           epoll_ctl(monitor.poll_descriptor, EPOLL_CTL_ADD, descriptor, &event) == 0;
  };
  monitor.poll_descriptor = epoll_create1(EPOLL_CLOEXEC);
  if (monitor.poll_descriptor < 0) return false;
  monitor.watch_descriptor = inotify_init1(IN_CLOEXEC | IN_NONBLOCK);
  if (!add_descriptor(monitor.watch_descriptor)) return false;
  monitor.timer_descriptor = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK);
  return add_descriptor(monitor.timer_descriptor) &&
         inotify_add_watch(monitor.watch_descriptor, page_path, IN_ATTRIB | IN_MODIFY) >= 0 &&
         set_timer(monitor, {});
}

bool map_read_count(synctree_monitor& monitor) {
  void* const memory = mmap(nullptr, sizeof *monitor.shared_read_count, PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return false;
  monitor.shared_read_count = new (memory) std::atomic<std::uint64_t>{};
  return true;
}

/// Returns false if this process inherited `monitor`, and another has read it since the fork or
/// this process's last call. That read consumed the events of both.
bool try_count_read(synctree_monitor& monitor) {
  const std::uint64_t count = monitor.shared_read_count->load();
  if (std::exchange(monitor.read_count, count) != count && getpid() != monitor.opener_pid)
    return false;
  monitor.read_count = ++*monitor.shared_read_count;
  return true;
}

/// Returns the time until the status can change without a notification.
Duration compute_timeout(const ClockPage& page, const PageSample& sample, ClockState state) {
  const ClockRecord& record = sample.record;
  const OscillatorTime now = sample.oscillator_time;
  OscillatorTime expiry = now + kMonitorInterval;
  if (page.records.get_generation() > sample.generation) {
    const std::optional<ClockRecord> next = page.records.read_record(sample.generation + 1);
    expiry = std::min(expiry, next ? next->activation_time : now);
  }
  if (state != ClockState::kLocked) return expiry - now;
  return std::min(std::min(expiry, record.lock_expiry) - now,
                  sample.compute_time_to_budget(record.phase_budget_ns));
}

auto get_fields(const synctree_status& status) {
  return std::tuple{status.read_result, status.state, status.reason, status.epoch,
                    status.grandmaster};
}

}  // namespace
}  // namespace synctree

synctree_result synctree_open_monitor(const char* page_path, synctree_monitor** monitor) {
  if (monitor == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  if (page_path == nullptr) page_path = SYNCTREE_DEFAULT_PAGE_PATH;
  *monitor = static_cast<synctree_monitor*>(std::malloc(sizeof(synctree_monitor)));
  if (*monitor == nullptr) return SYNCTREE_ERROR_SYSTEM;
  std::construct_at(*monitor);
  synctree_result result = synctree_open(page_path, &(*monitor)->reader);
  if (result == SYNCTREE_OK &&
      !(synctree::map_read_count(**monitor) && synctree::open_descriptors(page_path, **monitor))) {
    result = SYNCTREE_ERROR_SYSTEM;
  }
  if (result != SYNCTREE_OK) {
    const int error = errno;
    synctree_close_monitor(*monitor);
    *monitor = nullptr;
    errno = error;
  }
  return result;
}

int synctree_get_monitor_descriptor(const synctree_monitor* monitor) {
  return monitor != nullptr ? monitor->poll_descriptor : -1;
}

synctree_result synctree_read_monitor(synctree_monitor* monitor, synctree_status* status) {
  if (monitor == nullptr || status == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  if (!synctree::try_count_read(*monitor)) return SYNCTREE_ERROR_SHARED_MONITOR;
  // Notifications are drained before the page is read, so that none is lost.
  std::array<char, 16 * sizeof(inotify_event)> events{};
  while (read(monitor->watch_descriptor, events.data(), events.size()) > 0) {
  }
  const synctree::BusErrorScope scope;
  synctree::PageSample sample;
  *status = {.read_result = monitor->reader->clock.read_sample(sample)};
  synctree::Duration timeout = synctree::kMonitorInterval;
  if (status->read_result == SYNCTREE_OK) {
    const synctree::ClockReading reading = sample.compute_reading();
    status->grandmaster = reading.grandmaster;
    status->epoch = sample.record.epoch;
    status->state = static_cast<synctree_state>(reading.state);
    status->reason = static_cast<synctree_reason>(sample.compute_reason(reading));
    timeout = synctree::compute_timeout(*monitor->reader->page, sample, reading.state);
  } else if (status->read_result == SYNCTREE_ERROR_UNAVAILABLE) {
    timeout = synctree::kUnavailableRetryInterval;
  }
  const std::optional<synctree_status> previous = monitor->status;
  status->has_changed = static_cast<int>(!previous || synctree::get_fields(*previous) !=
                                                          synctree::get_fields(*status));
  monitor->status = *status;
  return synctree::set_timer(*monitor, timeout) ? SYNCTREE_OK : SYNCTREE_ERROR_SYSTEM;
}

void synctree_close_monitor(synctree_monitor* monitor) {
  if (monitor == nullptr) return;
  for (const int descriptor :
       {monitor->poll_descriptor, monitor->watch_descriptor, monitor->timer_descriptor}) {
    if (descriptor >= 0) close(descriptor);
  }
  if (monitor->shared_read_count != nullptr)
    munmap(monitor->shared_read_count, sizeof *monitor->shared_read_count);
  synctree_close(monitor->reader);
  std::free(monitor);
}
