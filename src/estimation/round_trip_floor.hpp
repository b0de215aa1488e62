// Learns the round-trip floor of one route from consecutive windows.
#pragma once

#include <limits>

#include "core/interval.hpp"
#include "estimation/envelope_fit.hpp"
#include "estimation/saved_floor.hpp"
#include "estimation/tail_histogram.hpp"

namespace synctree::estimation {

/// A smaller margin leaves most of the phase budget, and means that samples at the floor are
/// frequent.
inline constexpr double kSharpMarginNs = 1500;
/// Twice the margin that fills the default phase budget.
inline constexpr double kMaxUsableMarginNs = 20'000;

class RoundTripFloor {
 public:
  /// `noise_ns` is the limit on the error of one sample.
  RoundTripFloor(const OscillatorLimits& limits, double noise_ns)
      : limits_(limits), noise_ns_(noise_ns) {}

  void set_limits(const OscillatorLimits& limits) { limits_ = limits; }
  /// Discards everything but the saved or restored floor.
  void clear();

  /// Lets a floor that matches this one after `clear` take over the shape of its tail.
  void save_floor();
  /// `floor` is only exported again. No margin rests on it.
  void restore_floor(const SavedFloor& floor) { saved_floor_ = floor; }
  [[nodiscard]] std::optional<SavedFloor> export_floor() const;

  /// Chooses the shape that the margin assumes from the next window on.
  void learn_tail_shape(const PerDirection<TailHistogram>& tails);

  /// Uses the range from `fit` until later windows give a better one. For the first window of a
  /// route, which may hold samples of the previous route.
  void assume_window(const EnvelopeFit& fit);
  /// Keeps the range of an open window that will not be passed again.
  void close_window() {
    if (round_trips_.get_delays().empty()) assumed_range_ns_ = range_ns_;
  }
  /// Updates the range with a window that is still open, and so will be passed again.
  void preview_window(const EnvelopeFit& fit);
  /// Adds a window that shares no sample with any window added before.
  void add_window(const EnvelopeFit& fit);

  /// Makes a round trip below `limit_ns` a change of route, unless this route has had one.
  void apply_lower_limit(double limit_ns);
  /// Discards the limits of earlier margins.
  void reset_lower_limit() {
    if (range_ns_) highest_limit_ns_ = std::min(highest_limit_ns_, range_ns_->low);
  }

  /// Returns the range of the floor: from the lowest round trip less its margin, up to that round
  /// trip. Empty before the first window.
  [[nodiscard]] const std::optional<Interval>& get_range_ns() const { return range_ns_; }

  /// Returns whether both directions have had a flat density near the floor.
  [[nodiscard]] bool has_flat_tail() const { return has_flat_tail_; }
  /// Returns the smallest margin that any window has had in `direction`.
  [[nodiscard]] double get_least_margin_ns(Direction direction) const {
    return least_margins_ns_[direction];
  }
  [[nodiscard]] double get_least_margin_ns() const { return std::ranges::min(least_margins_ns_); }
  /// Returns the margin of the latest window alone.
  [[nodiscard]] double get_window_margin_ns() const { return window_margin_ns_; }

  /// Returns the margin of the sharpest window, if one direction has been much sharper, or else 0.
  [[nodiscard]] double get_one_sided_margin_ns() const;

  /// Returns true if `fit` is about as sharp as this route's best window, so it holds no ramp.
  [[nodiscard]] bool is_usually_sharp(const EnvelopeFit& fit) const {
    return fit.get_margin_ns() < 4 * least_window_margin_ns_;
  }

  /// Returns true if `fit` has a round trip below what any margin so far allowed for.
  [[nodiscard]] bool is_above(const EnvelopeFit& fit) const;
  /// Like `is_above`, but also allows for curved phase within the window of `fit`.
  [[nodiscard]] bool has_fallen(const EnvelopeFit& fit) const;
  /// Returns true if the floor under `fit` is probably higher, and its lower limit is higher.
  [[nodiscard]] bool is_below(const EnvelopeFit& fit) const;

  [[nodiscard]] bool has_moved(const EnvelopeFit& fit) const {
    return is_above(fit) || is_below(fit);
  }
  /// Returns the round trip of `fit` minus the lowest one so far.
  [[nodiscard]] double compute_shift(const EnvelopeFit& fit) const {
    return range_ns_ ? fit.get_round_trip_ns() - range_ns_->high : 0;
  }

 private:
  /// Returns how far below the lowest of `round_trips_` the floor may be.
  double update_margin();

  OscillatorLimits limits_;
  double noise_ns_;
  /// The lowest round trip, raised by the most that curved phase can have lowered it.
  double upper_limit_ns_ = std::numeric_limits<double>::infinity();
  TailShape shape_ = TailShape::kQuartic;
  bool has_flat_tail_ = false;  ///< `shape_` has been quadratic.
  /// The margin when `shape_` was last quadratic.
  double flat_margin_ns_ = std::numeric_limits<double>::infinity();
  double window_margin_ns_ = 0;
  double least_window_margin_ns_ = std::numeric_limits<double>::infinity();
  double curvature_ns_ = 0;  ///< How far `upper_limit_ns_` is above the range.
  /// The least margin of each direction in any window, open ones included.
  PerDirection<double> least_margins_ns_{std::numeric_limits<double>::infinity(),
                                         std::numeric_limits<double>::infinity()};
  std::optional<Interval> range_ns_;
  std::optional<Interval> assumed_range_ns_;
  std::optional<SavedFloor> saved_floor_;
  std::optional<double> flat_round_trip_ns_;  ///< Of the last saved floor that had a flat tail.
  double highest_limit_ns_ = -std::numeric_limits<double>::infinity();
  /// The highest lower limit from a window whose envelopes are as sharp as the timestamps.
  double resolved_limit_ns_ = -std::numeric_limits<double>::infinity();
  /// Round trips of the coarser direction's samples with the opposite envelope of their window.
  LowestDelays round_trips_;
};

}  // namespace synctree::estimation
