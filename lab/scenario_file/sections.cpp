#include "lab/scenario_file/sections.hpp"

namespace synctree::lab {

Interval read_interval(const TomlValue& value, NumberRange range) {
  if (!value.is_array()) {
    const double number = value.to_number(range);
    return {number, number};
  }
  const std::vector<TomlValue> limits = value.to_array();
  if (limits.size() != 2) {
    value.throw_error(fmt::format("must be [low, high], got {} values", limits.size()));
  }
  const Interval interval{limits[0].to_number(range), limits[1].to_number(range)};
  if (interval.low > interval.high) {
    value.throw_error(
        fmt::format("must have low <= high, got [{}, {}]", interval.low, interval.high));
  }
  return interval;
}

Interval get_interval(const TomlTable& table, std::string_view key, Interval default_value,
                      NumberRange range) {
  const auto value = table.find_value(key);
  return value ? read_interval(*value, range) : default_value;
}

std::optional<ClassIndex> find_burst_class(const TomlTable& table, std::string_view key,
                                           const Scenario& scenario) {
  const auto value = table.find_value(key);
  if (!value) return std::nullopt;
  return read_class_index(*value, scenario.burst_classes, "burst");
}

}  // namespace synctree::lab
