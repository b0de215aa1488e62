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

/// About 10 µs. A longer spin gains nothing on idle cores, and on busy ones it takes the core that
/// a preempted task needs.
constexpr unsigned kSpinCount = 500;
constexpr Duration kSleepDuration = 50us;

struct alignas(kCacheLineSize) Counter : std::atomic<std::size_t> {};

/// Hands out the (window, shard) pairs in order. A thread claims only a task that is ready, so a
/// waiting thread that sleeps or is preempted delays no other.
class TaskQueue {
 public:
  TaskQueue(const std::vector<ShardKind>& kinds, std::size_t window_count)
      : kinds_(kinds),
        server_shard_count_(std::ranges::count(kinds, ShardKind::kServers)),
        task_count_(kinds.size() * window_count),
        finished_window_counts_(kinds.size()),
        windows_(window_count) {}

  void run_tasks(const WindowScheduler::Task& task) {
    for (std::size_t index = next_task_index_; index < task_count_; index = next_task_index_) {
      const std::size_t shard_index = index % kinds_.size();
      const std::size_t window_index = index / kinds_.size();
      wait_until_ready(shard_index, window_index);
      if (!next_task_index_.compare_exchange_strong(index, index + 1)) continue;
      try {
        task(shard_index, window_index);
      } catch (...) {
        next_task_index_.store(task_count_);
        finish_task(shard_index, window_index);
        throw;
      }
      finish_task(shard_index, window_index);
    }
  }

 private:
  /// The shards that have finished one window.
  struct WindowProgress {
    Counter radio_shard_count;
    Counter server_shard_count;
  };

  [[nodiscard]] bool is_ready(std::size_t shard_index, std::size_t window_index) const {
    if (window_index == 0) return true;
    const WindowProgress& previous = windows_[window_index - 1];
    if (previous.server_shard_count < server_shard_count_) return false;
    return kinds_[shard_index] == ShardKind::kServers
               ? previous.radio_shard_count == kinds_.size() - server_shard_count_
               : finished_window_counts_[shard_index] >= window_index;
  }

  void wait_until_ready(std::size_t shard_index, std::size_t window_index) const {
    for (unsigned attempt_count = 0; !is_ready(shard_index, window_index); ++attempt_count) {
      if (attempt_count < kSpinCount) {
        boost::atomics::detail::pause();
      } else {
        std::this_thread::sleep_for(kSleepDuration);
      }
    }
  }

  void finish_task(std::size_t shard_index, std::size_t window_index) {
    WindowProgress& progress = windows_[window_index];
    finished_window_counts_[shard_index].store(window_index + 1, std::memory_order_release);
    ++(kinds_[shard_index] == ShardKind::kServers ? progress.server_shard_count
                                                  : progress.radio_shard_count);
  }

  Counter next_task_index_;
  const std::vector<ShardKind>& kinds_;
  std::size_t server_shard_count_;
  std::size_t task_count_;
  std::vector<Counter> finished_window_counts_;  ///< By shard.
  std::vector<WindowProgress> windows_;
};

}  // namespace

WindowScheduler::WindowScheduler(int thread_count, const std::vector<ShardPlan>& shards)
    : kinds_(shards.size()), thread_count_(thread_count), arena_(thread_count) {
  std::ranges::transform(shards, kinds_.begin(), &ShardPlan::kind);
}

void WindowScheduler::visit_shards(const std::function<void(std::size_t)>& visit) {
  arena_.execute([&] { tbb::parallel_for(std::size_t{0}, kinds_.size(), visit); });
}

void WindowScheduler::run_windows(std::size_t window_count, const Task& task) {
  // The windows of a small network are so short that the queue's atomic operations would count.
  if (thread_count_ == 1) {
    for (std::size_t window_index = 0; window_index < window_count; ++window_index) {
      for (std::size_t index = 0; index < kinds_.size(); ++index) task(index, window_index);
    }
    return;
  }
  TaskQueue queue(kinds_, window_count);
  arena_.execute(
      [&] { tbb::parallel_for(0, thread_count_, [&](int /*unused*/) { queue.run_tasks(task); }); });
}

}  // namespace synctree::lab
