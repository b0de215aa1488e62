// Combines per-link estimates over a scenario's tree, without the protocol or the published clock.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::bench {

enum class Method : std::uint8_t {
  kAsymmetryOnly,  ///< The error that no two-way method can remove.
  kMinimumFilter,
  kGatedKalman,
  kPolygonMidpoint,
  kOneSided,  ///< LinkEstimator.
};

enum class Topology : std::uint8_t {
  kComposed,     ///< Each node measures its first parent's raw oscillator.
  kCascaded,     ///< Each node measures its first parent's estimate.
  kFused,        ///< Each node averages the estimates through all parents but its peers.
  kLowestBound,  ///< Each node uses the parent that gives the lowest median bound.
};

struct Variant {
  Method method = Method::kOneSided;
  Topology topology = Topology::kComposed;
  double window_s = 16;          ///< Minimum filter.
  double gain = 0.5;             ///< Minimum filter.
  double gate_ns = 3000;         ///< Kalman filter.
  double random_walk_ratio = 1;  ///< Kalman filter, as a multiple of the declared drift.
};

/// Samples of all radios after the warm-up.
struct TreeResult {
  std::vector<double> errors_ns;
  std::vector<double> bounds_ns;
  double cpu_ns = 0;  ///< Per exchange.
};

[[nodiscard]] TreeResult evaluate_tree(const lab::Scenario& scenario, const Variant& variant);

}  // namespace synctree::bench
