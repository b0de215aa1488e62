#include "lab/simulator/shard.hpp"

namespace synctree::lab {
namespace {

/// A smaller network stays in the cache.
constexpr std::size_t kMinPrefetchNodeCount = 200;

}  // namespace

Shard::Shard(const SimulationContext& context, const ShardPlan& plan)
    : network_(context.network),
      kind_(plan.kind),
      uses_prefetch_(context.scenario.nodes.size() >= kMinPrefetchNodeCount),
      due_times_(plan.nodes.size()) {
  members_.reserve(plan.nodes.size());
  for (const NodeIndex node : plan.nodes) {
    members_.push_back({node, std::make_unique<Host>(context, node, outbox_, prefetcher_)});
  }
}

void Shard::run_window(TimeSpan window) {
  ScratchVector<std::uint32_t> indices(members_.size(), boost::container::default_init);
  std::size_t due_count = 0;
  for (std::uint32_t index = 0; index < indices.size(); ++index) {
    const bool has_input =
        kind_ == ShardKind::kServers && network_.has_datagrams(members_[index].node);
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
    members_[index].host->get_port().prefetch_queue();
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

// A host's state has left the cache since it last ran. Its object is loaded two hosts ahead, and
// the memory that the object points to one host ahead.
void Shard::prefetch_hosts(std::span<const std::uint32_t> member_indices) {
  if (member_indices.empty()) return;
  LineRange second_range;
  if (member_indices.size() > 1) {
    Host& second = *members_[member_indices[1]].host;
    second.get_port().prefetch_datagrams();
    second_range = LineRange::from_addresses(&second, &second + 1);
  }
  Host& first = *members_[member_indices[0]].host;
  first.get_port().prefetch_peers();
  prefetcher_.set_ranges(second_range, first.get_working_set().get_ranges());
}

void Shard::run_hosts(std::span<const std::uint32_t> member_indices, TimeSpan window) {
  if (!uses_prefetch_) {
    for (const std::uint32_t index : member_indices) {
      due_times_[index] = members_[index].host->run_window(window);
    }
    return;
  }
  Host& first = *members_[member_indices[0]].host;
  prefetch_object(first);
  first.get_port().prefetch_datagrams();
  prefetch_hosts(member_indices);
  for (std::size_t position = 0; position < member_indices.size(); ++position) {
    prefetcher_.load_remainder();
    prefetch_hosts(member_indices.subspan(position + 1));
    Host& host = *members_[member_indices[position]].host;
    due_times_[member_indices[position]] = host.run_window(window);
    host.update_working_set();
  }
}

void Shard::finish_run(ScenarioTime end_time) {
  for (const Member& member : members_) member.host->finish_run(end_time);
}

}  // namespace synctree::lab
