// Sets of true time. `+`, `-` and `&` are union, difference and intersection.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <vector>

#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

using Span = boost::icl::right_open_interval<ScenarioTime>;
using SpanSet = boost::icl::interval_set<ScenarioTime, std::less, Span>;

[[nodiscard]] inline Duration get_length(const Span& span) { return span.upper() - span.lower(); }

[[nodiscard]] inline SpanSet to_span_set(const std::vector<TimeSpan>& spans) {
  SpanSet result;
  for (const TimeSpan& span : spans) result += Span(span.start, span.end);
  return result;
}

/// Returns the time at which the total length of `spans` exceeds `timeout`, or `kNever`.
[[nodiscard]] inline ScenarioTime find_deadline(const SpanSet& spans, Duration timeout) {
  for (const Span& span : spans) {
    if (get_length(span) > timeout) return span.lower() + timeout;
    timeout -= get_length(span);
  }
  return kNever;
}

}  // namespace synctree::lab
