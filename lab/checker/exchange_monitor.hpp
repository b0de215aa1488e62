// Compares one node's published parent with the wire, and measures its exchange rates.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <optional>

#include "clock/clock_record.hpp"
#include "lab/checker/check_result.hpp"
#include "lab/checker/failure_log.hpp"
#include "lab/checker/network_history.hpp"

namespace synctree::lab {

class ExchangeMonitor {
 public:
  ExchangeMonitor(const Scenario& scenario, NodeIndex node);

  void observe_exchanges(NodeIndex server, std::uint32_t count) {
    for (Candidate& candidate : candidates_) {
      if (candidate.node == server) candidate.new_exchange_count += count;
    }
  }

  void observe_timeless_answer(NodeIndex server) {
    for (Candidate& candidate : candidates_) candidate.has_new_answer |= candidate.node == server;
  }

  /// Returns the number of exchanges with the active parent since the previous sample.
  std::uint32_t observe_sample(ScenarioTime time, const PublishedStatus& status,
                               FailureLog& failure_log);

  void observe_bounds(ScenarioTime time, const ClockReading& reading);

  /// The times at which this node's bounds justify a raised rate, its own or an ancestor's.
  [[nodiscard]] const SpanSet& get_need_spans() const { return need_spans_; }
  /// The lowest rate with an unchanged, reachable parent in any 5 s, over the configured rate.
  [[nodiscard]] const std::optional<Extremum>& get_min_rate_share() const { return min_share_; }
  /// The highest rate with all candidates together in any 10 s of lock, over the configured rate.
  /// Up to the highest survey rate for each link that needs a survey is left out, and for 120 s
  /// from each of `need_spans` so is the active parent's rate above the configured one.
  [[nodiscard]] std::optional<Extremum> find_max_rate_share(const NetworkHistory& history,
                                                            const SpanSet& need_spans) const;
  /// Empty in a scenario without a `reconfigure` event.
  [[nodiscard]] const ExchangeSeconds& get_exchange_seconds() const { return exchange_seconds_; }

  void transfer_members(auto& archive) {
    archive.transfer_values(min_share_, max_share_, peaks_, need_spans_, exchange_seconds_);
  }

 private:
  static constexpr std::chrono::seconds kMinRateWindow{5};
  static constexpr std::chrono::seconds kMaxRateWindow{10};

  struct Candidate {
    NodeIndex node = 0;
    std::uint32_t new_exchange_count = 0;
    ScenarioTime last_exchange_time = -kNever;
    bool has_new_answer = false;
  };

  /// Consecutive windows above the share that a node of this role may use without a survey.
  struct RatePeak {
    Span span;
    Extremum share;
    double unraised_share = 0;  ///< The highest with `raised_counts_` left out.
  };

  void close_second(ScenarioTime time);
  void record_total_share(const Extremum& share, double raised_share);

  const Scenario* scenario_;
  NodeIndex node_;
  NodeIndex parent_ = kNoNode;
  ScenarioTime locked_on_parent_since_{};
  ScenarioTime unlocked_time_{};  ///< Of the last sample without a lock.
  ScenarioTime second_end_ = 1s;
  ScenarioTime sample_second_{};  ///< The start of the second of the last sample.
  boost::container::small_vector<Candidate, 3> candidates_;
  /// Exchanges in each of the last seconds, newest first.
  std::array<std::uint32_t, kMinRateWindow.count()> active_counts_{};
  std::array<std::uint32_t, kMaxRateWindow.count()> total_counts_{};
  /// Those with the active parent, beyond the configured rate.
  std::array<float, kMaxRateWindow.count()> raised_counts_{};
  /// The time of the sample that closed each of the last seconds, newest first.
  std::array<ScenarioTime, kMaxRateWindow.count() + 1> close_times_{};
  std::optional<Extremum> min_share_;
  std::optional<Extremum> max_share_;  ///< Outside `peaks_`.
  std::vector<RatePeak> peaks_;
  SpanSet need_spans_;
  ScenarioTime need_second_ = -kNever;  ///< The start of the last second with a need.
  ExchangeSeconds exchange_seconds_;
};

}  // namespace synctree::lab
