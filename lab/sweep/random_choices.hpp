// The draws that the scenario generator needs.
#pragma once

#include <cmath>
#include <initializer_list>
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
  /// Returns a log-uniform magnitude with a random sign.
  double draw_signed(Interval magnitudes) {
    const double magnitude = draw_log_uniform(magnitudes);
    return draw_bernoulli(0.5) ? magnitude : -magnitude;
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
