// The program grows by a batch of packets at a time, and minimizes the excess: an amount by which
// the limits of that batch are relaxed. So it always has a solution, and no verdict rests on the
// solver's test of feasibility.
#include "lab/oracle/contradiction_search.hpp"

#include <boost/container/static_vector.hpp>

#include "lab/oracle/declared_clock.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kFirstBatchDuration = 8s;
constexpr Duration kTimeResolution = 250ms;
/// A smaller excess is no contradiction. It is far above the solver's rounding errors.
constexpr double kResolutionNs = 0.5;

class ExcessProgram {
 public:
  ExcessProgram(const Scenario& scenario, KnotGrid grid, double max_work)
      : scenario_(scenario), grid_(grid), program_(max_work) {}

  /// Narrows `bracket` step by step, so that it keeps the progress if the solver throws.
  void narrow_bracket(std::span<const PacketLimit> packets, FeasibilityBracket& bracket) {
    auto& [feasible_until, infeasible_from] = bracket;
    for (Duration duration = kFirstBatchDuration;; duration *= 2) {
      if (packets.empty()) feasible_until = kNever;
      if (infeasible_from - feasible_until <= kTimeResolution) return;
      const ScenarioTime end_time =
          std::min(feasible_until + duration, infeasible_from - kTimeResolution);
      excess_column_ = program_.add_column({.low = 0});
      for (; !packets.empty() && packets.front().report_time <= end_time;
           packets = packets.subspan(1)) {
        add_inequality(packets.front());
      }
      if (!is_feasible(end_time)) {
        infeasible_from = end_time;
        break;
      }
      feasible_until = end_time;
      program_.set_column_range(excess_column_, {0, kResolutionNs});
    }
    while (infeasible_from - feasible_until > kTimeResolution) {
      const ScenarioTime middle = (feasible_until + infeasible_from) / 2;
      (is_feasible(middle) ? feasible_until : infeasible_from) = middle;
    }
  }

 private:
  struct Inequality {
    const PacketLimit* packet = nullptr;
    boost::container::static_vector<Term, 10> terms;
    double max_sum_ns = 0;
    std::optional<int> row;

    [[nodiscard]] std::span<const Term> get_terms() const { return {terms.data(), terms.size()}; }
  };

  void add_inequality(const PacketLimit& packet) {
    Inequality inequality{&packet, {{excess_column_, -1}}, packet.slack_ns};
    for (const auto& [node, sign] : {std::pair{packet.receiver, 1}, std::pair{packet.sender, -1}}) {
      if (node == kTrueTimeNode) continue;
      DeclaredClock& clock = clocks_.try_emplace(node, scenario_, node, grid_).first->second;
      const PhaseError error = clock.interpolate_error(packet.arrival_time, program_);
      for (const Term& term : error.terms) {
        inequality.terms.push_back({term.column, sign * term.coefficient});
      }
      inequality.max_sum_ns += error.tolerance_ns - sign * error.constant_ns;
    }
    if (packet.route_key) {
      inequality.terms.push_back(
          program_.get_asymmetry_term(packet.sender, packet.receiver, *packet.route_key));
    }
    inequalities_.push_back(inequality);
  }

  /// Returns true if a history fits the packets that are reported by `end_time`.
  bool is_feasible(ScenarioTime end_time) {
    for (const auto& [packet, terms, max_sum_ns, row] : inequalities_) {
      if (!row) continue;
      program_.set_row_range(*row,
                             {.high = packet->report_time <= end_time ? max_sum_ns : HUGE_VAL});
    }
    do {
      const std::optional<double> excess_ns = program_.minimize_term({excess_column_, 1});
      if (!excess_ns || std::isinf(*excess_ns)) {
        throw SolverError("the oracle's solver found no optimum of a program that has one");
      }
      if (*excess_ns > kResolutionNs) return false;
    } while (add_violated_rows(end_time));
    return true;
  }

  /// Most packets are queued and limit nothing. Adds only the one of each direction and interval
  /// that the last solution violates most, and returns false if it violates none.
  bool add_violated_rows(ScenarioTime end_time) {
    std::map<std::tuple<NodeIndex, NodeIndex, std::int64_t>, std::pair<double, Inequality*>>
        worst_violations;
    for (Inequality& inequality : inequalities_) {
      const PacketLimit& packet = *inequality.packet;
      if (packet.report_time > end_time) break;
      const double violation_ns =
          program_.evaluate_terms(inequality.get_terms()) - inequality.max_sum_ns;
      if (violation_ns <= kResolutionNs) continue;
      if (inequality.row) throw SolverError("the oracle's solution violates a row");
      auto& worst =
          worst_violations[{packet.sender, packet.receiver, packet.arrival_time / grid_.interval}];
      worst = std::max(worst, {violation_ns, &inequality});
    }
    for (const auto& [key, worst] : worst_violations) {
      Inequality& inequality = *worst.second;
      inequality.row = program_.add_row(inequality.get_terms(), {.high = inequality.max_sum_ns});
    }
    return !worst_violations.empty();
  }

  const Scenario& scenario_;
  KnotGrid grid_;
  PhaseProgram program_;
  std::map<NodeIndex, DeclaredClock> clocks_;
  int excess_column_ = 0;
  std::vector<Inequality> inequalities_;  ///< One for each packet so far.
};

FeasibilityBracket search_grid(const Scenario& scenario, std::span<const PacketLimit> packets,
                               double max_work, KnotGrid grid, FeasibilityBracket bracket) {
  try {
    ExcessProgram(scenario, grid, max_work).narrow_bracket(packets, bracket);
  } catch (const SolverError&) {
    return bracket;
  }
  return bracket;
}

}  // namespace

FeasibilityBracket find_contradiction(const Scenario& scenario,
                                      std::span<const PacketLimit> packets, double max_work) {
  const auto search = std::bind_front(search_grid, std::cref(scenario), packets, max_work);
  // The solver's work grows faster than the square of the number of knots. Distant knots give an
  // upper and a lower limit on the result, which often agree.
  FeasibilityBracket bracket;
  for (const Duration interval : {16s, 4s}) {
    bracket.infeasible_from =
        search(KnotGrid{interval, Approximation::kOuter}, bracket).infeasible_from;
    bracket.feasible_until =
        search(KnotGrid{interval, Approximation::kInner}, bracket).feasible_until;
    if (bracket.infeasible_from - bracket.feasible_until <= kMaxBracketWidth) return bracket;
  }
  return search(KnotGrid{1s, Approximation::kOuter}, bracket);
}

}  // namespace synctree::lab
