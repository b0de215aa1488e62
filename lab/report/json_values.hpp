// Converts numbers and times to JSON.
#pragma once

#include <cmath>
#include <nlohmann/json.hpp>
#include <optional>

#include "lab/model/scenario_time.hpp"
#include "util/json.hpp"

namespace synctree::lab {

/// Whole numbers are written without a fraction.
[[nodiscard]] inline Json to_number(std::optional<double> value) {
  if (!value) return nullptr;
  const bool is_integer = std::abs(*value) < 0x1p53 && std::trunc(*value) == *value;
  return is_integer ? Json(static_cast<std::int64_t>(*value)) : Json(*value);
}

[[nodiscard]] inline Json to_json_seconds(ScenarioTime time) {
  return time >= kNever ? Json() : to_number(to_nanoseconds(time) / 1e9);
}

/// Keeps three decimal places.
[[nodiscard]] inline Json to_rounded_number(double value) {
  return to_number(std::round(value * 1e3) / 1e3);
}

}  // namespace synctree::lab
