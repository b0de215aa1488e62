// Estimates the work rate that a serving thread can sustain.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "core/time.hpp"
#include "ptp/responder/server_load.hpp"

namespace synctree {

/// Divides the completed work by the thread's own CPU time and the receive work on its core. Time
/// that the thread spends waiting for other programs lowers the estimate only once it causes
/// overload.
class LoadMeter {
 public:
  static constexpr Duration kSampleInterval = 250ms;

  /// `max_cpu_share` is the share of one core that the grants may use.
  explicit LoadMeter(double max_cpu_share) : max_cpu_share_(max_cpu_share) {}

  void record_work(std::uint64_t work) { interval_.work += work; }
  /// `has_backlog` is true if the poll left event packets or transmissions unhandled.
  void record_poll(bool has_backlog) { interval_.has_cleared_backlog |= !has_backlog; }
  void record_shed_request() { interval_.has_shed_request = true; }

  [[nodiscard]] bool is_sample_due(MonotonicTime now) const {
    return !interval_.start_time || now >= *interval_.start_time + kSampleInterval;
  }
  /// Ends the current interval. `cpu_time` is the total of the thread that does the work.
  /// `other_kernel_time` is a sample of `KernelTimeMeter`.
  [[nodiscard]] ServerLoad sample_load(MonotonicTime now, Duration cpu_time,
                                       Duration other_kernel_time = {});
  /// Returns false while the thread is too far from its limit for that sample to matter.
  [[nodiscard]] bool needs_kernel_time() const;

 private:
  struct Interval {
    std::optional<MonotonicTime> start_time;
    Duration start_cpu_time{};
    std::uint64_t work = 0;
    bool has_cleared_backlog = false;
    bool has_shed_request = false;
  };

  /// Updates `slow_rise_limit_`, and returns the estimate without it.
  [[nodiscard]] double update_cpu_limit(MonotonicTime now);
  [[nodiscard]] double compute_overload_limit(MonotonicTime now) const;

  double max_cpu_share_;
  Interval interval_;
  double work_rate_ = 0;
  double thread_share_ = 0;
  double other_kernel_share_ = 0;
  double previous_work_rate_ = 0;  ///< Of the last interval alone.
  double overload_work_rate_ = 0;  ///< Completed at `overload_time_`.
  std::optional<MonotonicTime> overload_time_;
  double slow_rise_limit_ = std::numeric_limits<double>::infinity();
  MonotonicTime slow_rise_end_ = MonotonicTime::min();
  int backlog_interval_count_ = 0;
  int shed_interval_count_ = 0;
};

}  // namespace synctree
