#include "lab/model/standing_queues.hpp"

#include <algorithm>
#include <utility>

namespace synctree::lab {
namespace {

/// Moves forward through a run and sums the time in which a link has no standing queue.
class QueueCursor {
 public:
  QueueCursor(LinkDescription link, ScenarioTime end_time)
      : link_(std::move(link)), end_time_(end_time) {
    start_segment(0s);
  }

  [[nodiscard]] bool is_at_end() const { return segment_.start >= end_time_; }
  [[nodiscard]] bool is_queued() const { return is_queued_; }
  [[nodiscard]] ScenarioTime get_time() const { return segment_.start; }
  [[nodiscard]] Duration get_free_time() const { return free_time_; }

  void advance_segment() {
    free_time_ += get_segment_free_time();
    start_segment(segment_.end);
  }

  /// Advances to the segment in which the sum reaches `free_time`, and returns when it does, or
  /// else the end of the run.
  ScenarioTime seek_free_time(Duration free_time) {
    while (!is_at_end() && free_time_ + get_segment_free_time() < free_time) advance_segment();
    return is_at_end() ? end_time_ : segment_.start + (free_time - free_time_);
  }

 private:
  [[nodiscard]] Duration get_segment_free_time() const {
    return is_queued_ ? 0s : segment_.end - segment_.start;
  }

  void start_segment(ScenarioTime time) {
    segment_ = {time, end_time_};
    is_queued_ = false;
    add_queues(link_.down);
    add_queues(link_.up);
  }

  /// Ends the segment at the next end of `span`, and returns whether `span` contains it.
  bool clip_segment(TimeSpan span) {
    const ScenarioTime edge = segment_.start < span.start ? span.start : span.end;
    if (edge > segment_.start) segment_.end = std::min(segment_.end, edge);
    return span.contains(segment_.start);
  }

  void add_queues(PathDescription& path) {
    const Jitter* jitter = &path.impairments.jitter;
    for (const ImpairmentOverride& change : path.overrides) {
      if (clip_segment(change.span)) jitter = &change.impairments.jitter;
    }
    is_queued_ |= jitter->range_ns.low > compute_min_jitter_ns(path);
    for (BurstWindow& burst : path.bursts) {
      if (!clip_segment(burst.span)) continue;
      is_queued_ |= burst.process.is_on(segment_.start);
      segment_.end = std::min(segment_.end, burst.process.find_next_change(segment_.start));
    }
  }

  LinkDescription link_;
  ScenarioTime end_time_;
  TimeSpan segment_;  ///< `is_queued_` does not change within it.
  bool is_queued_ = false;
  Duration free_time_{};  ///< Before `segment_`.
};

}  // namespace

double compute_min_jitter_ns(const PathDescription& path) {
  if (path.correction_scale != 0) return 0;
  double min_jitter_ns = path.impairments.jitter.range_ns.low;
  for (const ImpairmentOverride& change : path.overrides) {
    min_jitter_ns = std::min(min_jitter_ns, change.impairments.jitter.range_ns.low);
  }
  return min_jitter_ns;
}

QueueFreeTime measure_queue_free_time(const LinkDescription& link, Duration window,
                                      double free_ratio, ScenarioTime end_time) {
  const Duration required_time = round_to_duration(to_nanoseconds(window) * free_ratio);
  QueueFreeTime result;
  QueueCursor window_end(link, end_time);
  // The longest window starts with a queue.
  for (QueueCursor start(link, end_time); !start.is_at_end(); start.advance_segment()) {
    if (!start.is_queued()) continue;
    const Duration length =
        window_end.seek_free_time(start.get_free_time() + required_time) - start.get_time();
    result.longest_window = std::max(result.longest_window, length);
    if (length > window) {
      result.excess_end_time = window_end.is_at_end() ? kNever : window_end.get_time();
    }
  }
  return result;
}

}  // namespace synctree::lab
