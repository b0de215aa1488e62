// The variables of one oscillator that keeps its declared limits throughout a run.
#pragma once

#include <array>
#include <set>

#include "lab/model/node_configuration.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/oracle/phase_program.hpp"

namespace synctree::lab {

/// A phase less its true value: the sum of `terms` and `constant_ns`, within `tolerance_ns`.
struct PhaseError {
  std::array<Term, 4> terms;
  double constant_ns = 0;
  double tolerance_ns = 0;
};

enum class Approximation : std::uint8_t {
  kInner,  ///< Every solution is a history within the limits.
  kOuter,  ///< Every history within the limits is a solution.
};

struct KnotGrid {
  Duration interval{};
  Approximation approximation = Approximation::kOuter;
};

/// Has knots on a grid, and at each event that the node is told of: a power-on, a link flap and a
/// grandmaster's reference loss.
class DeclaredClock {
 public:
  DeclaredClock(const Scenario& scenario, NodeIndex node, KnotGrid grid);

  /// Adds the missing knots up to `time` to `program`, which must be the same in every call.
  [[nodiscard]] PhaseError interpolate_error(ScenarioTime time, PhaseProgram& program);

 private:
  struct State {
    ScenarioTime time;
    Knot knot;
    double origin_ns;         ///< The phase at which the variable is 0.
    OscillatorLimits limits;  ///< Until the next state.
  };

  void add_state(ScenarioTime time, PhaseProgram& program);

  NodeConfig config_;
  KnotGrid grid_;
  std::vector<TimeSpan> holdovers_;  ///< Of a grandmaster without its reference.
  std::set<ScenarioTime> reset_times_;
  std::set<ScenarioTime> event_times_{kNever};
  Oscillator oscillator_;
  std::vector<State> states_;
};

/// Returns the times at which `node` knows that its phase may jump: power-ons and link flaps.
[[nodiscard]] std::set<ScenarioTime> list_reset_times(const Scenario& scenario, NodeIndex node);

}  // namespace synctree::lab
