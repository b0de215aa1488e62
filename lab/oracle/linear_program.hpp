// A linear program on Clp. Each solve starts from the basis of the previous one.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <vector>

class ClpSimplex;

namespace synctree::lab {

/// Either end may be infinite.
struct ValueRange {
  double low = -std::numeric_limits<double>::infinity();
  double high = std::numeric_limits<double>::infinity();
};

struct Term {
  int column = 0;
  double coefficient = 0;
};

/// The solver proved neither an optimum nor that there is none.
class SolverError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// About 10 s of one core.
inline constexpr double kMaxSolverWork = 5e8;

class LinearProgram {
 public:
  /// `max_work` limits the sum of the row counts of all pivots.
  explicit LinearProgram(double max_work = std::numeric_limits<double>::infinity());

  [[nodiscard]] int add_column(ValueRange range = {});
  void set_column_range(int column, ValueRange range) { column_ranges_[column] = range; }
  /// Limits the sum of `terms`, which must have distinct columns. Returns the index of the row.
  int add_row(std::span<const Term> terms, ValueRange range);
  int add_row(std::initializer_list<Term> terms, ValueRange range) {
    return add_row(std::span(terms), range);
  }
  void set_row_range(int row, ValueRange range) { row_ranges_[row] = range; }

  // Both return nothing if the program is infeasible, and may throw `SolverError`.
  /// Returns the minimum of `objective`, which may be minus infinity.
  [[nodiscard]] std::optional<double> minimize_term(Term objective);
  /// Returns the values of `column` in all solutions.
  [[nodiscard]] std::optional<ValueRange> compute_range(int column);

  /// Returns the sum of `terms` in the last solution.
  [[nodiscard]] double evaluate_terms(std::span<const Term> terms) const;
  [[nodiscard]] double get_work() const { return work_; }

 private:
  void update_solver();
  void run_simplex();

  std::unique_ptr<ClpSimplex, void (*)(ClpSimplex*)> solver_;
  double max_work_;
  double work_ = 0;
  std::vector<ValueRange> column_ranges_;
  std::vector<ValueRange> row_ranges_;
  // The rows that `solver_` does not have yet, in compressed sparse row format.
  std::vector<int> row_starts_{0};
  std::vector<int> column_indices_;
  std::vector<double> coefficients_;
};

}  // namespace synctree::lab
