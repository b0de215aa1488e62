#include "lab/oracle/linear_program.hpp"

#include <fmt/core.h>

#include <ClpSimplex.hpp>

namespace synctree::lab {
namespace {

/// Clp's default of 1e-7 is near the rounding error of a phase of 1e9 ns.
constexpr double kFeasibilityTolerance = 1e-6;
constexpr int kNoScaling = 0;
constexpr int kGeometricScaling = 2;

}  // namespace

LinearProgram::LinearProgram(double max_work)
    : solver_(new ClpSimplex,
              [](ClpSimplex* solver) { std::default_delete<ClpSimplex>()(solver); }),
      max_work_(max_work) {
  solver_->createEmptyMatrix();
  solver_->setLogLevel(0);
  solver_->scaling(kNoScaling);
  solver_->setPrimalTolerance(kFeasibilityTolerance);
}

int LinearProgram::add_column(ValueRange range) {
  column_ranges_.push_back(range);
  return static_cast<int>(column_ranges_.size()) - 1;
}

int LinearProgram::add_row(std::span<const Term> terms, ValueRange range) {
  for (const Term& term : terms) {
    column_indices_.push_back(term.column);
    coefficients_.push_back(term.coefficient);
  }
  row_starts_.push_back(static_cast<int>(coefficients_.size()));
  row_ranges_.push_back(range);
  return static_cast<int>(row_ranges_.size()) - 1;
}

void LinearProgram::update_solver() {
  solver_->resize(solver_->numberRows(), static_cast<int>(column_ranges_.size()));
  solver_->addRows(static_cast<int>(row_starts_.size()) - 1, nullptr, nullptr, row_starts_.data(),
                   column_indices_.data(), coefficients_.data());
  row_starts_ = {0};
  column_indices_.clear();
  coefficients_.clear();
  for (int column = 0; column < solver_->numberColumns(); ++column) {
    solver_->setColumnBounds(column, column_ranges_[column].low, column_ranges_[column].high);
    solver_->setObjectiveCoefficient(column, 0);
  }
  for (int row = 0; row < solver_->numberRows(); ++row) {
    solver_->setRowBounds(row, row_ranges_[row].low, row_ranges_[row].high);
  }
}

void LinearProgram::run_simplex() {
  const double row_count = std::max(solver_->numberRows(), 1);
  solver_->setMaximumIterations(
      static_cast<int>(std::clamp<double>((max_work_ - work_) / row_count, 0, INT_MAX)));
  solver_->primal();
  work_ += row_count * solver_->numberIterations();
}

std::optional<double> LinearProgram::minimize_term(Term objective) {
  update_solver();
  solver_->setObjectiveCoefficient(objective.column, objective.coefficient);
  run_simplex();
  if (solver_->isAbandoned()) {
    // The basis has become ill-conditioned. Scaling leads to another sequence of pivots.
    solver_->allSlackBasis(true);
    solver_->scaling(kGeometricScaling);
    run_simplex();
    solver_->scaling(kNoScaling);
    run_simplex();
  }
  if (solver_->isProvenPrimalInfeasible()) return std::nullopt;
  if (solver_->isProvenDualInfeasible()) return -std::numeric_limits<double>::infinity();
  if (!solver_->isProvenOptimal()) {
    throw SolverError(fmt::format("the oracle's solver failed with status {} on {} rows",
                                  solver_->status(), solver_->numberRows()));
  }
  return evaluate_terms({&objective, 1});
}

std::optional<ValueRange> LinearProgram::compute_range(int column) {
  const std::optional<double> low = minimize_term({column, 1});
  if (!low) return std::nullopt;
  const std::optional<double> negated_high = minimize_term({column, -1});
  if (!negated_high) return std::nullopt;
  return ValueRange{*low, -*negated_high};
}

double LinearProgram::evaluate_terms(std::span<const Term> terms) const {
  double sum = 0;
  for (const Term& term : terms) sum += term.coefficient * solver_->getColSolution()[term.column];
  return sum;
}

}  // namespace synctree::lab
