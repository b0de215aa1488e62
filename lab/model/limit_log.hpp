// Collects the limits that a run breaks. Private to this library.
#pragma once

#include <map>
#include <string_view>

#include "lab/model/declared_limits.hpp"

namespace synctree::lab {

inline constexpr const char* kClassCause = "class parameters";

/// Keeps the first cause, the most extreme value and the latest end for each key.
class LimitLog {
 public:
  static constexpr double kRoundingTolerance = 1e-7;

  struct Scope {
    std::string_view table;
    std::string_view class_name;
    std::string_view cause;
    ScenarioTime end_time = kNever;
  };

  void check_maximum(const Scope& scope, std::string_view name, double declared, double value) {
    if (value - declared > kRoundingTolerance) record_excess(scope, name, declared, value);
  }
  void check_minimum(const Scope& scope, std::string_view name, double declared, double value) {
    if (declared - value > kRoundingTolerance) record_excess(scope, name, declared, value);
  }
  void add_limit(const BrokenLimit& excess);
  [[nodiscard]] std::vector<BrokenLimit> list_limits() const;

 private:
  void record_excess(const Scope& scope, std::string_view name, double declared, double value);

  std::map<std::string, BrokenLimit> limits_;
};

}  // namespace synctree::lab
