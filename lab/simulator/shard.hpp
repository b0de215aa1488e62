// A group of hosts that one thread advances through a window.
#pragma once

#include <memory>
#include <vector>

#include "lab/simulator/host.hpp"

namespace synctree::lab {

class alignas(kCacheLineSize) Shard {
 public:
  /// `nodes` are all radios or all servers, and not empty.
  Shard(const SimulationContext& context, std::span<const NodeIndex> nodes);

  void run_window(TimeSpan window);
  void finish_run(ScenarioTime end_time);

 private:
  struct Member {
    NodeIndex node;
    std::unique_ptr<Host> host;
  };

  /// On the stack, because the shard's own memory was last written by another thread.
  template <typename Value>
  using ScratchVector = boost::container::small_vector<Value, 512>;

  void collect_datagrams(std::span<const std::uint32_t> member_indices);
  void run_hosts(std::span<const std::uint32_t> member_indices, TimeSpan window);

  Network& network_;
  bool has_servers_;
  bool uses_prefetch_;
  Outbox outbox_;
  Prefetcher prefetcher_;
  std::vector<Member> members_;
  /// By member. About one radio in 16 is due in a window, so a scan costs less than a heap.
  std::vector<ScenarioTime> due_times_;
};

}  // namespace synctree::lab
