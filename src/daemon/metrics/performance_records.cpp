#include "daemon/metrics/performance_records.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

namespace synctree {
namespace {

/// Each event causes a call too, which must not weight its second more.
constexpr Duration kMinSampleInterval = 750ms;
/// The daemon was paused during a longer interval.
constexpr Duration kMaxSampleInterval = 3s;

}  // namespace

// Welford's update, because the deviation of a delay is a millionth of its mean.
void PerformanceRecords::Statistics::add_value(double value) {
  const double deviation = value - mean;
  mean += deviation / ++count;
  squared_deviation_sum += deviation * (value - mean);
  minimum = std::min(minimum, value);
  maximum = std::max(maximum, value);
}

Json PerformanceRecords::Statistics::encode_values() const {
  if (count == 0) return Json::object();
  return {{"average", mean},
          {"minimum", minimum},
          {"maximum", maximum},
          {"stddev", std::sqrt(squared_deviation_sum / count)}};
}

void PerformanceRecords::add_values(Record& record, const NodeStatus& status) {
  record.bound_ns.add_value(status.clock.bound_ns);
  const ParentStatus* const parent = status.find_active_parent();
  if (parent == nullptr) return;
  if (parent->offset_ns) record.offset_ns.add_value(-*parent->offset_ns);
  const auto [downstream_ns, upstream_ns] = parent->delays_ns;
  if (!downstream_ns || !upstream_ns) return;
  record.delays_ns[kDownstream].add_value(*downstream_ns);
  record.delays_ns[kUpstream].add_value(*upstream_ns);
  record.mean_path_delay_ns.add_value((*downstream_ns + *upstream_ns) / 2);
}

void PerformanceRecords::add_sample(MonotonicTime now, const NodeStatus& status) {
  const Duration interval = now - sample_time_.value_or(now);
  if (sample_time_ && interval < kMinSampleInterval) return;
  sample_time_ = now;
  const bool has_gap = interval > kMaxSampleInterval;
  for (auto& [period, first_index, max_count, records] : series_) {
    if (records.empty()) records.push_front({now});
    records.front().has_gap |= has_gap;
    while (now >= records.front().start_time + period) {
      records.push_front({records.front().start_time + period, has_gap});
      if (records.size() > max_count) records.pop_back();
    }
    if (status.clock.state != ClockState::kLocked) continue;
    if (!has_gap) records.front().locked_duration += interval;
    add_values(records.front(), status);
  }
}

Json PerformanceRecords::encode_records() const {
  Json result = Json::array();
  for (const Series& series : series_) {
    for (std::size_t index = series.first_index; const Record& record : series.records) {
      result.push_back(
          {{"index", index},
           {"start_ns", record.start_time.time_since_epoch().count()},
           {"age_s", (sample_time_.value_or(record.start_time) - record.start_time) / 1s},
           {"complete", index != series.first_index && !record.has_gap},
           {"locked_s", std::round(to_seconds(record.locked_duration))},
           {"max_bound_ns", record.bound_ns.encode_values().value("maximum", Json())},
           {"offset_ns", record.offset_ns.encode_values()},
           {"mean_path_delay_ns", record.mean_path_delay_ns.encode_values()},
           {"downstream_delay_ns", record.delays_ns[kDownstream].encode_values()},
           {"upstream_delay_ns", record.delays_ns[kUpstream].encode_values()}});
      ++index;
    }
  }
  return result;
}

}  // namespace synctree
