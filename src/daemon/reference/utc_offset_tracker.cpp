#include "daemon/reference/utc_offset_tracker.hpp"

#include <algorithm>
#include <utility>

#include "core/leap_second.hpp"

namespace synctree {
namespace {

/// A time daemon's step also removes the drift since the leap second.
constexpr Duration kStepTolerance = 100ms;
/// After a longer time, a step of about 1 s may be a correction of drift alone.
constexpr Duration kMaxStepDelay = 1h;
/// At 500 ppm, a clock without its reference drifts by 1 s less `kStepTolerance` in this time.
constexpr Duration kMinDriftDuration = 30min;

}  // namespace

std::optional<TimeProperties> UtcOffsetTracker::add_sample(const UtcSample& sample) {
  const Duration time = sample.utc_time;
  handle_date_change(time);
  if (state_.expiry == 0s) start_tracking(sample);

  is_observed_ = time < state_.expiry - kLeapStepMargin || (is_observed_ && sample.is_continuous);
  if (sample.realtime_offset && !is_observed_ && is_near_leap_time(time, kLeapStepMargin))
    return std::nullopt;
  if (!verify_leap_step(sample)) return std::nullopt;
  if (const int step_s = detect_step(sample); step_s != 0) apply_step(step_s, sample);
  while (time >= state_.expiry && try_pass_expiry(sample)) {
  }
  const bool is_near_leap = is_near_leap_time(time, kMaxUtcReportAge);
  const bool uses_report = !is_near_leap || (!previous_ && time < state_.expiry);
  const bool is_report_ambiguous = uses_report && !apply_reported_offset(sample);
  previous_ = sample;
  if (std::optional<Duration>& stored = state_.stepped_realtime_offset;
      stored && abs(sample.realtime_offset.value_or(*stored) - *stored) > kStepTolerance)
    stored = sample.realtime_offset;
  return is_report_ambiguous ? std::nullopt : apply_reported_leap(sample, is_near_leap);
}

std::optional<TimeProperties> UtcOffsetTracker::apply_reported_leap(const UtcSample& sample,
                                                                    bool is_near_leap) {
  const Duration time = sample.utc_time;
  const UtcReport& report = sample.report;
  const bool is_outdated = report.utc_offset_s && report.utc_offset_s != state_.offset_s;
  // The receiver's UTC is wrong too after a cold start, but not if only its report lags.
  if (!is_offset_known(time) || (is_outdated && report.is_receiver_offset && !is_near_leap))
    return std::nullopt;
  if (report.leap_s != state_.stale_leap_s && !is_near_leap) state_.stale_leap_s = 0;
  if (is_outdated && !is_near_leap) state_.stale_leap_s = report.leap_s;
  const int leap_s = report.leap_s == state_.stale_leap_s ? 0 : report.leap_s;
  if (leap_s != 0 || !is_near_leap) state_.announced_leap_s = leap_s;
  const bool is_last_day = time < state_.expiry && time >= state_.expiry - 24h;
  return TimeProperties{.current_utc_offset = state_.offset_s,
                        .leap61 = is_last_day && state_.announced_leap_s > 0,
                        .leap59 = is_last_day && state_.announced_leap_s < 0,
                        .current_utc_offset_valid = report.utc_offset_s.has_value()};
}

void UtcOffsetTracker::handle_date_change(Duration utc_time) {
  if (previous_ && abs(utc_time - previous_->utc_time) > kMaxStepDelay) {
    const Snapshot present{state_, *previous_};
    const bool is_known = is_offset_known(present.sample.utc_time);
    if (snapshot_ && utc_time >= snapshot_->sample.utc_time &&
        utc_time - snapshot_->sample.utc_time < abs(utc_time - present.sample.utc_time)) {
      state_ = snapshot_->state;
      previous_ = snapshot_->sample;
      is_observed_ = false;
    }
    if (is_known) snapshot_ = present;
  }
  // If the date has gone back, the offset may include later leap seconds.
  if (find_next_leap_time(utc_time + kMaxUtcReportAge) < state_.expiry)
    state_ = {.offset_s = state_.offset_s, .is_known = false};
}

void UtcOffsetTracker::start_tracking(const UtcSample& sample) {
  const Duration start_time = sample.utc_time - kMaxUtcReportAge;
  const LeapTable table = read_leap_table(table_path_);
  // A table that does not list the offset is older than it.
  bool is_listed = false;
  for (const auto& [time, offset_s] : table.entries) {
    if (time > start_time) break;
    if (is_listed) apply_leap(offset_s - state_.offset_s, true);
    is_listed |= offset_s == state_.offset_s;
  }
  state_.expiry = find_next_leap_time(start_time);
  // The offset may include a leap second of the last seconds. An inserted one precedes its entry.
  if (sample.utc_time + 1s >= state_.expiry &&
      std::ranges::count(table.entries, std::pair{state_.expiry, state_.offset_s}) > 0)
    state_.expiry = find_next_leap_time(state_.expiry);
  is_observed_ = sample.is_continuous && table.find_leap_s(state_.expiry).value_or(0) == 0;
  // On the next day, a report with a leap second may have the old offset or the new one.
  const Duration leap_time = find_next_leap_time(start_time - 24h);
  if (sample.report.leap_s != 0 && leap_time < state_.expiry && !table.find_leap_s(leap_time))
    state_.is_known = false;
}

bool UtcOffsetTracker::verify_leap_step(const UtcSample& sample) {
  const Duration interval = previous_ ? sample.utc_time - previous_->utc_time : kMinDriftDuration;
  if (!sample.is_continuous && has_observed_leap_step_) outage_duration_ += abs(interval);
  has_observed_leap_step_ &= outage_duration_ < kMinDriftDuration;
  std::optional<Duration>& stored = state_.stepped_realtime_offset;
  if (!stored || !sample.realtime_offset || state_.last_leap_s == 0 ||
      interval < kMinDriftDuration || abs(*sample.realtime_offset - *stored) < 500ms)
    return true;
  if (sample.report.utc_offset_s == state_.offset_s ||
      read_leap_table(table_path_).ends_with_offset(state_.offset_s))
    stored.reset();
  // The kernel clears its flag at the leap second, so one that remains is the operator's.
  return !stored || sample.report.leap_s == state_.last_leap_s;
}

int UtcOffsetTracker::detect_step(const UtcSample& sample) const {
  if (!previous_ || !previous_->realtime_offset || !sample.realtime_offset) return 0;
  const Duration step = *previous_->realtime_offset - *sample.realtime_offset;
  const Duration tolerance =
      sample.utc_time - previous_->utc_time < kMaxStepDelay ? kStepTolerance : 0s;
  if (abs(abs(step) - 1s) > tolerance) return 0;
  return step > 0s ? 1 : -1;
}

void UtcOffsetTracker::apply_step(int step_s, const UtcSample& sample) {
  const LeapTable table = read_leap_table(table_path_);
  if (sample.utc_time >= state_.expiry - kMaxUtcReportAge &&
      previous_.value().utc_time <= state_.expiry + kMaxStepDelay) {
    state_.is_known |= step_s == state_.announced_leap_s;
    const std::optional<int> listed_s = table.find_leap_s(state_.expiry);
    apply_leap(step_s, listed_s.value_or(step_s) == step_s);
    if (!listed_s) state_.stepped_realtime_offset = sample.realtime_offset;
    outage_duration_ = {};
    has_observed_leap_step_ = true;
    return;
  }
  // A step back undoes a false leap second. If that step was the wrong one, the next undoes it.
  const bool is_listed = table.ends_with_offset(state_.offset_s);
  const bool reverses_leap =
      unapplied_step_s_ == 0 &&
      (step_s == undone_leap_s_ || (step_s == -state_.last_leap_s && !is_listed));
  if (!reverses_leap || !has_observed_leap_step_) {
    unapplied_step_s_ += step_s;
    // The step either undoes a false leap second, or corrects a clock that was wrong at startup.
    if (reverses_leap) is_step_ambiguous_ = std::exchange(state_.is_known, false);
    if (unapplied_step_s_ == 0 && std::exchange(is_step_ambiguous_, false))
      state_.is_known |= step_s == state_.last_leap_s;
    return;
  }
  undone_leap_s_ = state_.last_leap_s;
  state_.last_leap_s += step_s;
  state_.offset_s = static_cast<std::int16_t>(state_.offset_s + step_s);
}

bool UtcOffsetTracker::try_pass_expiry(const UtcSample& sample) {
  if (!state_.is_known) return false;
  const std::optional<int> listed_s = read_leap_table(table_path_).find_leap_s(state_.expiry);
  const int leap_s = state_.announced_leap_s != 0 ? state_.announced_leap_s : listed_s.value_or(0);
  if (is_observed_ && sample.realtime_offset) {
    if (sample.utc_time < state_.expiry + kMaxUtcReportAge) return false;
    // Without a step, either the announcement or the clock is wrong.
    state_.is_known = leap_s == 0;
  }
  if (!state_.is_known || (!is_observed_ && !listed_s && leap_s == 0)) return false;
  apply_leap(leap_s, listed_s == leap_s);
  return true;
}

void UtcOffsetTracker::apply_leap(int leap_s, bool is_confirmed) {
  state_.expiry = find_next_leap_time(state_.expiry);
  state_.announced_leap_s = 0;
  if (leap_s == 0) return;
  state_.offset_s = static_cast<std::int16_t>(state_.offset_s + leap_s);
  state_.last_leap_s = state_.stale_leap_s = leap_s;
  state_.is_last_leap_confirmed = is_confirmed;
  state_.stepped_realtime_offset.reset();
  undone_leap_s_ = unapplied_step_s_ = 0;
  has_observed_leap_step_ = is_step_ambiguous_ = false;
}

bool UtcOffsetTracker::apply_reported_offset(const UtcSample& sample) {
  const UtcReport& report = sample.report;
  const bool is_known = is_offset_known(sample.utc_time);
  if (!report.utc_offset_s || (!is_known && report.leap_s != 0)) return true;
  if (*report.utc_offset_s != state_.offset_s) {
    const bool precedes_last_leap = *report.utc_offset_s + state_.last_leap_s == state_.offset_s;
    if (precedes_last_leap && (state_.is_last_leap_confirmed || report.leap_s != 0)) return true;
    if (*report.utc_offset_s + report.leap_s == state_.offset_s) return false;
    state_.offset_s = *report.utc_offset_s;
    state_.last_leap_s = undone_leap_s_ = 0;
  }
  if (is_known) return true;
  state_.is_known = true;
  is_step_ambiguous_ = false;
  state_.expiry = find_next_leap_time(sample.utc_time);
  return true;
}

bool UtcOffsetTracker::is_offset_known(Duration utc_time) const {
  return state_.is_known && utc_time < state_.expiry + (is_observed_ ? kMaxUtcReportAge : 0s);
}

}  // namespace synctree
