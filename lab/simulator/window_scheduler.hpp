// Runs shards through consecutive windows on several threads, without a barrier between windows.
#pragma once

#include <oneapi/tbb/task_arena.h>

#include <cstdint>
#include <functional>
#include <vector>

#include "lab/simulator/shard_plan.hpp"

namespace synctree::lab {

/// A shard starts a window once it, and every shard that can send to it, has finished the previous
/// one. Radios have no links to radios, so a radio shard waits only for the server shards.
class WindowScheduler {
 public:
  using Task = std::function<void(std::size_t shard_index, std::size_t window_index)>;

  /// `plan` must outlive the scheduler.
  WindowScheduler(int thread_count, const ShardPlan& plan)
      : plan_(plan), thread_count_(thread_count), arena_(thread_count) {}

  /// Calls `visit` once for each shard index, in parallel.
  void visit_shards(const std::function<void(std::size_t)>& visit);
  /// Calls `task` for each shard and each window index below `window_count`. Rethrows an exception
  /// of `task`.
  void run_windows(std::size_t window_count, const Task& task);

 private:
  const ShardPlan& plan_;
  int thread_count_;
  tbb::task_arena arena_;
};

}  // namespace synctree::lab
