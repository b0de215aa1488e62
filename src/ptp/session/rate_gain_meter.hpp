// Measures what a link's exchange rate contributes to its bound. See journal/adaptive-rates.md.
#pragma once

#include <array>
#include <cmath>
#include <optional>

#include "core/interval.hpp"
#include "core/sample.hpp"

namespace synctree {

struct RateGain {
  /// The mean growth of the link's radius if every other sample were missing.
  double radius_ns = 0;
  /// Downstream over upstream samples. It is below 1 if the server lacks transmit timestamps.
  double downstream_ratio = 1;
  /// The gain that a long burst hides from `radius_ns`, because no sample reaches an edge.
  double hidden_radius_ns = 0;
};

/// Tracks the edge of the link's phase interval twice in each direction: from the even samples, and
/// from the odd ones. Asymmetry, floor slack and a standing queue move both edges alike, so their
/// distance holds only what the rate can change. No bound may rest on the result.
class RateGainMeter {
 public:
  /// Starts the measurement, or continues it. `rate_ppb` contains the link's rate, with its wander.
  void set_link_rate(Interval rate_ppb) { link_rate_ppb_ = rate_ppb; }
  void add_sample(const Sample& sample);
  /// Returns the gain since the previous call; empty without a sample in each direction.
  [[nodiscard]] std::optional<RateGain> take_gain();
  [[nodiscard]] bool is_started() const { return link_rate_ppb_.has_value(); }

 private:
  struct Edge {
    double distance_ns = 0;  ///< From the newest sample's delay down to the edge.
    double age_s = 0;
  };
  struct EdgePair {
    OscillatorTime time = OscillatorTime::min();
    Duration delay{};  ///< Receive minus transmit timestamp of the newest sample.
    std::array<Edge, 2> edges;
    double gain_sum_ns = 0;
    int sample_count = 0;
    /// The least distances of the even and the odd samples from the edge, since `take_gain`.
    std::array<double, 2> min_distances_ns{HUGE_VAL, HUGE_VAL};
    double growth_ns = 0;  ///< Of the edge, since a sample last reached it.
  };

  /// Returns the gain that `pair` would have shown, if a sample had reached its edge.
  [[nodiscard]] static double estimate_hidden_gain_ns(const EdgePair& pair);

  std::optional<Interval> link_rate_ppb_;
  PerDirection<EdgePair> pairs_;
};

}  // namespace synctree
