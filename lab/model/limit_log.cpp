#include "lab/model/limit_log.hpp"

#include <fmt/format.h>

#include <cmath>

namespace synctree::lab {

std::vector<BrokenLimit> LimitLog::list_limits() const {
  std::vector<BrokenLimit> limits;
  limits.reserve(limits_.size());
  for (const auto& entry : limits_) limits.push_back(entry.second);
  return limits;
}

void LimitLog::record_excess(const Scope& scope, std::string_view name, double declared,
                             double value) {
  add_limit({fmt::format("{}.{}.{}", scope.table, scope.class_name, name), declared, value,
             std::string(scope.cause), std::min(scope.end_time, kNever)});
}

void LimitLog::add_limit(const BrokenLimit& excess) {
  BrokenLimit& limit = limits_.try_emplace(excess.key, excess).first->second;
  limit.end_time = std::max(limit.end_time, excess.end_time);
  if (std::abs(excess.worst_value - excess.declared_value) >
      std::abs(limit.worst_value - limit.declared_value)) {
    limit.declared_value = excess.declared_value;
    limit.worst_value = excess.worst_value;
  }
}

}  // namespace synctree::lab
