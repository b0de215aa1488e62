#include "synctreectl/performance_model.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "ptp/wire/data_set_codec.hpp"

namespace synctree {
namespace {

constexpr Duration kTimeTick = 10ms;

Json encode_record(const Json& record) {
  // A timeticks value wraps after 497 days.
  const auto tick_count =
      static_cast<std::uint32_t>(Duration{record.at("start_ns").get<std::int64_t>()} / kTimeTick);
  Json result{{"index", record.at("index")},
              {"measurement-valid", !record.at("offset_ns").empty()},
              {"period-complete", record.at("complete")},
              {"pm-time", tick_count}};
  for (const auto& [key, name] :
       {std::pair{"downstream_delay_ns", "time-transmitter-time-receiver-delay"},
        {"upstream_delay_ns", "time-receiver-time-transmitter-delay"},
        {"mean_path_delay_ns", "mean-path-delay"},
        {"offset_ns", "offset-from-time-transmitter"}}) {
    for (const auto& [statistic, value_ns] : record.at(key).items()) {
      result[fmt::format("{}-{}", statistic, name)] =
          fmt::to_string(layout::to_time_interval(value_ns.get<double>()));
    }
  }
  return result;
}

}  // namespace

Json encode_performance_model(const Json& records) {
  Json data_set{{"enable", !records.empty()}};
  for (const Json& record : records) data_set["record-list"].push_back(encode_record(record));
  const Json instance{{"instance-index", 0}, {"performance-monitoring-ds", std::move(data_set)}};
  return {{"ieee1588-ptp-tt:ptp", {{"instances", {{"instance", Json::array({instance})}}}}}};
}

}  // namespace synctree
