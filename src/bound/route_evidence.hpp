// Decides whether a link's packets still show that it is on its calibrated route.
#pragma once

#include <optional>

#include "bound/exchange_blocks.hpp"

namespace synctree {

/// The highest values with which a block matches a route.
struct GapLimits {
  double max_gap_ns = 0;
  double max_fitted_gap_ns = 0;  ///< For `gap_ns` - `bend_ns`, which no exchange rate biases.
};

/// A reroute contradicts a narrow set, but a wide set can absorb it. So a wide set leaves the route
/// unverified, until a block matches it during which the set was narrow.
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

  [[nodiscard]] bool is_verified() const { return is_verified_; }

 private:
  struct WidthSum {
    double integral_ns_s = 0;
    double duration_s = 0;
  };

  [[nodiscard]] double compute_usual_width_ns() const;
  [[nodiscard]] bool matches_route(const RoundTrip& round_trip) const;
  void add_match(std::size_t exchange_count);

  bool is_verified_ = false;
  /// From when the route was last verified, because its range can follow a load or a reroute.
  std::optional<GapLimits> gap_limits_;
  double accepted_rise_ns_ = 0;
  std::size_t narrow_count_ = 0;     ///< Exchanges since the set was last wide.
  std::size_t unmatched_count_ = 0;  ///< Exchanges since the last match.
  WidthSum usual_widths_;            ///< From the periods with regular matches.
  WidthSum pending_widths_;          ///< Since the last match.
};

}  // namespace synctree
