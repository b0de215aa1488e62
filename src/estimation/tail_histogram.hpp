// Measures how fast the density of one direction's delays rises above its envelope.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "estimation/lowest_delays.hpp"

namespace synctree::estimation {

class TailHistogram {
 public:
  void add_residual(double residual_ns) {
    if (++counts_[compute_bin(residual_ns)] < kMaxCount) return;
    for (std::uint16_t& count : counts_) count /= 2;
  }

  /// Returns `kQuadratic` if the density is flat from the envelope up to twice `distance_ns`, and
  /// otherwise `kQuartic`. `distance_ns` must be well above the error of the envelope.
  [[nodiscard]] TailShape compute_shape(double distance_ns) const {
    std::array<unsigned, kBinCount> totals{};
    std::inclusive_scan(counts_.begin(), counts_.end(), totals.begin(), std::plus{}, 0U);
    std::size_t index = compute_bin(distance_ns);
    while (index < kBinCount && totals[index] < kMinCount) ++index;
    if (index + kBulkOctaveCount >= kBinCount) return TailShape::kQuartic;
    const double doubled = totals[index + 1];
    const bool is_flat =
        doubled >= kMinGrowth * totals[index] && doubled <= kMaxGrowth * totals[index];
    const bool is_in_tail = doubled <= kMaxTailShare * totals[index + kBulkOctaveCount];
    return is_flat && is_in_tail ? TailShape::kQuadratic : TailShape::kQuartic;
  }

 private:
  /// Each bin is one octave.
  static constexpr std::size_t kBinCount = 20;
  static constexpr std::uint32_t kFirstBinNs = 32;
  static constexpr double kMaxResidualNs = (kFirstBinNs << (kBinCount - 1)) - 1;
  static constexpr std::uint16_t kMaxCount = 16000;
  /// Twice the distance holds 2 times the count if the density is flat, and 4 times for exponent 2.
  static constexpr double kMaxGrowth = 2.3;
  /// Less growth means that the envelope was above the floor, which fills the first bin.
  static constexpr double kMinGrowth = 1.6;
  static constexpr unsigned kMinCount = 56;
  /// Every density is flat near its mode, so the tested range must be a small part of the bulk.
  static constexpr double kMaxTailShare = 0.5;
  static constexpr std::size_t kBulkOctaveCount = 3;

  static std::size_t compute_bin(double residual_ns) {
    return std::bit_width(static_cast<std::uint32_t>(std::clamp(residual_ns, 0.0, kMaxResidualNs)) /
                          kFirstBinNs);
  }

  std::array<std::uint16_t, kBinCount> counts_{};
};

}  // namespace synctree::estimation
