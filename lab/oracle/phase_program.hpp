// A linear program over the phases of clocks that keep their declared limits.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "core/limits.hpp"

namespace synctree::lab {

/// Either end may be infinite.
struct ValueRange {
  double low = -std::numeric_limits<double>::infinity();
  double high = std::numeric_limits<double>::infinity();
};

/// The variables of one clock at one time: its phase in ns and its slow rate in ppb.
struct Knot {
  double time_s = 0;
  int phase_column = 0;
  int rate_column = 0;
};

/// Exact to first order in the frequency errors.
class PhaseProgram {
 public:
  [[nodiscard]] Knot add_knot(double time_s, const OscillatorLimits& limits);
  /// Makes `earlier` and `later` states of one clock that keeps `limits` between them, with a
  /// linear slow rate. Each solution is then a possible history.
  void connect_knots(const Knot& earlier, const Knot& later, const OscillatorLimits& limits);
  /// Like `connect_knots`, but for any slow rate, so that each possible history is a solution.
  /// Exact only where the drift stays at one limit.
  void connect_distant_knots(const Knot& earlier, const Knot& later,
                             const OscillatorLimits& limits);
  void limit_phase(const Knot& knot, ValueRange phase_ns);
  /// Limits the phase of `minuend` minus the phase of `subtrahend`.
  void limit_difference(const Knot& minuend, const Knot& subtrahend, ValueRange difference_ns);

  /// Returns the values of `column` in all solutions, or nothing if the program is infeasible.
  /// Throws `std::runtime_error` if the solver fails.
  [[nodiscard]] std::optional<ValueRange> compute_range(int column) const;

 private:
  struct Term {
    int column;
    double coefficient;
  };

  void add_row(std::initializer_list<Term> terms, ValueRange range);

  std::vector<ValueRange> column_ranges_;
  std::vector<ValueRange> row_ranges_;
  // The matrix in coordinate format.
  std::vector<int> row_indices_;
  std::vector<int> column_indices_;
  std::vector<double> coefficients_;
};

}  // namespace synctree::lab
