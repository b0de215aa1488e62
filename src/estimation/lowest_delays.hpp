// Order statistics of delays, and how far below them the floor can lie.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>

namespace synctree::estimation {

/// The largest exponent `a` for which P(queueing < x) may be proportional to x^a near the floor.
enum class TailShape : std::uint8_t {
  kLinear,     ///< Exponential and uniform queueing, and any path that is sometimes idle.
  kQuadratic,  ///< Two queues in series that are never idle.
  kQuartic,    ///< Gamma of shape 4, or many loaded switches in series.
};

/// The lowest values of a set of delays, in ascending order.
class LowestDelays {
 public:
  static constexpr std::size_t kCapacity = 32;
  /// Fewer values give an infinite margin.
  static constexpr std::size_t kMinCount = 6;

  void add_delay(double delay_ns);

  [[nodiscard]] std::span<const double> get_delays() const {
    return {delays_ns_.data(), delays_ns_.size()};
  }

  /// Returns a limit on (lowest delay - floor). `noise_ns` limits the error of one delay.
  [[nodiscard]] double compute_margin(TailShape shape, double noise_ns) const;

 private:
  boost::container::static_vector<double, kCapacity> delays_ns_;
};

}  // namespace synctree::estimation
