#include "linux/loop/load_meter.hpp"

#include <algorithm>
#include <cmath>

namespace synctree {
namespace {

// A time constant of 2 s.
constexpr double kSmoothingFactor = 0.125;
// Denied clients retry, so admission would follow every peak of the estimate. For a minute after
// the thread was near its CPU limit, the limit for admission therefore rises by at most 0.2% a
// second.
constexpr double kNearLimitRatio = 0.9;
constexpr Duration kSlowRiseDuration = 1min;
constexpr double kSlowRiseFactor = 1.0005;
// Below this share of its CPU limit, the thread has lost its load, and the slow rise ends.
constexpr double kUnloadedRatio = 0.5;
// An idle thread has no measurement. It assumes 2,500 short exchange clients a core, and gives that
// the weight of a measurement at 3% load.
constexpr double kPriorCpuShare = 0.03;
constexpr double kPriorWorkRate = 320'000 * kPriorCpuShare;
// 128 short exchange clients. Other work on the thread never makes it deny all service.
constexpr double kMinWorkRate = 16'384;
// A stall of any length affects two intervals at most, so a pause does not count as overload.
constexpr int kOverloadShedIntervalCount = 3;
// A backlog alone loses no request unless the receive buffer is full. So the thread first sheds
// transmit timestamps, and has the difference of these counts to clear it that way.
constexpr int kCongestionIntervalCount = 2;
constexpr int kOverloadBacklogIntervalCount = 8;
// The limit returns to the work rate of an overload after this time.
constexpr Duration kOverloadProbeTime = 10s;
// Without another overload by this time, its cause has ended, and the limit doubles each second.
constexpr Duration kOverloadEndTime = 15s;
// A request costs less to receive than to answer, so further kernel time is that of other programs.
constexpr double kMaxReceiveCostRatio = 0.5;
constexpr double kMinMeasuredShareRatio = 0.1;

}  // namespace

bool LoadMeter::needs_kernel_time() const {
  return thread_share_ > kMinMeasuredShareRatio * max_cpu_share_;
}

ServerLoad LoadMeter::sample_load(MonotonicTime now, Duration cpu_time,
                                  Duration other_kernel_time) {
  ServerLoad load;
  if (interval_.start_time) {
    load.interval = now - *interval_.start_time;
    const double elapsed_s = to_seconds(load.interval);
    load.cpu_share = to_seconds(cpu_time - interval_.start_cpu_time) / elapsed_s;
    load.work_rate = static_cast<double>(interval_.work) / elapsed_s;
    thread_share_ = std::lerp(thread_share_, load.cpu_share, kSmoothingFactor);
    other_kernel_share_ =
        std::lerp(other_kernel_share_, to_seconds(other_kernel_time) / elapsed_s, kSmoothingFactor);
    work_rate_ = std::lerp(work_rate_, load.work_rate, kSmoothingFactor);
    const bool has_served_all = interval_.has_cleared_backlog && !interval_.has_shed_request;
    backlog_interval_count_ = has_served_all ? 0 : backlog_interval_count_ + 1;
    shed_interval_count_ = interval_.has_shed_request ? shed_interval_count_ + 1 : 0;
  }
  interval_ = {now, cpu_time};
  load.is_congested =
      shed_interval_count_ > 0 || backlog_interval_count_ >= kCongestionIntervalCount;
  load.is_overloaded = shed_interval_count_ >= kOverloadShedIntervalCount ||
                       backlog_interval_count_ >= kOverloadBacklogIntervalCount;
  if (load.is_overloaded) {
    overload_time_ = now;
    overload_work_rate_ =
        std::max(load.work_rate, previous_work_rate_);  // One may contain a stall.
  }
  previous_work_rate_ = load.work_rate;
  const double limit =
      std::max(std::min(update_cpu_limit(now), compute_overload_limit(now)), kMinWorkRate);
  const double admission_limit = std::min(limit, slow_rise_limit_);
  load.max_work_rate = static_cast<std::uint64_t>(admission_limit);
  load.elastic_work_rate = limit - admission_limit;
  return load;
}

// A CPU quota shows only when it is reached, so the limit has to probe for its removal.
double LoadMeter::compute_overload_limit(MonotonicTime now) const {
  if (!overload_time_) return std::numeric_limits<double>::infinity();
  const double age_ratio = to_seconds(now - *overload_time_) / to_seconds(kOverloadProbeTime);
  const double doubling_count = std::max(to_seconds(now - *overload_time_ - kOverloadEndTime), 0.0);
  return std::max(overload_work_rate_, kMinWorkRate) *
         std::lerp(kKeptWorkShare, 1.0, std::pow(age_ratio, 3)) * std::exp2(doubling_count);
}

double LoadMeter::update_cpu_limit(MonotonicTime now) {
  const double cpu_share =
      thread_share_ + std::clamp(other_kernel_share_, 0.0, kMaxReceiveCostRatio * thread_share_);
  // The mean cost includes the fixed cost of polling, so it overestimates that of further work.
  const double work_rate_per_core = (work_rate_ + kPriorWorkRate) / (cpu_share + kPriorCpuShare);
  const double estimate =
      std::max(work_rate_ + (max_cpu_share_ - cpu_share) * work_rate_per_core, kMinWorkRate);
  slow_rise_limit_ *= kSlowRiseFactor;
  if (cpu_share >= kNearLimitRatio * max_cpu_share_) {
    slow_rise_end_ = now + kSlowRiseDuration;
    slow_rise_limit_ = std::min(slow_rise_limit_, estimate);
  } else if (now >= slow_rise_end_ || cpu_share < kUnloadedRatio * max_cpu_share_) {
    slow_rise_limit_ = std::numeric_limits<double>::infinity();
  }
  return estimate;
}

}  // namespace synctree
