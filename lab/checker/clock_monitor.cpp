#include "lab/checker/clock_monitor.hpp"

#include <algorithm>
#include <cmath>

#include "clock/published_clock.hpp"
#include "lab/checker/excuses.hpp"
#include "lab/model/addressing.hpp"
#include "lab/model/node_configuration.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

std::vector<ScenarioTime> list_discontinuities(const Scenario& scenario, NodeIndex node) {
  std::vector<ScenarioTime> times;
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    const bool is_reference_loss = event.action == EventAction::kReferenceLoss;
    if (is_silent_fault(event.action) || is_reference_loss || event.power_cycle ||
        event.action == EventAction::kLinkFlap) {
      times.insert(times.end(), {event.span.start, event.span.end});
    }
    if (is_reference_loss) times.push_back(compute_reference_return(event));
  }
  std::ranges::sort(times);
  return times;
}

/// Returns the widest bound with which a page of a healthy holdover may activate. Until then, the
/// set has aged at the steering limit.
double compute_max_healthy_bound_ns(const Scenario& scenario, NodeIndex node) {
  if (scenario.nodes[node].role != Role::kGrandmaster || !scenario.nodes[node].parents.empty())
    return INFINITY;
  const NodeConfig config = make_node_config(scenario, node, {});
  return config.healthy_holdover_ns + config.max_steering_ppb * to_seconds(kActivationDelay) +
         ClockRecord::kRoundingMarginNs;
}

/// The packet probe needs a server's error in each second.
Duration select_history_period(const Scenario& scenario, NodeIndex node) {
  const Duration period = compute_chart_period(scenario);
  return scenario.nodes[node].role == Role::kRadio ? period : std::min<Duration>(period, 1s);
}

}  // namespace

ClockMonitor::ClockMonitor(const Scenario& scenario, NodeIndex node)
    : scenario_(&scenario),
      has_steered_phc_(scenario.has_steered_phc(node)),
      max_healthy_bound_ns_(compute_max_healthy_bound_ns(scenario, node)),
      min_slack_ns_{INFINITY, node},
      max_error_ns_{-1, node},
      error_history_(select_history_period(scenario, node)),
      discontinuities_(list_discontinuities(scenario, node)),
      own_faults_(list_own_fault_spans(scenario, node)),
      oscillator_(describe_oscillator(scenario, node)),
      failure_log_(scenario, node) {}

std::optional<ScenarioTime> ClockMonitor::SampleInterval::to_true_time(OscillatorTime time) const {
  const Duration since_start = time - start.oscillator_time;
  const Duration until_end = end.oscillator_time - time;
  if (discontinuity) {
    if (since_start >= 0ns && start.time + since_start < *discontinuity) {
      return start.time + since_start;
    }
    if (until_end >= 0ns && end.time - until_end >= start.time) return end.time - until_end;
    return std::nullopt;
  }
  if (since_start < 0ns || until_end < 0ns) return std::nullopt;
  if (until_end == 0ns) return end.time;
  const double fraction = to_nanoseconds(since_start) / to_nanoseconds(since_start + until_end);
  return start.time + round_to_duration(fraction * to_nanoseconds(end.time - start.time));
}

void ClockMonitor::observe_sample(const ClockObservation& sample) {
  const SampleInterval interval{
      previous_, {sample.time, sample.oscillator_time}, find_discontinuity(sample)};
  apply_updates(interval);
  if (sample.power_cycle_count != power_cycle_count_) {
    power_cycle_count_ = sample.power_cycle_count;
    apply_power_cycle();
  }
  PublishedStatus status = sample.reading ? to_status(*sample.reading) : PublishedStatus{};
  if (sample.rejected_reading) {
    status = to_status(*sample.rejected_reading);
    status.is_locked_for_new_readers = status.is_locked();
    status.state.reset();
  }
  if (status != status_log_.get_current()) {
    if (record_ && sample.reading) log_expiries(*record_, interval, sample.oscillator_time);
    log_status(sample.time, status);
  }
  if (sample.reading) check_reading(sample.time, *sample.reading);
  // A new reader has no earlier read, so only `monotonic` and `slew` do not apply to its reading.
  if (sample.rejected_reading) check_error(sample.time, *sample.rejected_reading);
  if (const auto& reading = sample.reading ? sample.reading : sample.rejected_reading) {
    check_frequency(sample.time, sample.phc_adjustment_ppb.value_or(reading->frequency_ppb),
                    reading->frequency_bound_ppb);
  }
  previous_ = interval.end;
  ++sample_count_;
}

NodeRecord ClockMonitor::make_record(ScenarioTime end_time) const {
  NodeRecord record{.errors = error_history_.list_points()};
  if (max_error_ns_.value >= 0) record.max_abs_error_ns = max_error_ns_;
  status_log_.visit_segments({0s, end_time}, [&](const StatusSegment& segment, TimeSpan span) {
    const StatusChange change{span.start, segment.status.state, segment.status.parent};
    if (record.statuses.empty() || record.statuses.back().state != change.state ||
        record.statuses.back().parent != change.parent) {
      record.statuses.push_back(change);
    }
  });
  return record;
}

void ClockMonitor::apply_power_cycle() {
  has_locked_ = false;
  record_.reset();
  // The old page's records never activate. Those of the new page are still free-running.
  std::erase_if(pending_updates_,
                [](const PendingUpdate& update) { return update.record.has_locked; });
  const Duration allowed_step =
      round_to_duration(std::fmin(std::exchange(last_bound_ns_, 0), to_nanoseconds(kNever)));
  if (latest_published_time_) *latest_published_time_ -= allowed_step;
  if (latest_unexcused_time_ != ReferenceTime::min()) latest_unexcused_time_ -= allowed_step;
}

std::optional<ScenarioTime> ClockMonitor::find_discontinuity(const ClockObservation& sample) const {
  if (sample_count_ == 0) return previous_.time;
  const auto next = std::ranges::upper_bound(discontinuities_, previous_.time);
  if (next != discontinuities_.end() && *next <= sample.time) return *next;
  if (sample.power_cycle_count != power_cycle_count_) return sample.time;
  return std::nullopt;
}

PublishedStatus ClockMonitor::to_status(const ClockReading& reading) const {
  return {reading.state, find_node(*scenario_, reading.parent).value_or(kNoNode),
          find_node(*scenario_, reading.grandmaster).value_or(kNoNode), reading.weighted_standbys};
}

void ClockMonitor::apply_updates(const SampleInterval& interval) {
  // After a backward oscillator step, an active record may follow one that never activates.
  auto end = pending_updates_.end();
  while (end != pending_updates_.begin() &&
         std::prev(end)->record.activation_time > interval.end.oscillator_time) {
    --end;
  }
  for (auto update = pending_updates_.begin(); update != end; ++update) {
    apply_update(interval, *update);
    record_ = update->record;
  }
  pending_updates_.erase(pending_updates_.begin(), end);
}

ScenarioTime ClockMonitor::correct_interpolation(const SampleInterval& interval,
                                                 ScenarioTime time) {
  const ScenarioTime start = interval.start.time;
  const ScenarioTime end = interval.end.time;
  if (time == end) return time;
  const double start_ns = oscillator_.compute_phase_ns(start);
  const double phase_ns = oscillator_.compute_phase_ns(time);
  const double linear_ns = std::lerp(start_ns, oscillator_.compute_phase_ns(end),
                                     to_nanoseconds(time - start) / to_nanoseconds(end - start));
  return std::clamp(time - round_to_duration(phase_ns - linear_ns), start, end);
}

void ClockMonitor::apply_update(const SampleInterval& interval, const PendingUpdate& update) {
  const OscillatorTime activation_time = update.record.activation_time;
  std::optional<ScenarioTime> time = interval.to_true_time(activation_time);
  if (!time) return;
  const ClockReading after = update.record.compute_reading(activation_time);
  // The time of a steered PHC is known only from samples.
  if (interval.discontinuity || has_steered_phc_) {
    log_status(*time, to_status(after));
    return;
  }
  time = correct_interpolation(interval, *time);
  if (record_ && update.follows_previous) {
    ClockReading before = record_->compute_reading(activation_time);
    if (to_status(before) != status_log_.get_current()) {
      log_expiries(*record_, interval, activation_time);
    }
    record_->widen_reading(update.previous_jump_ns, before);
    check_reading(*time, before);
  }
  log_status(*time, to_status(after));
  check_reading(*time, after);
  // A slew can end before the next sample.
  check_frequency(*time, after.frequency_ppb, after.frequency_bound_ppb);
  ++update_count_;
}

void ClockMonitor::log_expiries(const ClockRecord& record, const SampleInterval& interval,
                                OscillatorTime end) {
  if (interval.discontinuity) return;
  const auto is_unchanged = [&](OscillatorTime time) {
    return to_status(record.compute_reading(time)) == status_log_.get_current();
  };
  OscillatorTime low = std::max(interval.start.oscillator_time, record.activation_time);
  while (low < end && is_unchanged(low) && !is_unchanged(end)) {
    OscillatorTime high = end;
    while (high - low > 1ns) {
      const OscillatorTime middle = low + (high - low) / 2;
      (is_unchanged(middle) ? low : high) = middle;
    }
    status_log_.append(interval.to_true_time(high).value_or(interval.end.time),
                       to_status(record.compute_reading(high)));
    low = high;
  }
}

void ClockMonitor::log_status(ScenarioTime time, const PublishedStatus& status) {
  if (status != status_log_.get_current()) status_log_.append(time, status);
}

void ClockMonitor::check_error(ScenarioTime time, const ClockReading& reading) {
  const bool is_free_running = reading.state == ClockState::kFreeRunning;
  const double error_ns = compute_error_ns(reading, time);
  const double abs_error_ns = std::abs(error_ns);
  if (std::isfinite(reading.bound_ns) ? abs_error_ns > reading.bound_ns : !is_free_running) {
    failure_log_.record_failure(Promise::kBound, time, "error {:.0f} ns, bound {:.1f} ns, {}",
                                error_ns, reading.bound_ns, to_string(reading.state));
    status_log_.record_bound_excess(time);
  }
  if (const double slack_ns = reading.bound_ns - abs_error_ns; slack_ns < min_slack_ns_.value) {
    min_slack_ns_ = {slack_ns, min_slack_ns_.node, time};
  }
  if (reading.state == ClockState::kLocked && abs_error_ns > scenario_->phase_budget_ns) {
    failure_log_.record_failure(Promise::kAccuracy, time, "locked with error {:.0f} ns", error_ns);
  }
}

// The page of a stopped daemon ages at the steering limit until its lease ends.
void ClockMonitor::check_healthy_holdover(ScenarioTime time, const ClockReading& reading) {
  const bool is_over_limit =
      reading.has_healthy_holdover && reading.bound_ns > max_healthy_bound_ns_;
  holdover_excess_start_ = is_over_limit ? std::min(holdover_excess_start_, time) : kNever;
  if (time - kTraceabilityWindow <= holdover_excess_start_) return;
  failure_log_.record_failure(Promise::kTraceability, time,
                              "healthy holdover with bound {:.1f} ns, limit {:.1f} ns",
                              reading.bound_ns, max_healthy_bound_ns_);
}

void ClockMonitor::check_reading(ScenarioTime time, const ClockReading& reading) {
  check_error(time, reading);
  check_healthy_holdover(time, reading);
  if (reading.state == ClockState::kFreeRunning) {
    if (has_locked_) failure_log_.record_failure(Promise::kSlew, time, "free-running after a lock");
    return;
  }
  const double error_ns = compute_error_ns(reading, time);
  const double abs_error_ns = std::abs(error_ns);
  status_log_.record_error(abs_error_ns);
  error_history_.record_read(time, error_ns, reading.bound_ns);
  if (abs_error_ns > max_error_ns_.value &&
      (time >= scenario_->warmup || abs_error_ns > reading.bound_ns)) {
    max_error_ns_ = {abs_error_ns, max_error_ns_.node, time};
  }
  last_bound_ns_ = reading.bound_ns;
  check_monotonic(time, reading.time);
  if (has_locked_) {
    check_slew(time, error_ns);
  } else {
    has_locked_ = true;
    slew_envelope_ns_ = {error_ns, error_ns};
    slew_time_ = time;
  }
}

void ClockMonitor::check_frequency(ScenarioTime time, double rate_ppb, double bound_ppb) {
  const double error_ppb =
      rate_ppb + oscillator_.compute_frequency_ppb(time) * (1 + rate_ppb * 1e-9);
  if (std::abs(error_ppb) <= bound_ppb + kFrequencyRoundingPpb) return;
  failure_log_.record_failure(Promise::kFrequency, time,
                              "frequency error {:.3f} ppb, bound {:.3f} ppb", error_ppb, bound_ppb);
}

void ClockMonitor::check_monotonic(ScenarioTime time, ReferenceTime published_time) {
  const bool is_excused = !own_faults_.empty() && contains(own_faults_, time);
  if (!latest_published_time_ || published_time >= *latest_published_time_) {
    latest_published_time_ = published_time;
    if (!is_excused) latest_unexcused_time_ = published_time;
    return;
  }
  failure_log_.record_failure(Promise::kMonotonic, time, "time is {} ns before an earlier read",
                              (*latest_published_time_ - published_time).count());
  // An excused step discards only the reads that were excused themselves.
  if (is_excused) latest_published_time_ = std::max(published_time, latest_unexcused_time_);
}

void ClockMonitor::check_slew(ScenarioTime time, double error_ns) {
  const Interval allowed_ns =
      slew_envelope_ns_.widen(kMaxSlewRatio * std::abs(to_nanoseconds(time - slew_time_)));
  const double excess_ns = std::max(error_ns - allowed_ns.high, allowed_ns.low - error_ns);
  slew_time_ = time;
  if (excess_ns > kSlewToleranceNs) {
    failure_log_.record_failure(Promise::kSlew, time,
                                "error changed to {:.0f} ns, {:.0f} ns more than 100 ppm allows",
                                error_ns, excess_ns);
    slew_envelope_ns_ = {error_ns, error_ns};
    return;
  }
  // The ends may cross by up to the tolerance, which is thus granted once and not at every read.
  slew_envelope_ns_ = {std::max(allowed_ns.low, error_ns), std::min(allowed_ns.high, error_ns)};
}

}  // namespace synctree::lab
