// A linear program over the phases of clocks that keep their declared limits.
#pragma once

#include <map>

#include "core/limits.hpp"
#include "lab/oracle/linear_program.hpp"

namespace synctree::lab {

/// The variables of one clock at one time: its phase in ns and its slow rate in ppb.
struct Knot {
  double time_s = 0;
  int phase_column = 0;
  int rate_column = 0;
};

/// Exact to first order in the frequency errors.
class PhaseProgram : public LinearProgram {
 public:
  using LinearProgram::LinearProgram;

  [[nodiscard]] Knot add_knot(double time_s, const OscillatorLimits& limits);
  /// Makes `earlier` and `later` states of one clock that keeps `limits` between them, with a
  /// linear slow rate. Each solution is then a possible history.
  void connect_knots(const Knot& earlier, const Knot& later, const OscillatorLimits& limits);
  /// Like `connect_knots`, but for any slow rate, so that each possible history is a solution.
  /// Exact where the slow rate changes by nothing or by its limit.
  void connect_distant_knots(const Knot& earlier, const Knot& later,
                             const OscillatorLimits& limits);
  /// Limits only the mean rate between `earlier` and `later`.
  void limit_advance(const Knot& earlier, const Knot& later, const OscillatorLimits& limits);
  void limit_phase(const Knot& knot, ValueRange phase_ns);
  /// Returns the unknown asymmetry from `sender` to `receiver` on the route with `route_key`.
  [[nodiscard]] Term get_asymmetry_term(std::size_t sender, std::size_t receiver, double route_key);

 private:
  std::map<std::pair<std::pair<std::size_t, std::size_t>, double>, int> asymmetry_columns_;
};

}  // namespace synctree::lab
