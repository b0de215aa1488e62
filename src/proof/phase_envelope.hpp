// The upper boundary of a convex set of (slow rate, phase): the highest phase at each rate.
#pragma once

#include <boost/container/static_vector.hpp>

#include "core/interval.hpp"
#include "core/limits.hpp"

namespace synctree {

/// A concave, piecewise linear function. The slope of an edge is the age of the constraint that
/// made it, so none is negative. Every operation gives the exact boundary or a higher one.
class PhaseEnvelope {
 public:
  /// The line phase = `intercept_ns` + rate * `age_s`.
  struct Line {
    double intercept_ns;
    double age_s;
  };
  struct Vertex {
    double rate_ppb;
    double phase_ns;
  };
  static constexpr std::size_t kMaxVertexCount = 10;

  PhaseEnvelope(Interval rate_ppb, double phase_ns)
      : vertices_{{rate_ppb.low, phase_ns}, {rate_ppb.high, phase_ns}} {}

  [[nodiscard]] Interval get_rate_ppb() const {
    return {vertices_.front().rate_ppb, vertices_.back().rate_ppb};
  }
  /// Returns the intercept of the lowest line of slope `age_s` that is above the envelope.
  [[nodiscard]] double compute_support_ns(double age_s) const;
  /// Returns the rates at which the envelope reaches `line`; empty if there are none.
  [[nodiscard]] std::optional<Interval> find_rates_above(Line line) const;

  void shift_phase(double offset_ns);
  /// Ages the set by `elapsed_s`, which must be positive.
  void advance_time(double elapsed_s, const OscillatorLimits& limits);
  /// Lowers the envelope to `line`, whose slope must not be negative.
  void clip_phase(Line line);
  /// Removes the rates outside `rate_ppb`. Does nothing if that would leave none.
  void clip_rates(Interval rate_ppb);

 private:
  /// By rising rate. The two spare entries are for `advance_time`.
  boost::container::static_vector<Vertex, kMaxVertexCount + 2> vertices_;
};

}  // namespace synctree
