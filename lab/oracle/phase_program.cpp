#include "lab/oracle/phase_program.hpp"

#include <fmt/core.h>

#include <ClpSimplex.hpp>
#include <CoinPackedMatrix.hpp>
#include <stdexcept>

namespace synctree::lab {
namespace {

/// Clp's default of 1e-7 is near the rounding error of a phase of 1e9 ns.
constexpr double kFeasibilityTolerance = 1e-6;

enum class Goal : int { kMinimize = 1, kMaximize = -1 };

/// Starts from the feasible basis of `solver`.
double optimize_column(ClpSimplex& solver, int column, Goal goal) {
  const double sign = static_cast<int>(goal);
  solver.setObjectiveCoefficient(column, sign);
  solver.primal();
  if (solver.isProvenDualInfeasible()) return -sign * std::numeric_limits<double>::infinity();
  if (!solver.isProvenOptimal()) {
    throw std::runtime_error(fmt::format("the oracle's solver failed with status {} on {} rows",
                                         solver.status(), solver.numberRows()));
  }
  return solver.primalColumnSolution()[column];
}

}  // namespace

Knot PhaseProgram::add_knot(double time_s, const OscillatorLimits& limits) {
  const auto first_column = static_cast<int>(column_ranges_.size());
  column_ranges_.emplace_back();
  column_ranges_.push_back({-limits.max_offset_ppb, limits.max_offset_ppb});
  return {time_s, first_column, first_column + 1};
}

void PhaseProgram::connect_knots(const Knot& earlier, const Knot& later,
                                 const OscillatorLimits& limits) {
  const double elapsed_s = later.time_s - earlier.time_s;
  const double drift_ppb = limits.max_drift_ppb_per_s * elapsed_s;
  const double wander_ns = limits.max_wander_ppb * elapsed_s;
  add_row({{later.rate_column, 1}, {earlier.rate_column, -1}}, {-drift_ppb, drift_ppb});
  add_row({{later.phase_column, 1},
           {earlier.phase_column, -1},
           {later.rate_column, -elapsed_s / 2},
           {earlier.rate_column, -elapsed_s / 2}},
          {-wander_ns, wander_ns});
}

void PhaseProgram::connect_distant_knots(const Knot& earlier, const Knot& later,
                                         const OscillatorLimits& limits) {
  const double elapsed_s = later.time_s - earlier.time_s;
  const double drift_ppb = limits.max_drift_ppb_per_s * elapsed_s;
  const double deviation_ns = (limits.max_wander_ppb + drift_ppb / 2) * elapsed_s;
  add_row({{later.rate_column, 1}, {earlier.rate_column, -1}}, {-drift_ppb, drift_ppb});
  const double advance_ns = (limits.max_offset_ppb + limits.max_wander_ppb) * elapsed_s;
  add_row({{later.phase_column, 1}, {earlier.phase_column, -1}}, {-advance_ns, advance_ns});
  for (const int rate_column : {earlier.rate_column, later.rate_column}) {
    add_row({{later.phase_column, 1}, {earlier.phase_column, -1}, {rate_column, -elapsed_s}},
            {-deviation_ns, deviation_ns});
  }
}

void PhaseProgram::limit_phase(const Knot& knot, ValueRange phase_ns) {
  column_ranges_[knot.phase_column] = phase_ns;
}

void PhaseProgram::limit_difference(const Knot& minuend, const Knot& subtrahend,
                                    ValueRange difference_ns) {
  add_row({{minuend.phase_column, 1}, {subtrahend.phase_column, -1}}, difference_ns);
}

void PhaseProgram::add_row(std::initializer_list<Term> terms, ValueRange range) {
  for (const Term& term : terms) {
    row_indices_.push_back(static_cast<int>(row_ranges_.size()));
    column_indices_.push_back(term.column);
    coefficients_.push_back(term.coefficient);
  }
  row_ranges_.push_back(range);
}

std::optional<ValueRange> PhaseProgram::compute_range(int column) const {
  const auto row_count = static_cast<int>(row_ranges_.size());
  const auto column_count = static_cast<int>(column_ranges_.size());
  CoinPackedMatrix matrix(true, row_indices_.data(), column_indices_.data(), coefficients_.data(),
                          static_cast<int>(coefficients_.size()));
  matrix.setDimensions(row_count, column_count);
  ClpSimplex solver;
  solver.setLogLevel(0);
  solver.scaling(0);
  solver.setPrimalTolerance(kFeasibilityTolerance);
  solver.loadProblem(matrix, nullptr, nullptr, nullptr, nullptr, nullptr);
  for (int index = 0; index < column_count; ++index) {
    solver.setColumnBounds(index, column_ranges_[index].low, column_ranges_[index].high);
  }
  for (int index = 0; index < row_count; ++index) {
    solver.setRowBounds(index, row_ranges_[index].low, row_ranges_[index].high);
  }
  solver.dual();
  // With free columns, the dual simplex can call a feasible program infeasible.
  if (!solver.isProvenOptimal()) solver.primal();
  if (solver.isProvenPrimalInfeasible()) return std::nullopt;
  return ValueRange{optimize_column(solver, column, Goal::kMinimize),
                    optimize_column(solver, column, Goal::kMaximize)};
}

}  // namespace synctree::lab
