#include "lab/simulator/window_scheduler.hpp"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/atomic/detail/pause.hpp>
#include <thread>

#include "core/prefetch.hpp"

namespace synctree::lab {
namespace {

/// Tens of microseconds. A longer spin gains nothing on idle cores, and on busy ones it takes the
/// core that a preempted task needs.
constexpr unsigned kSpinCount = 500;
constexpr Duration kSleepDuration = 50us;

struct alignas(kCacheLineSize) Counter : std::atomic<std::size_t> {};

/// A thread claims only a task that is ready, so a waiting thread that sleeps or is preempted
/// delays no other.
class TaskQueue {
 public:
  TaskQueue(const ShardPlan& plan, std::size_t window_count, const WindowScheduler::Task& task)
      : task_(task),
        server_shard_count_(plan.server_shard_count),
        radio_shard_count_(plan.shards.size() - server_shard_count_),
        shards_(plan.shards.size()),
        windows_(window_count) {}

  /// A server runs in almost every window, so it stays in the cache if one thread keeps it.
  void run_tasks(std::size_t thread_index) {
    unsigned idle_count = 0;
    while (!has_failed_ && !is_finished(windows_.size())) {
      if ((thread_index < server_shard_count_ && try_server_shard(thread_index)) ||
          try_radio_shard() || try_any_server_shard()) {
        idle_count = 0;
      } else if (++idle_count < kSpinCount) {
        boost::atomics::detail::pause();
      } else {
        std::this_thread::sleep_for(kSleepDuration);
      }
    }
  }

 private:
  struct ShardProgress {
    Counter claimed_window_count;   ///< Only of a server shard.
    Counter finished_window_count;  ///< Only of a radio shard.
  };

  /// The shards that have finished one window.
  struct WindowProgress {
    Counter radio_shard_count;
    Counter server_shard_count;
  };

  [[nodiscard]] bool have_servers_finished(std::size_t window_count) const {
    return window_count == 0 ||
           windows_[window_count - 1].server_shard_count == server_shard_count_;
  }

  [[nodiscard]] bool is_finished(std::size_t window_count) const {
    return window_count == 0 ||
           (have_servers_finished(window_count) &&
            windows_[window_count - 1].radio_shard_count == radio_shard_count_);
  }

  // Each `try_` method returns false if its task was not ready.
  bool try_server_shard(std::size_t shard_index) {
    Counter& claimed_count = shards_[shard_index].claimed_window_count;
    std::size_t window_index = claimed_count;
    if (window_index == windows_.size() || !is_finished(window_index)) return false;
    if (claimed_count.compare_exchange_strong(window_index, window_index + 1)) {
      run_task(shard_index, window_index);
      ++windows_[window_index].server_shard_count;
    }
    return true;
  }

  bool try_any_server_shard() {
    for (std::size_t index = 0; index < server_shard_count_; ++index) {
      if (try_server_shard(index)) return true;
    }
    return false;
  }

  bool try_radio_shard() {
    std::size_t task_index = next_radio_task_index_;
    if (task_index == radio_shard_count_ * windows_.size()) return false;
    const std::size_t shard_index = server_shard_count_ + task_index % radio_shard_count_;
    const std::size_t window_index = task_index / radio_shard_count_;
    if (!have_servers_finished(window_index) ||
        shards_[shard_index].finished_window_count < window_index)
      return false;
    if (next_radio_task_index_.compare_exchange_strong(task_index, task_index + 1)) {
      run_task(shard_index, window_index);
      shards_[shard_index].finished_window_count.store(window_index + 1, std::memory_order_release);
      ++windows_[window_index].radio_shard_count;
    }
    return true;
  }

  void run_task(std::size_t shard_index, std::size_t window_index) try {
    task_(shard_index, window_index);
  } catch (...) {
    has_failed_ = true;
    throw;
  }

  Counter next_radio_task_index_;
  const WindowScheduler::Task& task_;
  std::size_t server_shard_count_;
  std::size_t radio_shard_count_;
  std::vector<ShardProgress> shards_;
  std::vector<WindowProgress> windows_;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace

void WindowScheduler::visit_shards(const std::function<void(std::size_t)>& visit) {
  arena_.execute([&] { tbb::parallel_for(std::size_t{0}, plan_.shards.size(), visit); });
}

void WindowScheduler::run_windows(std::size_t window_count, const Task& task) {
  // The windows of a small network are so short that the queue's atomic operations would count.
  if (thread_count_ == 1) {
    for (std::size_t window_index = 0; window_index < window_count; ++window_index) {
      for (std::size_t index = 0; index < plan_.shards.size(); ++index) task(index, window_index);
    }
    return;
  }
  TaskQueue queue(plan_, window_count, task);
  arena_.execute(
      [&] { tbb::parallel_for(0, thread_count_, [&](int index) { queue.run_tasks(index); }); });
}

}  // namespace synctree::lab
