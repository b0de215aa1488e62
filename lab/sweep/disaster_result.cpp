#include "lab/sweep/disaster_result.hpp"

#include <fmt/format.h>

#include <cmath>

namespace synctree::lab {

DisasterResult DisasterResult::from_run(const Scenario& scenario, const CheckResult& result) {
  DisasterResult disaster{.transmit_ratio = result.metrics.transmit_ratio.value_or(0)};
  ScenarioTime end_time{};
  for (const ScenarioEvent& event : scenario.events) end_time = std::max(end_time, event.span.end);
  for (auto index = end_time / result.bucket_duration; index < std::ssize(result.buckets);
       ++index) {
    const TimeBucket& bucket = result.buckets[static_cast<std::size_t>(index)];
    if (bucket.sample_count == 0 || bucket.transmit_count < bucket.sample_count) continue;
    disaster.recovery_s = static_cast<int>(
        std::ceil(std::fdim(to_seconds(index * result.bucket_duration), to_seconds(end_time))));
    break;
  }
  return disaster;
}

std::string DisasterResult::format_line() const {
  return fmt::format("transmit_ratio {:.4f}, recovery {}", transmit_ratio,
                     recovery_s ? fmt::format("{} s", *recovery_s) : "never");
}

void DisasterTotals::add_result(const DisasterResult& result) {
  transmit_ppm_sum += static_cast<std::uint64_t>(std::llround(result.transmit_ratio * 1e6));
  ++(result.recovery_s ? counts_by_recovery_s[*result.recovery_s] : unrecovered_count);
}

std::uint64_t DisasterTotals::count_schedules() const {
  std::uint64_t total = unrecovered_count;
  for (const auto& [recovery_s, count] : counts_by_recovery_s) total += count;
  return total;
}

std::string DisasterTotals::format_line() const {
  const std::uint64_t total = count_schedules();
  const auto format_percentile = [&](std::uint64_t percent) -> std::string {
    std::uint64_t rank = 0;
    for (const auto& [recovery_s, count] : counts_by_recovery_s) {
      rank += count;
      if (100 * rank >= percent * total) return fmt::format("{} s", recovery_s);
    }
    return "never";
  };
  return fmt::format("mean transmit_ratio {:.4f}; recovery: half {}, 90% {}, last {}",
                     static_cast<double>(transmit_ppm_sum) / 1e6 / static_cast<double>(total),
                     format_percentile(50), format_percentile(90), format_percentile(100));
}

}  // namespace synctree::lab
