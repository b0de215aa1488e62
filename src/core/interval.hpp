// Closed intervals of real numbers.
#pragma once

#include <algorithm>
#include <cassert>
#include <optional>

namespace synctree {

struct Interval {
  double low = 0;
  double high = 0;

  [[nodiscard]] constexpr double get_width() const { return high - low; }
  [[nodiscard]] constexpr double get_midpoint() const { return (low + high) / 2; }
  /// Returns the largest absolute value in the interval.
  [[nodiscard]] constexpr double get_magnitude() const { return std::max(-low, high); }
  [[nodiscard]] constexpr bool contains(double value) const {
    return low <= value && value <= high;
  }
  [[nodiscard]] constexpr bool covers(Interval other) const {
    return low <= other.low && other.high <= high;
  }
  [[nodiscard]] constexpr bool overlaps(Interval other) const {
    return low <= other.high && other.low <= high;
  }
  [[nodiscard]] constexpr double clamp(double value) const {
    return std::min(std::max(value, low), high);
  }
  [[nodiscard]] constexpr Interval clamp(Interval other) const {
    return {clamp(other.low), clamp(other.high)};
  }
  [[nodiscard]] constexpr Interval shift(double offset) const {
    return {low + offset, high + offset};
  }
  [[nodiscard]] constexpr Interval scale(double factor) const {
    return {std::min(low * factor, high * factor), std::max(low * factor, high * factor)};
  }
  [[nodiscard]] constexpr Interval widen(double margin) const {
    assert(margin >= 0);
    return {low - margin, high + margin};
  }
  /// Empty if the intervals are disjoint.
  [[nodiscard]] constexpr std::optional<Interval> intersect(Interval other) const {
    if (!overlaps(other)) return std::nullopt;
    return Interval{std::max(low, other.low), std::min(high, other.high)};
  }
  [[nodiscard]] constexpr Interval compute_hull(Interval other) const {
    return {std::min(low, other.low), std::max(high, other.high)};
  }
  friend constexpr Interval operator+(Interval left, Interval right) {
    return {left.low + right.low, left.high + right.high};
  }
  friend constexpr bool operator==(Interval, Interval) = default;
};

}  // namespace synctree
