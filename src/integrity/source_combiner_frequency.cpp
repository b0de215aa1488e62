// How a source combiner uses a frequency reference. Its checkpoint and its votes never rest on one.
#include "integrity/source_combiner.hpp"

namespace synctree {

void SourceCombiner::declare_frequency_reference(
    const std::optional<FrequencyReferenceLimits>& limits) {
  std::optional<FrequencyReferenceLimits> earlier;
  if (frequency_reference_) earlier = frequency_reference_->get_limits();
  if (limits == earlier) return;
  std::optional<TimeSet> set;
  if (earlier && implies_limits(limits, earlier))
    set = frequency_reference_->export_set(get_generation());
  frequency_reference_ = limits ? std::make_unique<FrequencyReference>(*limits) : nullptr;
  if (set) frequency_reference_->restore_set(get_generation(), *set);
}

void SourceCombiner::add_frequency_report(Instant now, const FrequencyReport& report) {
  if (frequency_reference_ && !frequency_reference_->add_report(now, report))
    state_.count_withdrawal();
}

TimeSet SourceCombiner::syntonize_set(const TimeSet& set) const {
  if (!frequency_reference_) return set;
  return set.intersect(frequency_reference_->export_set(get_generation()).value_or(set))
      .value_or(set);
}

// A source that answers measures the jump anew, which is safer than its estimate.
void SourceCombiner::cover_syntonized_jump(double max_jump_ns) {
  if (!frequency_reference_) return;
  if (std::ranges::any_of(sources_, &SourceBound::is_current))
    return frequency_reference_->discard_sets();
  frequency_reference_->cover_jump(max_jump_ns);
}

TimeResult SourceCombiner::syntonize_result(MonotonicTime now, TimeResult result) {
  if (!frequency_reference_ || awaits_set_after_jump()) return result;
  // While the node covers a contradiction, any of its earlier sets may have been wrong.
  if (!history_ || agreed_set_ || result.served.followed_time) {
    frequency_reference_->discard_sets();
  } else if (frequency_reference_->narrow_set(now, get_generation(), result.own_set)) {
    result.served.time = result.own_set;
    for (const SourceBound* source : sources_) {
      if (may_narrow(*source))
        frequency_reference_->add_source_width(source->detector_.get_min_width_ns());
    }
  } else {
    state_.count_withdrawal();
    result.served.withdrawal_count = state_.withdrawal_count;
  }
  return result;
}

}  // namespace synctree
