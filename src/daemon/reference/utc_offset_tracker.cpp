#include "daemon/reference/utc_offset_tracker.hpp"

namespace synctree {
namespace {

/// A leap second is slewed or smeared within this time.
constexpr Duration kMaxSlewDuration = 24h;
/// A later step of 1 s may correct drift alone.
constexpr Duration kMaxStepDelay = 1h;

}  // namespace

std::optional<TimeProperties> UtcOffsetTracker::add_sample(const UtcSample& sample) {
  const Duration time = sample.utc_time;
  const UtcReport& report = sample.report;
  if (offset_ && !try_follow_clock(sample)) offset_.reset();
  previous_ = sample;
  const bool is_near_leap = is_near_leap_time(time, kMaxUtcReportAge);
  if (!is_near_leap || !offset_) select_offset(sample);
  if (!is_offset_known(time)) return std::nullopt;

  Offset& offset = offset_.value();
  const bool is_outdated = report.utc_offset_s.value_or(offset.value_s) != offset.value_s;
  // The receiver's UTC is wrong too, as after a cold start.
  if (is_outdated && !is_near_leap && report.origin == UtcOrigin::kReceiver) return std::nullopt;
  if (!is_near_leap && report.leap_s != offset.stale_leap_s) offset.stale_leap_s = 0;
  const bool is_stale =
      is_outdated || report.leap_s == offset.stale_leap_s || is_leap_flag_stale(time);
  const int listed_s = table_.find_leap_s(offset.expiry).value_or(0);
  const int leap_s = listed_s != 0 || is_stale ? listed_s : report.leap_s;
  if (leap_s != 0 || !is_near_leap) offset.next_leap_s = leap_s;
  last_offset_s_ = offset.value_s;
  stored_offset_s_.reset();
  const bool is_last_day = time < offset.expiry && time >= offset.expiry - 24h;
  return TimeProperties{
      .current_utc_offset = offset.value_s,
      .leap61 = is_last_day && offset.next_leap_s > 0,
      .leap59 = is_last_day && offset.next_leap_s < 0,
      .current_utc_offset_valid = report.utc_offset_s || report.origin != UtcOrigin::kCaller};
}

std::int16_t UtcOffsetTracker::guess_offset_s(Duration utc_time) const {
  if (last_offset_s_) return *last_offset_s_;
  return configured_offset_s_ && !table_.is_outdated(*configured_offset_s_, utc_time)
             ? *configured_offset_s_
             : table_.get_last_offset_s(utc_time);
}

bool UtcOffsetTracker::try_follow_clock(const UtcSample& sample) {
  Offset& offset = offset_.value();
  const Duration time = sample.utc_time;
  const Duration age = time - offset.expiry;
  if (find_next_leap_time(time + kMaxUtcReportAge) < offset.expiry ||
      time >= find_next_leap_time(offset.expiry) - kMaxUtcReportAge ||
      (!sample.is_continuous && previous_.utc_time < offset.slew_deadline))
    return false;
  if (sample.realtime_offset && previous_.realtime_offset)
    offset.step_sum += std::chrono::round<std::chrono::seconds>(*previous_.realtime_offset -
                                                                *sample.realtime_offset);
  const int step_s = abs(offset.step_sum) == 1s ? static_cast<int>(offset.step_sum / 1s) : 0;
  if (step_s != 0 && time < offset.step_deadline) apply_leap(step_s);
  offset.is_observed = age < -kLeapStepMargin || (offset.is_observed && sample.is_continuous);
  return age < -kMaxUtcReportAge || try_cross_expiry(sample, step_s);
}

bool UtcOffsetTracker::try_cross_expiry(const UtcSample& sample, int step_s) {
  Offset& offset = offset_.value();
  const Duration age = sample.utc_time - offset.expiry;
  const std::optional<int> listed_s = table_.find_leap_s(offset.expiry);
  if (listed_s.value_or(0) != 0) offset.next_leap_s = *listed_s;
  const bool is_undecided = !listed_s && offset.next_leap_s == 0;
  const bool keeps_utc = sample.realtime_offset.has_value();
  if (is_undecided && keeps_utc && age >= -kLeapStepMargin)
    offset.slew_deadline = offset.expiry + kMaxSlewDuration;
  if (step_s != 0 && (step_s == offset.next_leap_s || (is_undecided && age < kMaxStepDelay))) {
    pass_expiry(step_s);
    return true;
  }
  if (keeps_utc && offset.is_observed)
    return age < kMaxUtcReportAge || try_cross_without_step(sample);
  if (age < (keeps_utc ? kLeapStepMargin : 0s)) return true;
  // Only a report shows a leap second on another timescale, and a setting does not follow it.
  if (is_undecided && (!offset.is_observed || sample.report.origin == UtcOrigin::kSetting))
    return false;
  pass_expiry(offset.next_leap_s);
  return true;
}

bool UtcOffsetTracker::try_cross_without_step(const UtcSample& sample) {
  Offset& offset = offset_.value();
  const Duration age = sample.utc_time - offset.expiry;
  const std::optional<int> listed_s = table_.find_leap_s(offset.expiry);
  if (listed_s.value_or(0) != 0) return age < kMaxSlewDuration;
  if (!listed_s && offset.next_leap_s != 0) {
    // The announcement may be false, so a later outage does not show that it was slewed.
    offset.slew_deadline = offset.expiry + kMaxSlewDuration;
    return age < kMaxStepDelay && sample.report.leap_s != 0;
  }
  if (!listed_s) offset.step_deadline = offset.expiry + kMaxStepDelay;
  pass_expiry(0);
  return true;
}

void UtcOffsetTracker::pass_expiry(int leap_s) {
  Offset& offset = offset_.value();
  offset.expiry = find_next_leap_time(offset.expiry);
  offset.next_leap_s = 0;
  offset.is_observed = true;
  if (leap_s != 0) apply_leap(leap_s);
}

void UtcOffsetTracker::apply_leap(int leap_s) {
  Offset& offset = offset_.value();
  offset.value_s = static_cast<std::int16_t>(offset.value_s + leap_s);
  offset.last_leap_s = offset.stale_leap_s = leap_s;
  offset.is_last_leap_confirmed = offset.step_sum == leap_s * 1s;
  if (offset.is_last_leap_confirmed) offset.step_sum = {};
  offset.step_deadline = {};
}

void UtcOffsetTracker::select_offset(const UtcSample& sample) {
  const Duration time = sample.utc_time;
  const bool awaits_step = offset_ && time >= offset_->expiry && offset_->step_sum == 0s;
  const bool may_be_leaping = is_near_leap_time(time, kLeapStepMargin) &&
                              table_.find_leap_s(find_next_leap_time(time - kLeapStepMargin)) != 0;
  if (awaits_step || may_be_leaping) return;
  const bool is_known = is_offset_known(time);
  std::optional<std::int16_t> value_s;
  const UtcReport& report = sample.report;
  // An option that contradicted the table ends when it is removed.
  const bool is_withdrawn = is_known && !report.utc_offset_s &&
                            report.origin == UtcOrigin::kSetting &&
                            offset_.value().last_leap_s == 0 && time < table_.end_time;
  if (accepts_report(sample)) {
    value_s = report.utc_offset_s;
  } else if (!is_known || is_withdrawn) {
    value_s = find_unreported_offset_s(time);
  }
  if (!value_s || (is_known && *value_s == offset_.value().value_s)) return;
  offset_ = {.value_s = *value_s,
             .expiry = find_next_leap_time(time),
             .stale_leap_s = table_.get_last_leap_s(time),
             .is_observed = true};
}

bool UtcOffsetTracker::accepts_report(const UtcSample& sample) const {
  const Duration time = sample.utc_time;
  const UtcReport& report = sample.report;
  // Just after a leap second, a report may have the old offset.
  if (!report.utc_offset_s || find_next_leap_time(time - kMaxUtcReportAge) <= time) return false;
  const int reported_s = *report.utc_offset_s;
  const std::optional<std::int16_t> listed_s = table_.find_offset_s(time);
  // A step back may have undone the last leap second.
  const bool precedes_step = offset_ && offset_->is_last_leap_confirmed &&
                             reported_s + offset_->last_leap_s == offset_->value_s &&
                             offset_->step_sum != offset_->last_leap_s * -1s;
  const bool precedes_leap =
      offset_ && report.leap_s != 0 && reported_s + report.leap_s == offset_->value_s;
  if (precedes_step || precedes_leap || table_.is_outdated(reported_s, time)) return false;
  switch (report.origin) {
    case UtcOrigin::kSetting:
      return table_.includes_every_leap(reported_s, time);
    case UtcOrigin::kCaller:
      return listed_s || report.leap_s == 0 || !is_leap_flag_stale(time);
    case UtcOrigin::kReceiver:
      return listed_s.value_or(reported_s) == reported_s;
  }
  return false;
}

std::optional<std::int16_t> UtcOffsetTracker::find_unreported_offset_s(Duration utc_time) const {
  const std::optional<std::int16_t> value_s =
      configured_offset_s_ && table_.includes_every_leap(*configured_offset_s_, utc_time)
          ? configured_offset_s_
          : table_.find_offset_s(utc_time);
  const bool contradicts_store = stored_offset_s_ && stored_offset_s_ != value_s &&
                                 !table_.is_outdated(*stored_offset_s_, utc_time);
  return contradicts_store ? std::nullopt : value_s;
}

bool UtcOffsetTracker::is_offset_known(Duration utc_time) const {
  if (!offset_ || offset_->step_sum != 0s) return false;
  // The table may have been updated since.
  if (utc_time < table_.end_time && !is_near_leap_time(utc_time, kMaxUtcReportAge) &&
      table_.is_outdated(offset_->value_s, utc_time))
    return false;
  const bool would_see_step = offset_->is_observed || !previous_.realtime_offset;
  const bool excludes_leap = offset_->next_leap_s == 0 && table_.find_leap_s(offset_->expiry) == 0;
  return utc_time <
         offset_->expiry + (would_see_step || excludes_leap ? kMaxUtcReportAge : -kLeapStepMargin);
}

}  // namespace synctree
