// Chooses the exchange rate with the active parent. See journal/adaptive-rates.md.
#pragma once

#include <optional>

#include "clock/clock_record.hpp"
#include "ptp/session/rate_gain_meter.hpp"
#include "ptp/wire/rate_limit.hpp"

namespace synctree {

/// Returns the highest ratio of a bound to a limit that more packets could meet: one of
/// transmission, or `phase_budget_ns`. It is 0 if all are out of reach.
[[nodiscard]] double compute_need_ratio(double bound_ns, double frequency_bound_ppb,
                                        double phase_budget_ns);

/// Doubles the rate while a bound needs it and the link gains from it, and halves it afterwards.
class RateController {
 public:
  static constexpr Duration kUpdatePeriod = 1s;

  struct Input {
    /// The peak since the last update; empty while no parent could narrow the bound.
    std::optional<double> need_ratio;
    bool has_client_in_need = false;
    bool delays_lock =
        false;  ///< The parent serves, and only a narrower set is missing for a lock.
    std::optional<RateGain> gain;
    double base_rate_hz = 0;
    double max_rate_hz = 0;
    bool is_relay = false;
  };

  /// Call once in each `kUpdatePeriod`.
  void update_rate(const Input& input);
  /// Keeps the rate and the need, but discards the measurements of the previous link.
  void change_link() { link_age_ = 0; }

  [[nodiscard]] double get_rate_hz(double base_rate_hz) const {
    return std::max(raised_rate_hz_, base_rate_hz);
  }
  [[nodiscard]] RateNeed get_need() const { return has_client_in_need_ ? RateNeed::kHigh : need_; }
  /// Returns whether the active link is so poor that the bound needs the standbys' packets too.
  [[nodiscard]] bool is_starved() const { return is_starved_; }

 private:
  void update_need(std::optional<double> need_ratio);
  void update_starvation(double need_ratio, bool can_gain);

  double raised_rate_hz_ = 0;
  RateGain mean_gain_;
  RateNeed need_ = RateNeed::kNormal;  ///< Of the node's own bounds.
  bool has_client_in_need_ = false;
  bool is_starved_ = false;
  // Counts of updates.
  int link_age_ = 0;
  int lock_delay_ = 0;
  int rate_age_ = 0;     ///< Since the rate was raised.
  int surplus_age_ = 0;  ///< Since the raised rate was last useful.
  int need_age_ = 0;     ///< Since the bounds last confirmed `need_`.
};

}  // namespace synctree
