// One node's published state, parent and grandmaster over time.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "clock/clock_record.hpp"
#include "lab/checker/promise.hpp"
#include "lab/checker/span_set.hpp"

namespace synctree::lab {

struct PublishedStatus {
  std::optional<ClockState> state;  ///< Absent while reads fail.
  NodeIndex parent = kNoNode;
  NodeIndex grandmaster = kNoNode;
  ParentMask weighted_standbys = 0;        ///< Indexes the node's parents in the scenario.
  bool is_locked_for_new_readers = false;  ///< Although `state` is absent.

  [[nodiscard]] bool is_locked() const { return state == ClockState::kLocked; }
  [[nodiscard]] bool has_weighted_standby(std::size_t parent_index) const {
    return (weighted_standbys & (1U << parent_index)) != 0;
  }
  friend bool operator==(const PublishedStatus&, const PublishedStatus&) = default;
};

/// Lasts until the start of the next segment.
struct StatusSegment {
  ScenarioTime start{};
  PublishedStatus status;
  double max_abs_error_ns = 0;  ///< Zero unless locked or in holdover.
};

/// Holds one segment for each change, so its size does not depend on the number of samples.
class StatusLog {
 public:
  [[nodiscard]] const PublishedStatus& get_current() const { return current_.status; }

  void append(ScenarioTime time, const PublishedStatus& status) {
    if (time > current_.start) earlier_.push_back(current_);
    current_ = {.start = std::max(time, current_.start), .status = status};
  }

  void record_error(double abs_error_ns) {
    current_.max_abs_error_ns = std::max(current_.max_abs_error_ns, abs_error_ns);
  }

  /// Records a read whose error exceeds its bound. Reads within a second form one span.
  void record_bound_excess(ScenarioTime time) {
    const bool continues = !outside_bound_.empty() && time - upper(outside_bound_) < 1s;
    outside_bound_ += Span(continues ? upper(outside_bound_) : time, time + 1ns);
  }

  [[nodiscard]] const SpanSet& get_outside_bound_spans() const { return outside_bound_; }

  [[nodiscard]] const PublishedStatus& find_status(ScenarioTime time) const {
    return get_segment(find_index(time)).status;
  }

  /// Calls `visit(segment, overlap)` for each segment that overlaps `span`, in time order.
  template <typename Visitor>
  void visit_segments(TimeSpan span, Visitor visit) const {
    for (std::size_t index = find_index(span.start); span.start < span.end; ++index) {
      const ScenarioTime end =
          index < earlier_.size() ? std::min(span.end, get_segment(index + 1).start) : span.end;
      visit(get_segment(index), TimeSpan{span.start, end});
      span.start = end;
    }
  }

  /// Returns the part of `span` in which `predicate(status)` holds.
  template <typename Predicate>
  [[nodiscard]] SpanSet select_spans(TimeSpan span, Predicate predicate) const {
    SpanSet spans;
    visit_segments(span, [&](const StatusSegment& segment, TimeSpan overlap) {
      if (predicate(segment.status)) spans += Span(overlap.start, overlap.end);
    });
    return spans;
  }

  void transfer_members(auto& archive) {
    archive.transfer_values(current_, earlier_, outside_bound_);
  }

 private:
  [[nodiscard]] const StatusSegment& get_segment(std::size_t index) const {
    return index < earlier_.size() ? earlier_[index] : current_;
  }

  [[nodiscard]] std::size_t find_index(ScenarioTime time) const {
    if (time >= current_.start) return earlier_.size();
    const auto next = std::ranges::upper_bound(earlier_, time, {}, &StatusSegment::start);
    return static_cast<std::size_t>(next - earlier_.begin()) - 1;
  }

  StatusSegment current_{.start = -kNever};
  std::vector<StatusSegment> earlier_;
  SpanSet outside_bound_;
};

}  // namespace synctree::lab
