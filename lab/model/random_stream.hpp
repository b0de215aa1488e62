// Counter-based random numbers. A draw depends only on its key, so separate processes and threads
// agree on it without sharing state. The distributions of <random> are not used, because their
// output differs between standard libraries and their engines are too large to key per packet.
#pragma once

#include <cmath>
#include <cstdint>
#include <string_view>

#include "core/interval.hpp"

namespace synctree::lab {

/// The SplitMix64 generator.
class RandomStream {
 public:
  explicit constexpr RandomStream(std::uint64_t seed) : state_(seed) {}

  constexpr std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }

  /// Returns a value in [0, 1).
  double draw_unit() {
    return static_cast<double>(static_cast<std::int64_t>(draw_bits() >> 11)) * 0x1p-53;
  }
  double draw_uniform(Interval range) { return range.low + range.get_width() * draw_unit(); }
  double draw_symmetric(double limit) { return draw_uniform({-limit, limit}); }
  bool draw_bernoulli(double probability) { return draw_unit() < probability; }
  double draw_exponential(double mean) { return -mean * std::log(1 - draw_unit()); }
  /// Mean 0 and standard deviation 1.
  double draw_gaussian();
  double draw_gamma(double shape, double scale);

 private:
  std::uint64_t state_;
};

/// Returns the seed of the independent substream `key` of `seed`.
[[nodiscard]] constexpr std::uint64_t derive_seed(std::uint64_t seed, std::uint64_t key) {
  return RandomStream(seed ^ RandomStream(key).draw_bits()).draw_bits();
}

[[nodiscard]] constexpr std::uint64_t derive_seed(std::uint64_t seed, std::string_view key) {
  for (const char character : key) seed = derive_seed(seed, static_cast<unsigned char>(character));
  return derive_seed(seed, ~key.size());
}

}  // namespace synctree::lab
