#include "lab/checker/exchange_monitor.hpp"

#include <algorithm>
#include <numeric>

#include "lab/checker/event_lookup.hpp"
#include "lab/checker/surveys.hpp"

namespace synctree::lab {
namespace {

constexpr double kMaxRadioRateShare = 1.25;
constexpr double kMaxRelayRateShare = 2;
constexpr double kRelaySurveyRateHz = 128;
/// A bound needs more packets while its ratio to a limit is in this range.
constexpr Interval kNeedRatios{0.67, 2.5};
/// From the end of a need's last second until the last window with a raised rate has closed.
constexpr Duration kRateReturnTimeout = 119s;

template <typename Value, std::size_t Size>
void push_front(std::array<Value, Size>& values, Value value) {
  std::shift_right(values.begin(), values.end(), 1);
  values.front() = value;
}

/// Returns true if an event stops `node` or `parent`, or cuts their link, during `span`.
bool is_interrupted(const Scenario& scenario, NodeIndex node, NodeIndex parent, Span span) {
  for (const NodeIndex link_end : {node, parent}) {
    for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[link_end])) {
      const bool stops = event.action == EventAction::kCrash || event.action == EventAction::kPause;
      if (stops && intersects(span, Span(event.span.start, event.span.end))) return true;
    }
  }
  const std::optional<LinkIndex> link = scenario.find_link(node, parent);
  return !link || intersects(list_link_outages(scenario, *link), span);
}

}  // namespace

ExchangeMonitor::ExchangeMonitor(const Scenario& scenario, NodeIndex node)
    : scenario_(&scenario), node_(node) {
  for (const ParentLink& parent : scenario.nodes[node].parents) {
    candidates_.push_back({.node = parent.node});
  }
  if (has_config_edits(scenario)) exchange_seconds_.resize(candidates_.size());
}

std::uint32_t ExchangeMonitor::observe_sample(ScenarioTime time, const PublishedStatus& status,
                                              FailureLog& failure_log) {
  std::uint32_t active_count = 0;
  bool parent_confirmed = status.parent == kNoNode;
  const ScenarioTime second = std::chrono::floor<std::chrono::seconds>(time);
  const ScenarioTime previous_second = std::exchange(sample_second_, second);
  for (std::size_t index = 0; index < candidates_.size(); ++index) {
    Candidate& candidate = candidates_[index];
    const std::uint32_t count = std::exchange(candidate.new_exchange_count, 0);
    if (count > 0) candidate.last_exchange_time = time;
    const bool has_answer = std::exchange(candidate.has_new_answer, false) || count > 0;
    if (has_answer && !exchange_seconds_.empty()) {
      ParentSeconds& seconds = exchange_seconds_[index];
      seconds.answers += Span(second, second + 1s);
      // The checker also evaluates the updates between two samples, which can follow the exchange.
      if (count > 0) seconds.exchanges += Span(previous_second, second + 1s);
    }
    total_counts_.front() += count;
    if (candidate.node == status.parent) {
      active_count = count;
      parent_confirmed = time - candidate.last_exchange_time <= kTraceabilityWindow;
    } else if (status.has_weighted_standby(index) &&
               time - candidate.last_exchange_time > kTraceabilityWindow) {
      failure_log.record_failure(
          Promise::kTraceability, time,
          "has a weight on standby {} without an exchange on the wire in the last 2 s",
          get_node_name(*scenario_, candidate.node));
    }
  }
  if (!parent_confirmed) {
    failure_log.record_failure(
        Promise::kTraceability, time,
        "publishes parent {} without an exchange on the wire in the last 2 s",
        get_node_name(*scenario_, status.parent));
  }
  if (status.parent != parent_ || !status.is_locked()) locked_on_parent_since_ = time;
  if (!status.is_locked()) unlocked_time_ = time;
  parent_ = status.parent;
  active_counts_.front() += active_count;
  if (time >= second_end_) close_second(time);
  return active_count;
}

void ExchangeMonitor::observe_bounds(ScenarioTime time, const ClockReading& reading) {
  const bool has_need =
      reading.state == ClockState::kFreeRunning ||
      kNeedRatios.contains(reading.bound_ns / scenario_->phase_budget_ns) ||
      kNeedRatios.contains(reading.bound_ns / kUsableBoundNs) ||
      kNeedRatios.contains(reading.frequency_bound_ppb / kTransmitFrequencyBoundPpb);
  const ScenarioTime second = std::chrono::floor<std::chrono::seconds>(time);
  if (has_need && std::exchange(need_second_, second) != second)
    need_spans_ += Span(second, second + 1s);
}

void ExchangeMonitor::record_total_share(const Extremum& share, double raised_share) {
  if (share.value <=
      (scenario_->nodes[node_].role == Role::kRadio ? kMaxRadioRateShare : kMaxRelayRateShare)) {
    return update_maximum(max_share_, share);
  }
  if (peaks_.empty() || peaks_.back().span.upper() < close_times_[1]) {
    peaks_.push_back({{close_times_[1], share.time}, share});
  }
  RatePeak& peak = peaks_.back();
  peak = {{peak.span.lower(), share.time},
          share.value > peak.share.value ? share : peak.share,
          std::max(peak.unraised_share, share.value - raised_share)};
}

std::optional<Extremum> ExchangeMonitor::find_max_rate_share(const NetworkHistory& history,
                                                             const SpanSet& need_spans) const {
  std::optional<Extremum> maximum = max_share_;
  const bool is_radio = scenario_->nodes[node_].role == Role::kRadio;
  SpanSet raised_spans;
  for (const Span& need : need_spans)
    raised_spans += Span(need.lower(), need.upper() + kRateReturnTimeout);
  for (auto [span, share, unraised_share] : peaks_) {
    SpanSet surveys;
    double survey_rate_hz = 0;
    for (const ParentLink& parent : scenario_->nodes[node_].parents) {
      const SpanSet service = history.list_service_spans(node_, parent);
      SpanSet link_surveys;
      // A node starts a survey only once it has noticed the need, which can take one survey.
      const Duration lag = compute_survey_duration(*scenario_, parent.link) + kMaxRateWindow;
      for (const Span& survey : list_survey_spans(*scenario_, node_, parent, service)) {
        link_surveys += Span(survey.lower(), survey.upper() + lag);
      }
      if (intersects(link_surveys, span))
        survey_rate_hz += is_radio ? kSurveyRateHz : kRelaySurveyRateHz;
      surveys += link_surveys;
    }
    if (contains(raised_spans, span)) share.value = unraised_share;
    if (contains(surveys, span)) share.value -= survey_rate_hz / scenario_->get_rate_hz(node_);
    update_maximum(maximum, share);
  }
  return maximum;
}

void ExchangeMonitor::close_second(ScenarioTime time) {
  push_front(close_times_, time);
  const double rate_hz = scenario_->get_rate_hz(node_);
  const auto compute_share = [&](const auto& counts) {
    const double expected_count = rate_hz * to_seconds(time - close_times_[counts.size()]);
    return Extremum{std::reduce(counts.begin(), counts.end()) / expected_count, node_, time};
  };
  raised_counts_.front() = static_cast<float>(
      std::fdim(active_counts_.front(), rate_hz * to_seconds(time - close_times_[1])));
  // The second after a lock is left out: the standbys' grants are still being lowered.
  if (close_times_.back() > std::max(scenario_->warmup, unlocked_time_ + 1s))
    record_total_share(compute_share(total_counts_), compute_share(raised_counts_).value);
  // The first second with a parent is left out: the grant is still being raised to the full rate.
  const Span window(close_times_[active_counts_.size()], time);
  if (parent_ != kNoNode &&
      window.lower() >= std::max(scenario_->warmup, locked_on_parent_since_ + 1s)) {
    const Extremum share = compute_share(active_counts_);
    if ((!min_share_ || share.value < min_share_->value) &&
        !is_interrupted(*scenario_, node_, parent_, window)) {
      min_share_ = share;
    }
  }
  push_front(active_counts_, 0U);
  push_front(total_counts_, 0U);
  push_front(raised_counts_, 0.0F);
  second_end_ = std::chrono::floor<std::chrono::seconds>(time) + 1s;
}

}  // namespace synctree::lab
