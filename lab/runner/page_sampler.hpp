// Threads that sample the clock page of each node of this host at 16 Hz or more, at random phase.
#pragma once

#include <deque>
#include <future>

#include "lab/runner/page_observer.hpp"

namespace synctree::lab {

inline constexpr double kMinSampleRateHz = 16;

class PageSampler {
 public:
  explicit PageSampler(const RunContext& context);
  PageSampler(const PageSampler&) = delete;
  PageSampler& operator=(const PageSampler&) = delete;
  ~PageSampler() { stop_requested_ = true; }

  /// Sampling ends by itself at the end of the scenario.
  void start_sampling();
  /// Waits for the end of the scenario, and rethrows the error of a failed thread.
  [[nodiscard]] SamplingStatistics finish_sampling();

  // See `PageObserver`. Call these on the thread that calls `finish_sampling`.
  void remove_page(NodeIndex node) { find_observer(node).remove_page(removal_statistics_); }
  void record_file_replacement(NodeIndex node) { find_observer(node).record_file_replacement(); }
  void follow_file_replacement(NodeIndex node) {
    find_observer(node).follow_file_replacement(removal_statistics_);
  }

 private:
  [[nodiscard]] PageObserver& find_observer(NodeIndex node);
  [[nodiscard]] SamplingStatistics sample_nodes(NodeIndex first_index, NodeIndex node_count);

  const RunContext& context_;
  std::deque<PageObserver> observers_;  ///< In the order of `RunContext::nodes`.
  SamplingStatistics removal_statistics_;
  std::atomic<bool> stop_requested_{false};
  std::vector<std::future<SamplingStatistics>> threads_;  ///< Last, so that it is joined first.
};

}  // namespace synctree::lab
