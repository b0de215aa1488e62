// The narrowest bound that the packets of a run and the declared limits allow at one node.
#pragma once

#include <climits>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "lab/oracle/link_slacks.hpp"
#include "lab/oracle/phase_program.hpp"

namespace synctree::lab {

/// A bound is the distance from the steered time to the far end of the set of possible times.
enum class SteeredTo : std::uint8_t { kTrueTime, kMidpoint };

/// Solves one linear program over the oscillators of the node and of all its ancestors, and over
/// all links between them. It knows more than a node does, so its bound tends to be too narrow: it
/// intersects all paths and grandmasters, loses nothing in a crash, needs no survey margin, and
/// dates the fastest packet between two knots at the later one.
class NetworkOracle {
 public:
  /// `record` must cover `node`. `max_work` applies to each program.
  NetworkOracle(const Scenario& scenario, const DelayRecord& record, NodeIndex node,
                double max_work = kMaxSolverWork);

  /// Returns the errors of a perfect clock at `time_s` that would fit the last `history_s`. If a
  /// broken limit makes the packets contradictory, it uses a recent part of them that is not. If
  /// the solver fails, the result is too narrow, so that no miss is excused.
  [[nodiscard]] ValueRange compute_error_ns(int time_s, int history_s = INT_MAX) const;
  /// Returns a second from `first_s` to `last_s` whose bound is over the budget. The search has a
  /// limit on work, so it can miss one that is marginally over in a large network.
  [[nodiscard]] std::optional<int> find_over_budget_time(int first_s, int last_s, SteeredTo target);

 private:
  // The vectors of both structures have an element for each second of the run.
  struct Clock {
    OscillatorLimits limits;
    std::vector<double> phases_ns;  ///< Oscillator time minus true time.
    /// The limits hold between two seconds with the same number. It changes at a power-on, and in
    /// each second of a silent fault or a grandmaster's reference loss.
    std::vector<int> segment_numbers;
    /// The range of the phase, less its true value, that a local reference allows.
    std::vector<ValueRange> reference_ranges_ns;
  };

  struct Link {
    std::size_t parent_index;  ///< Into `clocks_`.
    std::size_t child_index;
    LinkSlacks slacks;
  };

  /// Describes only `link` of `network`, with the oscillator of its parent as true time.
  NetworkOracle(const NetworkOracle& network, const Link& link);

  [[nodiscard]] static Clock describe_clock(const Scenario& scenario, NodeIndex node);
  /// Returns the errors if all phase errors were constant from `start_s` to `end_s`. Unless those
  /// are equal, every link is perfectly calibrated.
  [[nodiscard]] ValueRange compute_static_error_ns(int start_s, int end_s) const;
  /// Returns an outer limit on the errors, from one small program for each link.
  [[nodiscard]] ValueRange compute_composed_error_ns(int time_s) const;
  /// Returns the narrowest sum along a path from a reference of any time from `start_s` to `end_s`.
  [[nodiscard]] ValueRange sum_link_errors_ns(
      int start_s, int end_s,
      const std::function<ValueRange(const Link&)>& compute_link_error_ns) const;
  /// Returns descending times, which are dense before `end_s` and before each rise of a slack or
  /// loss of a reference.
  [[nodiscard]] std::vector<int> list_knot_times(int start_s, int end_s) const;
  [[nodiscard]] std::optional<ValueRange> solve_program(int start_s, int end_s) const;
  /// Returns the knot of the judged node at `end_s`.
  [[nodiscard]] Knot build_program(int start_s, int end_s, PhaseProgram& program) const;

  double budget_ns_;
  double max_work_;
  std::size_t node_index_;  ///< Into `clocks_`.
  std::vector<Clock> clocks_;
  std::vector<Link> links_;
  std::map<int, ValueRange, std::greater<>> known_errors_ns_;  ///< By second, with all history.
  mutable double total_work_ = 0;
};

}  // namespace synctree::lab
