#include "lab/simulator/shard.hpp"

namespace synctree::lab {
namespace {

/// A smaller network stays in the cache.
constexpr std::size_t kMinPrefetchNodeCount = 200;

}  // namespace

Shard::Shard(const SimulationContext& context, std::span<const NodeIndex> nodes)
    : network_(context.network),
      has_servers_(context.scenario.nodes[nodes.front()].role != Role::kRadio),
      uses_prefetch_(context.scenario.nodes.size() >= kMinPrefetchNodeCount),
      due_times_(nodes.size()) {
  members_.reserve(nodes.size());
  for (const NodeIndex node : nodes) {
    members_.push_back({node, std::make_unique<Host>(context, node, outbox_, prefetcher_)});
  }
}

void Shard::run_window(TimeSpan window) {
  ScratchVector<std::uint32_t> indices(members_.size(), boost::container::default_init);
  std::size_t due_count = 0;
  for (std::uint32_t index = 0; index < indices.size(); ++index) {
    const bool has_input = has_servers_ && network_.has_datagrams(members_[index].node);
    indices[due_count] = index;
    // A branch would be mispredicted for every radio that is due.
    due_count += static_cast<std::size_t>(has_input || due_times_[index] < window.end);
  }
  if (due_count == 0) return;
  collect_datagrams({indices.data(), due_count});
  run_hosts({indices.data(), due_count}, window);
  network_.send_datagrams(outbox_, window.end);
}

void Shard::collect_datagrams(std::span<const std::uint32_t> member_indices) {
  for (const std::uint32_t index : member_indices) {
    network_.prefetch_mailbox(members_[index].node);
    members_[index].host->prefetch_queue();
  }
  // Traverses all lists breadth first, so that their cache misses overlap.
  ScratchVector<std::pair<Host*, Datagram*>> entries;
  const auto append_entry = [&](Host* host, Datagram* datagram) {
    if (datagram == nullptr) return;
    prefetch_object(datagram->next);
    entries.emplace_back(host, datagram);
  };
  for (const std::uint32_t index : member_indices) {
    append_entry(members_[index].host.get(), network_.collect_datagrams(members_[index].node));
  }
  for (std::size_t visited_count = 0; visited_count < entries.size();) {
    const auto [host, datagram] = entries[visited_count++];
    append_entry(host, datagram->next);
    host->get_port().enqueue_datagram(DatagramPointer(datagram));
  }
}

// A host's state has left the cache since it last ran, so it is loaded during the previous host's
// run.
void Shard::run_hosts(std::span<const std::uint32_t> member_indices, TimeSpan window) {
  if (!uses_prefetch_) {
    for (const std::uint32_t index : member_indices) {
      due_times_[index] = members_[index].host->run_window(window);
    }
    return;
  }
  const auto prefetch_list = [&](std::size_t position) {
    if (position >= member_indices.size()) return;
    const auto ranges = members_[member_indices[position]].host->get_working_set();
    if (!ranges.empty()) prefetch_bytes(std::as_bytes(ranges));
  };
  const auto schedule_prefetch = [&](std::size_t position) {
    if (position == member_indices.size()) return;
    Host& host = *members_[member_indices[position]].host;
    prefetch_list(position + 1);
    host.get_port().prefetch_datagrams();
    prefetcher_.set_ranges(host.get_working_set());
  };
  prefetch_list(0);
  schedule_prefetch(0);
  for (std::size_t position = 0; position < member_indices.size(); ++position) {
    prefetcher_.load_remainder();
    schedule_prefetch(position + 1);
    Host& host = *members_[member_indices[position]].host;
    due_times_[member_indices[position]] = host.run_window(window);
    host.update_working_set();
  }
}

void Shard::finish_run(ScenarioTime end_time) {
  for (const Member& member : members_) member.host->finish_run(end_time);
}

}  // namespace synctree::lab
