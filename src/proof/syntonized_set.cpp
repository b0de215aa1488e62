#include "proof/syntonized_set.hpp"

#include <utility>

namespace synctree {
namespace {

constexpr Duration kEntryDuration = 1s;
/// The entries also wait this long for a late report.
constexpr double kMaxReportDelayS = 60;
/// Limits the rate of the timer clock against the oscillator.
constexpr double kMaxTimerError = 2e-3;

/// Returns the limit that `set` gives in `direction` on true time minus the oscillator, less the
/// same difference at the origin of `base`.
double compute_limit_ns(const TimeSet& set, Direction direction, const TimeSet& base) {
  return set.compute_error_ns(base.get_origin() + (set.get_anchor() - base.get_anchor()))
      .scale(get_sign(direction))
      .high;
}

}  // namespace

void SyntonizedSet::add_set(const TimeSet& set) {
  oscillator_limits_ = set.get_limits();
  // The first set can rest on a narrower source than the present ones.
  if (min_source_width_ns_ == HUGE_VAL) min_source_width_ns_ = 2 * set.get_radius_ns();
  const OscillatorTime time = set.get_anchor();
  if (entries_.empty() || time < entries_.back().end ||
      time >= entries_.back().start + kEntryDuration) {
    entries_.push_back({time, time, {set, set}});
    if (static_cast<double>(entries_.size()) > limits_.max_detection_s + kMaxReportDelayS)
      entries_.pop_front();
    return;
  }
  Entry& entry = entries_.back();
  entry.end = time;
  for (const Direction direction : kDirections) {
    TimeSet& tightest = entry.sets[direction];
    if (compute_limit_ns(set, direction, set) <= compute_limit_ns(tightest, direction, set))
      tightest = set;
  }
}

bool SyntonizedSet::add_report(Instant now, const FrequencyReport& report) {
  const auto to_oscillator_time = [now](MonotonicTime time, double age_scale) {
    return now.oscillator - from_seconds(age_scale * to_seconds(now.monotonic - time));
  };
  const OscillatorTime start = to_oscillator_time(report.start, 1 - kMaxTimerError);
  const OscillatorTime end = to_oscillator_time(
      std::min(report.end, now.monotonic) - from_seconds(limits_.max_detection_s),
      1 + kMaxTimerError);
  if (end <= std::max(start, end_)) return true;
  if (start > std::exchange(end_, end)) polygon_.reset();
  for (; !entries_.empty() && entries_.front().end <= end; entries_.pop_front()) {
    if ((polygon_ || entries_.front().start >= start) && !apply_entry(entries_.front()))
      return false;
  }
  if (!polygon_) return true;
  const TimeSet box = polygon_->compute_box(end);
  // Rule 10. A source that drifts and returns leaves a false edge, which may be either one.
  min_polygon_width_ns_ = std::min(min_polygon_width_ns_, 2 * box.get_radius_ns());
  const double deficit_ns = std::fdim(min_source_width_ns_, min_polygon_width_ns_);
  // The oscillator's slow rate is its whole rate, which the reference limits, less its fast part.
  set_ = {
      end,
      box.get_origin(),
      box.compute_error_ns(box.get_origin()).widen(deficit_ns),
      box.get_rate_ppb().widen(box.get_limits().max_wander_ppb + oscillator_limits_.max_wander_ppb),
      oscillator_limits_,
      box.get_assurance()};
  return true;
}

bool SyntonizedSet::apply_entry(const Entry& entry) {
  if (!polygon_) {
    const TimeSet& set = entry.sets[kDownstream];
    min_polygon_width_ns_ = HUGE_VAL;
    const OscillatorLimits limits = compute_relative_limits(limits_.frequency);
    polygon_.emplace(TimeSet{set.get_anchor(), set.get_origin(),
                             set.compute_error_ns(set.get_origin()),
                             Interval{}.widen(limits.max_offset_ppb), limits, set.get_assurance()});
  }
  return std::ranges::all_of(kDirections, [&](Direction direction) {
    const TimeSet& set = entry.sets[direction];
    const ReferenceTime time = set.compute_midpoint().time;
    return polygon_.value().apply_constraint(
        {direction, set.get_anchor(), time,
         set.compute_error_ns(time).scale(get_sign(direction)).high},
        set.get_assurance());
  });
}

void SyntonizedSet::restore_set(const TimeSet& set) {
  discard_sets();
  add_set(set);
  set_ = set;
}

void SyntonizedSet::cover_jump(double max_jump_ns) {
  const std::optional<TimeSet> set = set_;
  discard_sets();
  if (set) set_ = set->cover_jump(max_jump_ns);
}

}  // namespace synctree
