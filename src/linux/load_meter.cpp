#include "linux/load_meter.hpp"

#include <algorithm>
#include <cmath>

namespace synctree {
namespace {

// A time constant of 2 s.
constexpr double kSmoothingFactor = 0.125;
// Denied clients retry, so admission would follow every peak of the estimate. For a minute after
// the thread was near its CPU limit, the work rate limit therefore rises by at most 0.2% a second.
constexpr double kNearLimitRatio = 0.9;
constexpr Duration kSlowRiseDuration = 1min;
constexpr double kSlowRiseFactor = 1.0005;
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
  ServerLoad load;
  if (interval_.start_time) {
    const double elapsed_s = to_seconds(now - *interval_.start_time);
    load.cpu_share = to_seconds(cpu_time - interval_.start_cpu_time) / elapsed_s;
    load.work_rate = static_cast<double>(interval_.work) / elapsed_s;
    cpu_share_ = std::lerp(cpu_share_, load.cpu_share, kSmoothingFactor);
    work_rate_ = std::lerp(work_rate_, load.work_rate, kSmoothingFactor);
    const bool has_served_all = interval_.has_cleared_backlog && !interval_.has_shed_request;
    backlog_interval_count_ = has_served_all ? 0 : backlog_interval_count_ + 1;
  }
  interval_ = {now, cpu_time};
  update_max_work_rate(now);
  load.max_work_rate = static_cast<std::uint64_t>(max_work_rate_);
  load.is_overloaded = backlog_interval_count_ >= kOverloadIntervalCount;
  return load;
}

void LoadMeter::update_max_work_rate(MonotonicTime now) {
  // The mean cost includes the fixed cost of polling, so it overestimates that of further work.
  const double work_rate_per_core = (work_rate_ + kPriorWorkRate) / (cpu_share_ + kPriorCpuShare);
  const double estimate =
      std::max(work_rate_ + (max_cpu_share_ - cpu_share_) * work_rate_per_core, kMinWorkRate);
  if (cpu_share_ >= kNearLimitRatio * max_cpu_share_) slow_rise_end_ = now + kSlowRiseDuration;
  max_work_rate_ =
      now < slow_rise_end_ ? std::min(estimate, kSlowRiseFactor * max_work_rate_) : estimate;
}

}  // namespace synctree
