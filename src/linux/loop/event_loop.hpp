// A single-threaded loop of timers and file descriptors.
#pragma once

#include <poll.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "linux/posix_clock.hpp"

namespace synctree {

class Timer;
struct PacketBuffers;

/// Not thread-safe. An exception from a callback propagates out of `run`.
class EventLoop {
 public:
  using Callback = std::function<void()>;

  /// Timers wake the loop at most once per `min_wake_interval`, so that many nodes share a wake-up.
  explicit EventLoop(Duration min_wake_interval = {});
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  /// Returns a loop for timers only, which shares this one's packet buffers. A callback of this
  /// loop runs it with `dispatch_timers`.
  [[nodiscard]] EventLoop create_nested_loop() const { return EventLoop(packet_buffers_); }

  void set_min_wake_interval(Duration interval) { min_wake_interval_ = interval; }

  /// Calls `callback` while the non-blocking `descriptor` has any of the poll(2) `events`, an
  /// error or a hang-up. Replaces an earlier watch. Any callback may add and remove any watch.
  void watch_descriptor(int descriptor, Callback callback, std::int16_t events = POLLIN);
  void unwatch_descriptor(int descriptor);

  /// Dispatches callbacks until one calls `stop`. The loop can then be run again.
  void run();
  void run_for(Duration duration);
  void stop() { stopped_ = true; }

  /// Runs the callbacks of the timers whose deadline is at most `now`, each at most once.
  void dispatch_timers(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return timer_heap_.empty() ? MonotonicTime::max() : timer_heap_[0].deadline;
  }

  /// Returns the scratch memory that all sockets on this loop share.
  [[nodiscard]] PacketBuffers& get_packet_buffers() { return *packet_buffers_; }

 private:
  friend class Timer;

  struct HeapEntry {
    MonotonicTime deadline;
    Timer* timer = nullptr;
  };

  explicit EventLoop(std::shared_ptr<PacketBuffers> buffers)
      : packet_buffers_(std::move(buffers)) {}

  void schedule_timer(Timer& timer, MonotonicTime deadline);
  void remove_timer(Timer& timer);
  void sift_entry(std::size_t index, HeapEntry entry);
  void poll_descriptors();

  Duration min_wake_interval_{};
  MonotonicTime dispatch_time_;
  bool stopped_ = false;
  std::vector<HeapEntry> timer_heap_;
  std::vector<pollfd> descriptors_;
  std::vector<std::shared_ptr<Callback>> descriptor_callbacks_;
  std::shared_ptr<PacketBuffers> packet_buffers_;
};

/// Destruction cancels the timer. It must not outlive its loop or be destroyed by its own callback.
class Timer {
 public:
  Timer(EventLoop& loop, EventLoop::Callback callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  /// Expires once, at or after `deadline`. Replaces the previous schedule.
  void set_deadline(MonotonicTime deadline);
  /// Expires every `period` from now on; missed expirations are skipped.
  void set_period(Duration period);
  void cancel();

 private:
  friend class EventLoop;
  static constexpr std::size_t kNotScheduled = SIZE_MAX;

  EventLoop& loop_;
  EventLoop::Callback callback_;
  Duration period_{};
  std::size_t heap_index_ = kNotScheduled;
};

}  // namespace synctree
