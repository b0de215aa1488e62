// The narrowest bound that the packets of a run and the declared limits allow at one node.
#pragma once

#include <optional>
#include <vector>

#include "lab/oracle/delay_record.hpp"
#include "lab/oracle/phase_program.hpp"

namespace synctree::lab {

/// Solves one linear program over the oscillators of the node and of all its ancestors, and over
/// all links between them. It knows more than a node does, so its bound tends to be too narrow: it
/// intersects all paths and grandmasters, loses nothing in a crash, knows the true floor of each
/// surveyed link, and dates the fastest packet between two knots at the later one.
class NetworkOracle {
 public:
  /// `record` must cover `node`.
  NetworkOracle(const Scenario& scenario, const DelayRecord& record, NodeIndex node);

  /// Returns half the width of the set of true times at `time_s` that fit the packets up to then.
  /// If a broken limit makes them contradictory, it uses a recent part of them that is not.
  [[nodiscard]] double compute_bound_ns(int time_s) const;
  /// Equals `compute_bound_ns(time_s) > phase_budget_ns`, but often needs no program.
  [[nodiscard]] bool is_over_budget(int time_s) const;

 private:
  // The vectors of both structures have an element for each second of the run.
  struct Clock {
    OscillatorLimits limits;
    std::vector<double> phases_ns;  ///< Oscillator time minus true time.
    /// The limits hold between two seconds with the same number. It changes at a power-on, and in
    /// each second of a silent fault or a reference loss.
    std::vector<int> segment_numbers;
    /// The range of the phase, less its true value, that a local reference allows.
    std::vector<ValueRange> reference_ranges_ns;
  };

  /// One direction of a link.
  struct Edge {
    std::size_t sender_index;  ///< Into `clocks_`.
    std::size_t receiver_index;
    /// How far the fastest packet's measured delay exceeds the lowest that the limits allow.
    std::vector<double> slacks_ns;
  };

  [[nodiscard]] static Clock describe_clock(const Scenario& scenario, NodeIndex node);
  /// Returns the bound if all phase errors were constant from `start_s` to `end_s`.
  [[nodiscard]] double compute_static_bound_ns(int start_s, int end_s) const;
  /// Returns descending times, which are dense before `end_s` and before each rise of a slack.
  [[nodiscard]] std::vector<int> list_knot_times(int start_s, int end_s) const;
  [[nodiscard]] std::optional<ValueRange> solve_program(int start_s, int end_s) const;

  double budget_ns_;
  std::size_t node_index_;  ///< Into `clocks_`.
  std::vector<Clock> clocks_;
  std::vector<Edge> edges_;
};

}  // namespace synctree::lab
