#include "lab/runner/page_sampler.hpp"

#include <thread>

#include "core/prefetch.hpp"
#include "lab/shared_state/true_time.hpp"

namespace synctree::lab {
namespace {

/// Keeps a thread's share of a core as low as a radio host's, so the scheduler treats them alike.
constexpr NodeIndex kNodesPerThread = 4000;
/// Each pass over the nodes takes a random time, so that samples cannot alias with clock updates.
constexpr Interval kPassDurationS{0.8 / kMinSampleRateHz, 0.96 / kMinSampleRateHz};
constexpr Duration kMinSleep = 2ms;
/// In nodes. Two samples take longer than a cache miss.
constexpr NodeIndex kPrefetchDistance = 2;

}  // namespace

PageSampler::PageSampler(const RunContext& context) : context_(context) {
  for (const NodeIndex node : context.nodes) observers_.emplace_back(context, node);
}

PageObserver& PageSampler::find_observer(NodeIndex node) {
  return observers_[std::ranges::lower_bound(context_.nodes, node) - context_.nodes.begin()];
}

void PageSampler::start_sampling() {
  const auto node_count = static_cast<NodeIndex>(observers_.size());
  for (NodeIndex first_index = 0; first_index < node_count; first_index += kNodesPerThread) {
    threads_.push_back(std::async(std::launch::async, &PageSampler::sample_nodes, this, first_index,
                                  std::min(kNodesPerThread, node_count - first_index)));
  }
}

SamplingStatistics PageSampler::finish_sampling() {
  SamplingStatistics total = removal_statistics_;
  for (std::future<SamplingStatistics>& thread : threads_) total.merge(thread.get());
  return total;
}

SamplingStatistics PageSampler::sample_nodes(NodeIndex first_index, NodeIndex node_count) {
  const ScenarioTime end_time = context_.scenario.duration;
  SamplingStatistics statistics;
  RandomStream random(derive_seed(derive_seed(context_.scenario.seed, "sampler"), first_index));
  ScenarioTime now = read_true_time(context_.state);
  // A late pass is not skipped, so the mean rate stays above `kMinSampleRateHz`.
  for (ScenarioTime pass_start{}; !stop_requested_;) {
    const Duration pass_duration = from_seconds(random.draw_uniform(kPassDurationS));
    for (NodeIndex index = 0; index < node_count; ++index) {
      const ScenarioTime due_time = pass_start + pass_duration * index / node_count;
      if (now < due_time) {
        std::this_thread::sleep_for(std::max(due_time - now, kMinSleep));
        now = read_true_time(context_.state);
      }
      const Duration lag = std::min(now, end_time) - std::max(due_time, kBootDuration);
      statistics.max_lag = std::max(statistics.max_lag, lag);
      if (to_seconds(lag) * kMinSampleRateHz > 1) ++statistics.late_sample_count;
      if (now >= end_time) return statistics;
      if (index + 2 * kPrefetchDistance < node_count) {
        prefetch_object(observers_[first_index + index + 2 * kPrefetchDistance]);
        observers_[first_index + index + kPrefetchDistance].prefetch_inputs();
      }
      now = observers_[first_index + index].sample_page(statistics);
    }
    pass_start += pass_duration;
  }
  return statistics;
}

}  // namespace synctree::lab
