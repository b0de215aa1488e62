// Summary statistics of a model's draws.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

namespace synctree::lab {

struct SampleStatistics {
  double mean = 0;
  double deviation = 0;
  double min = std::numeric_limits<double>::infinity();
  double max = -std::numeric_limits<double>::infinity();
};

/// `draw_value` receives the sample's index.
SampleStatistics measure_samples(int sample_count, auto&& draw_value) {
  SampleStatistics statistics;
  double mean_square = 0;
  for (int index = 0; index < sample_count; ++index) {
    const auto value = static_cast<double>(draw_value(index));
    statistics.mean += value / sample_count;
    mean_square += value * value / sample_count;
    statistics.min = std::min(statistics.min, value);
    statistics.max = std::max(statistics.max, value);
  }
  statistics.deviation = std::sqrt(mean_square - statistics.mean * statistics.mean);
  return statistics;
}

}  // namespace synctree::lab
