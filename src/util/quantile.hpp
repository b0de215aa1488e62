// Quantiles of measured values.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace synctree {

/// Returns the value at `fraction` of the sorted `values`, or 0 if there are none.
template <typename Value>
[[nodiscard]] Value compute_quantile(std::vector<Value> values, double fraction) {
  if (values.empty()) return Value{};
  const auto index = std::lround(fraction * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, values.begin() + index);
  return values[index];
}

}  // namespace synctree
