#include "lab/simulator/window_scheduler.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <stdexcept>
#include <thread>

namespace synctree::lab {
namespace {

constexpr int kThreadCount = 4;
constexpr std::size_t kWindowCount = 500;

std::vector<ShardPlan> make_shards() {
  using enum ShardKind;
  return {{kRadios}, {kRadios}, {kServers}, {kServers}, {kRadios}, {kRadios}};
}

TEST(WindowScheduler, RunsEachTaskOnceAndAfterItsDependencies) {
  const std::vector<ShardPlan> shards = make_shards();
  std::vector<std::atomic<std::size_t>> finished_counts(shards.size());
  const auto task = [&](std::size_t shard_index, std::size_t window_index) {
    EXPECT_EQ(finished_counts[shard_index], window_index);
    for (std::size_t sender = 0; sender < shards.size(); ++sender) {
      const bool can_send = shards[sender].kind == ShardKind::kServers ||
                            shards[shard_index].kind == ShardKind::kServers;
      EXPECT_GE(finished_counts[sender], can_send ? window_index : 0);
    }
    // Each shard in turn is the slow one.
    if (window_index % shards.size() == shard_index) std::this_thread::sleep_for(200us);
    ++finished_counts[shard_index];
  };
  WindowScheduler(kThreadCount, shards).run_windows(kWindowCount, task);
  for (const auto& count : finished_counts) EXPECT_EQ(count, kWindowCount);
}

TEST(WindowScheduler, StopsAtTheExceptionOfATaskAndRethrowsIt) {
  const auto task = [](std::size_t shard_index, std::size_t window_index) {
    EXPECT_LT(window_index, 12);
    if (shard_index == 2 && window_index == 10) throw std::length_error("task failed");
  };
  WindowScheduler scheduler(kThreadCount, make_shards());
  EXPECT_THROW(scheduler.run_windows(kWindowCount, task), std::length_error);
}

}  // namespace
}  // namespace synctree::lab
