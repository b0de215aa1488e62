#include "linux/load_meter.hpp"

#include <algorithm>
#include <cmath>

namespace synctree {
namespace {

// A time constant of 2 s. Denied clients retry, so admission follows the peaks of the estimate.
constexpr double kSmoothingFactor = 0.125;
// An idle thread has no measurement. It assumes 2,500 short exchange clients a core, and gives that
// the weight of a measurement at 3% load.
constexpr double kPriorCpuShare = 0.03;
constexpr double kPriorWorkRate = 320'000 * kPriorCpuShare;
// 128 short exchange clients. Other work on the thread never makes it deny all service.
constexpr double kMinWorkRate = 16'384;
// A stall of any length affects two intervals at most, so a pause does not count as overload.
constexpr int kOverloadIntervalCount = 3;

}  // namespace

ServerLoad LoadMeter::sample_load(MonotonicTime now, Duration cpu_time) {
  double interval_cpu_share = 0;
  if (interval_.start_time) {
    const double elapsed_s = to_seconds(now - *interval_.start_time);
    interval_cpu_share = to_seconds(cpu_time - interval_.start_cpu_time) / elapsed_s;
    cpu_share_ = std::lerp(cpu_share_, interval_cpu_share, kSmoothingFactor);
    work_rate_ =
        std::lerp(work_rate_, static_cast<double>(interval_.work) / elapsed_s, kSmoothingFactor);
    const bool has_served_all = interval_.has_cleared_backlog && !interval_.has_shed_request;
    backlog_interval_count_ = has_served_all ? 0 : backlog_interval_count_ + 1;
  }
  interval_ = {now, cpu_time};
  return {.max_work_rate = compute_max_work_rate(),
          .cpu_share = interval_cpu_share,
          .is_overloaded = backlog_interval_count_ >= kOverloadIntervalCount};
}

std::uint64_t LoadMeter::compute_max_work_rate() const {
  // The mean cost includes the fixed cost of polling, so it overestimates that of further work.
  const double work_rate_per_core = (work_rate_ + kPriorWorkRate) / (cpu_share_ + kPriorCpuShare);
  return static_cast<std::uint64_t>(
      std::max(work_rate_ + (max_cpu_share_ - cpu_share_) * work_rate_per_core, kMinWorkRate));
}

}  // namespace synctree
