// Measures a lower limit on a link's round trip. It holds the only statistics in the bound.
// docs/error-bound.md states its assumptions.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "path/delay_limits.hpp"
#include "path/delay_tail.hpp"
#include "path/exchange_blocks.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

/// A survey takes one window, and at least this many exchanges.
inline constexpr std::size_t kSurveyExchangeCount = 1600;
/// A packet within this distance of the lowest delay counts as free of a standing queue.
inline constexpr double kNearFloorNs = 2000;
/// The round trip that 300 km of fibre lose over 20 K. A larger fall is another route or a queue.
inline constexpr double kMaxRecentFallNs = 500;
/// No fibre cools that much in a shorter time, but a queue can drain so slowly.
inline constexpr double kMinFallDurationS = 600;

enum class SurveyEvent : std::uint8_t { kNone, kLongerRoute, kLoweredFloor, kRefutedFloor };

class FloorSurvey {
 public:
  /// Without a declared window, the survey takes at least a horizon, and never follows a longer
  /// route.
  explicit FloorSurvey(const DelayLimits& delays);

  /// Takes the cap of `delays`. It limits the floor from now on.
  void set_cap(const DelayLimits& delays);

  /// `period` is the time between requests, and `limits` are those of the link's rate.
  [[nodiscard]] SurveyEvent add_exchange(const PerDirection<Sample>& samples, Duration period,
                                         const OscillatorLimits& limits);
  /// Takes a gap below the floor, as of a cooling fibre. Returns false, and changes nothing, if the
  /// recent falls add up to more than that explains.
  [[nodiscard]] bool try_lower_floor(double gap_ns);
  /// Ends the current run, because the phase may have jumped.
  void end_run() {
    blocks_.clear();
    previous_time_.reset();
  }
  /// Discards the incomplete surveys, because their packets could not reach the floor.
  void discard_candidates() { candidates_.clear(); }

  [[nodiscard]] Duration get_window() const { return from_seconds(window_s_); }
  /// Returns 0 until a survey is complete.
  [[nodiscard]] double get_floor_ns() const { return floor_ns_; }
  /// Returns by how much recent floors may have been too high.
  [[nodiscard]] double get_recent_fall_ns() const {
    return recent_falls_.empty() ? 0 : recent_falls_.front().floor_ns - recent_falls_.back().gap_ns;
  }
  /// Returns the floor of the oldest incomplete survey, or 0. No bound may rest on it.
  [[nodiscard]] double compute_candidate_floor_ns() const;

  /// Returns how much of the first survey is complete, from 0 to 1.
  [[nodiscard]] double compute_progress() const;
  /// Returns the exchange rate that helps the survey: 0 once recent exchanges were near a floor.
  [[nodiscard]] double compute_useful_rate_hz() const;

  /// Returns the interval from the floor to the lowest gap; empty without a floor.
  [[nodiscard]] std::optional<Interval> export_range_ns() const;
  /// Takes an exported range. Its floor applies while the lowest new gap is near the range.
  void restore_range(std::optional<Interval> range_ns) { stored_range_ns_ = range_ns; }
  /// Returns the range from before the last longer route, to which the link may return.
  [[nodiscard]] std::optional<Interval> get_shorter_range_ns() const { return shorter_range_ns_; }

 private:
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  struct Fall {
    double floor_ns = 0;
    double gap_ns = 0;
    double age_s = 0;  ///< Counts only the time in runs.
  };

  /// The round trips since one start time.
  struct Survey {
    double duration_s = 0;
    std::size_t exchange_count = 0;
    std::size_t rise_count = 0;  ///< `exchange_count` when it rose above the current survey, or 0.
    bool needs_rise =
        false;  ///< It began as the round trips left the floor, and ends at their return.
    double counted_exchange_count = 0;  ///< Those in runs of at least one window.
    double run_duration_s = 0;
    double uncounted_exchange_count = 0;  ///< Of the current run.
    double lowest_gap_ns = kInfinity;
    double lowest_unbiased_gap_ns = kInfinity;  ///< Each gap less its bias.
    std::array<std::vector<RoundTrip>, kBlockSizes.size()> lowest_round_trips;  ///< Ascending.
    PerDirection<DelayTail> tails;

    void count_exchange(double elapsed_s, bool continues_run, double window_s);
    void add_round_trip(std::size_t size_index, RoundTrip round_trip);
    [[nodiscard]] bool is_complete() const;
    [[nodiscard]] std::ptrdiff_t count_thin_tails() const {
      return std::ranges::count_if(tails, &DelayTail::is_thin);
    }
    [[nodiscard]] double compute_floor_ns(double resolution_ns,
                                          bool covers_hidden_queue = true) const;
  };

  void visit_surveys(auto visit);
  void count_exchange(OscillatorTime time, Duration period);
  void start_candidate(double elapsed_s);
  void limit_lowest_gaps(double gap_ns);
  /// Returns the round trip that no gap may be below.
  [[nodiscard]] double get_gap_limit_ns() const;
  void update_tails();
  SurveyEvent update_floor();
  [[nodiscard]] double compute_floor_ns() const;

  PathLimits path_;
  double window_s_;
  double sample_error_ns_;
  double cap_ns_ = kInfinity;
  double floor_ns_ = 0;
  double highest_floor_ns_ = 0;     ///< A floor can fall, but the set keeps its constraints.
  std::vector<Fall> recent_falls_;  ///< The oldest first.
  /// Of the oldest candidate, once it has a quarter of its exchanges.
  double candidate_margin_ns_ = 0;
  double lowest_gap_ns_ = kInfinity;       ///< Of all exchanges.
  double queued_duration_s_ = 0;           ///< Since the last round trip near the floor.
  std::size_t queued_exchange_count_ = 0;  ///< Likewise.
  std::optional<Interval> stored_range_ns_;
  std::optional<Interval> shorter_range_ns_;
  std::optional<Survey> current_;
  std::vector<Survey> candidates_;  ///< Incomplete, and the oldest first.
  std::optional<OscillatorTime> previous_time_;
  double run_max_silence_s_ = 0;
  Duration run_min_period_{};
  ExchangeBlocks blocks_;
};

}  // namespace synctree
