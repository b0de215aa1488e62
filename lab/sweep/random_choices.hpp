// The draws that the scenario generator needs.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include <initializer_list>
#include <string>
#include <vector>

#include "lab/model/random_stream.hpp"

namespace synctree::lab {

class RandomChoices : public RandomStream {
 public:
  using RandomStream::RandomStream;

  /// Both limits are inclusive.
  std::size_t draw_integer(std::size_t low, std::size_t high) {
    return low + draw_bits() % (high - low + 1);
  }
  double draw_log_uniform(Interval range) {
    return std::exp(draw_uniform({std::log(range.low), std::log(range.high)}));
  }
  /// Returns a log-uniform value with three significant digits, which prints without error.
  double draw_rounded(Interval range) {
    return std::stod(fmt::format("{:.3g}", draw_log_uniform(range)));
  }
  template <typename Value>
  Value draw_element(const std::vector<Value>& values) {
    return values[draw_integer(0, values.size() - 1)];
  }
  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return draw_element(std::vector(values));
  }
};

}  // namespace synctree::lab
