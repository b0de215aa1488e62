#include "linux/loop/event_loop.hpp"

#include <algorithm>

#include "linux/udp/packet_buffers.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

EventLoop::EventLoop(Duration min_wake_interval)
    : min_wake_interval_(min_wake_interval),
      packet_buffers_(std::make_unique_for_overwrite<PacketBuffers>()) {}

EventLoop::~EventLoop() = default;

void EventLoop::watch_descriptor(int descriptor, Callback callback, std::int16_t events) {
  unwatch_descriptor(descriptor);
  const auto index = static_cast<std::size_t>(std::ranges::find(descriptors_, -1, &pollfd::fd) -
                                              descriptors_.begin());
  if (index == descriptors_.size()) {
    descriptors_.emplace_back();
    descriptor_callbacks_.emplace_back();
  }
  descriptors_[index] = {.fd = descriptor, .events = events};
  descriptor_callbacks_[index] = std::make_shared<Callback>(std::move(callback));
}

void EventLoop::unwatch_descriptor(int descriptor) {
  // The entry stays for reuse, so indices are stable during dispatch.
  const auto entry = std::ranges::find(descriptors_, descriptor, &pollfd::fd);
  if (entry == descriptors_.end()) return;
  *entry = {.fd = -1};
  descriptor_callbacks_[entry - descriptors_.begin()].reset();
}

void EventLoop::run() {
  stopped_ = false;
  while (!stopped_) {
    poll_descriptors();
    dispatch_timers(read_monotonic_time());
  }
}

void EventLoop::run_for(Duration duration) {
  Timer stop_timer(*this, [this] { stop(); });
  stop_timer.set_deadline(read_monotonic_time() + duration);
  run();
}

void EventLoop::poll_descriptors() {
  Duration timeout = 24h;
  if (!timer_heap_.empty()) {
    const auto wake_time = std::max(timer_heap_[0].deadline, dispatch_time_ + min_wake_interval_);
    timeout = std::clamp(wake_time - read_monotonic_time(), 0ns, timeout);
  }
  if (timeout == 0ns && descriptors_.empty()) return;
  const timespec relative_timeout = to_timespec(timeout);
  const int result = ::ppoll(descriptors_.data(), descriptors_.size(), &relative_timeout, nullptr);
  if (result == 0 || (result < 0 && errno == EINTR)) return;
  check_system_call(result, "ppoll");
  for (std::size_t index = 0; index < descriptors_.size() && !stopped_; ++index) {
    if (descriptors_[index].revents == 0) continue;
    // The copy keeps a callback that removes its own watch alive.
    const auto callback = descriptor_callbacks_[index];
    (*callback)();
  }
}

void EventLoop::dispatch_timers(MonotonicTime now) {
  dispatch_time_ = now;
  while (!stopped_ && !timer_heap_.empty() && timer_heap_[0].deadline <= dispatch_time_) {
    const auto [deadline, timer] = timer_heap_[0];
    if (const Duration period = timer->period_; period > 0ns) {
      schedule_timer(*timer, dispatch_time_ + period - (dispatch_time_ - deadline) % period);
    } else {
      remove_timer(*timer);
    }
    timer->callback_();
  }
}

void EventLoop::schedule_timer(Timer& timer, MonotonicTime deadline) {
  if (timer.heap_index_ == Timer::kNotScheduled) {
    timer.heap_index_ = timer_heap_.size();
    timer_heap_.emplace_back();
  }
  // A past deadline expires in the next iteration, so it cannot starve the other callbacks.
  sift_entry(timer.heap_index_, {std::max(deadline, dispatch_time_ + 1ns), &timer});
}

void EventLoop::remove_timer(Timer& timer) {
  const std::size_t index = std::exchange(timer.heap_index_, Timer::kNotScheduled);
  const HeapEntry last_entry = timer_heap_.back();
  timer_heap_.pop_back();
  if (index < timer_heap_.size()) sift_entry(index, last_entry);
}

void EventLoop::sift_entry(std::size_t index, HeapEntry entry) {
  const auto move_entry_from = [&](std::size_t source_index) {
    timer_heap_[index] = timer_heap_[source_index];
    timer_heap_[index].timer->heap_index_ = index;
    index = source_index;
  };
  while (index > 0 && entry.deadline < timer_heap_[(index - 1) / 2].deadline) {
    move_entry_from((index - 1) / 2);
  }
  const std::size_t size = timer_heap_.size();
  for (std::size_t child = 2 * index + 1; child < size; child = 2 * index + 1) {
    if (child + 1 < size && timer_heap_[child + 1].deadline < timer_heap_[child].deadline) ++child;
    if (entry.deadline <= timer_heap_[child].deadline) break;
    move_entry_from(child);
  }
  timer_heap_[index] = entry;
  entry.timer->heap_index_ = index;
}

Timer::Timer(EventLoop& loop, EventLoop::Callback callback)
    : loop_(loop), callback_(std::move(callback)) {}

void Timer::set_deadline(MonotonicTime deadline) {
  period_ = 0ns;
  loop_.schedule_timer(*this, deadline);
}

void Timer::set_period(Duration period) {
  period_ = period;
  loop_.schedule_timer(*this, read_monotonic_time() + period);
}

void Timer::cancel() {
  if (heap_index_ != kNotScheduled) loop_.remove_timer(*this);
}

}  // namespace synctree
