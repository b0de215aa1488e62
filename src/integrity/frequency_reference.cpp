#include "integrity/frequency_reference.hpp"

#include <utility>

namespace synctree {
namespace {

/// A feeder reports at least once a second.
constexpr Duration kReportTimeout = 2500ms;
/// The fault may have been a source's, so a reference that stays up gets another chance.
constexpr Duration kContradictionTimeout = 1h;

}  // namespace

bool FrequencyReference::add_report(Instant now, const FrequencyReport& report) {
  if (report.start > contradiction_time_) clear_contradiction();
  report_time_ = std::max(report_time_, std::min(report.end, now.monotonic));
  if (get_state(now.monotonic) == FrequencyReferenceState::kContradicted ||
      set_.add_report(now, report))
    return true;
  record_contradiction(now.monotonic);
  return false;
}

bool FrequencyReference::narrow_set(MonotonicTime now, Generation generation, TimeSet& set) {
  const std::optional<TimeSet>& held = set_.get_set();
  // A set that rests on a survey must not keep the node from a higher assurance.
  if (std::exchange(generation_, generation) != generation ||
      (held && held->get_assurance() < set.get_assurance()))
    discard_sets();
  const std::optional<TimeSet> narrowed = held ? set.intersect(*held) : set;
  if (!narrowed) {
    record_contradiction(now);
    return false;
  }
  set = *narrowed;
  set_.add_set(set);
  return true;
}

void FrequencyReference::record_contradiction(MonotonicTime now) {
  contradiction_time_ = now;
  discard_sets();
}

FrequencyReferenceState FrequencyReference::get_state(MonotonicTime now) const {
  if (contradiction_time_ > now - kContradictionTimeout)
    return FrequencyReferenceState::kContradicted;
  return report_time_ > now - kReportTimeout ? FrequencyReferenceState::kConfirmed
                                             : FrequencyReferenceState::kLost;
}

std::optional<Interval> FrequencyReference::find_likely_rate_ppb(MonotonicTime now) const {
  if (get_state(now) != FrequencyReferenceState::kConfirmed || !set_.get_set()) return std::nullopt;
  return Interval{}.widen(get_limits().frequency.max_offset_ppb);
}

}  // namespace synctree
