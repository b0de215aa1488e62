#include "lab/simulator/window_scheduler.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <stdexcept>
#include <thread>

namespace synctree::lab {
namespace {

constexpr int kThreadCount = 4;
constexpr std::size_t kWindowCount = 500;
constexpr std::size_t kShardCount = 6;
constexpr std::size_t kServerShardCount = 2;

ShardPlan make_plan() {
  return {std::vector<std::vector<NodeIndex>>(kShardCount), kServerShardCount};
}

TEST(WindowScheduler, RunsEachTaskOnceAndAfterItsDependencies) {
  const ShardPlan plan = make_plan();
  std::vector<std::atomic<std::size_t>> finished_counts(kShardCount);
  const auto task = [&](std::size_t shard_index, std::size_t window_index) {
    EXPECT_EQ(finished_counts[shard_index], window_index);
    for (std::size_t sender = 0; sender < kShardCount; ++sender) {
      const bool can_send = std::min(sender, shard_index) < kServerShardCount;
      EXPECT_GE(finished_counts[sender], can_send ? window_index : 0);
    }
    // Each shard in turn is the slow one.
    if (window_index % kShardCount == shard_index) std::this_thread::sleep_for(200us);
    ++finished_counts[shard_index];
  };
  WindowScheduler(kThreadCount, plan).run_windows(kWindowCount, task);
  for (const auto& count : finished_counts) EXPECT_EQ(count, kWindowCount);
}

TEST(WindowScheduler, StopsAtTheExceptionOfATaskAndRethrowsIt) {
  const auto task = [](std::size_t shard_index, std::size_t window_index) {
    EXPECT_LT(window_index, 12);
    if (shard_index == 0 && window_index == 10) throw std::length_error("task failed");
  };
  const ShardPlan plan = make_plan();
  WindowScheduler scheduler(kThreadCount, plan);
  EXPECT_THROW(scheduler.run_windows(kWindowCount, task), std::length_error);
}

}  // namespace
}  // namespace synctree::lab
