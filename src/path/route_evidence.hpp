// Decides whether a link's packets still show that it is on its calibrated route.
#pragma once

#include <optional>

#include "path/fitted_gaps.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

/// What a route's blocks are compared with.
struct GapLimits {
  double max_gap_ns = 0;                 ///< The top of the route's range.
  std::optional<double> tracked_gap_ns;  ///< Without it, only another source verifies the route.
  double tolerance_ns = 0;               ///< The timestamp errors of a round trip.
};

/// A reroute contradicts a narrow set, but a wide set can absorb it. So a wide set leaves the route
/// unverified, until the fitted gaps show the route's floor again: neither a higher nor a lower
/// one.
class RouteEvidence {
 public:
  /// Precedes each exchange. `excess_width_ns` is the set's width less that of an unqueued
  /// exchange.
  void add_width(Duration period, double excess_width_ns, const GapLimits& gap_limits);
  /// Takes the result of `ExchangeBlocks::add_exchange`.
  void add_gaps(const ExchangeBlocks::RoundTrips& round_trips);
  /// Another source agrees with the link's set. That verifies the route if the set is narrow.
  void add_agreement();
  /// Another source agrees with the set although the gaps are steadily `rise_ns` above the route.
  void accept_rise(double rise_ns) { accepted_rise_ns_ = rise_ns; }
  /// Takes the present rise. The end of an accepted one can hide a reroute too.
  void check_rise(double rise_ns);

  [[nodiscard]] bool is_verified() const { return state_ != State::kUnverified; }
  /// Returns whether the route is verified, and no later gap can undo that while the set is narrow.
  [[nodiscard]] bool is_confirmed() const { return state_ == State::kConfirmed; }

 private:
  enum class State : std::uint8_t { kUnverified, kProvisional, kConfirmed };
  struct WidthSum {
    double integral_ns_s = 0;
    double duration_s = 0;
  };

  /// Returns the fitted gaps with which one block matches the route; empty without a tracked gap.
  [[nodiscard]] std::optional<Interval> find_matching_gaps_ns() const;
  [[nodiscard]] State evaluate_gaps(const Interval& matching_gaps_ns) const;
  void end_verification();
  void update_usual_width();

  State state_ = State::kUnverified;
  bool has_matching_block_ = false;  ///< One during which and since which the set was narrow.
  FittedGaps fitted_gaps_;           ///< Since the set was last far too wide.
  /// From when the route was last confirmed, because its range can follow a load or a reroute.
  std::optional<GapLimits> gap_limits_;
  double accepted_rise_ns_ = 0;
  std::size_t narrow_count_ = 0;     ///< Exchanges since the set was last wide.
  std::size_t unmatched_count_ = 0;  ///< Exchanges since the last match.
  WidthSum usual_widths_;            ///< From the periods with regular matches.
  WidthSum pending_widths_;          ///< Since the last match.
};

}  // namespace synctree
