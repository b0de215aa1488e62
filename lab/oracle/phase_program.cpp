#include "lab/oracle/phase_program.hpp"

#include <algorithm>

namespace synctree::lab {

Knot PhaseProgram::add_knot(double time_s, const OscillatorLimits& limits) {
  return {time_s, add_column(), add_column({-limits.max_offset_ppb, limits.max_offset_ppb})};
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
  // A drift that reverses halfway moves the mean rate by a quarter of `drift_ppb`.
  connect_knots(
      earlier, later,
      {limits.max_offset_ppb, limits.max_drift_ppb_per_s, limits.max_wander_ppb + drift_ppb / 4});
  if (drift_ppb == 0) return;
  limit_advance(earlier, later, limits);
  for (const int rate_column : {earlier.rate_column, later.rate_column}) {
    add_row({{later.phase_column, 1}, {earlier.phase_column, -1}, {rate_column, -elapsed_s}},
            {-deviation_ns, deviation_ns});
  }
}

void PhaseProgram::limit_advance(const Knot& earlier, const Knot& later,
                                 const OscillatorLimits& limits) {
  const double advance_ns =
      (limits.max_offset_ppb + limits.max_wander_ppb) * (later.time_s - earlier.time_s);
  add_row({{later.phase_column, 1}, {earlier.phase_column, -1}}, {-advance_ns, advance_ns});
}

void PhaseProgram::limit_phase(const Knot& knot, ValueRange phase_ns) {
  set_column_range(knot.phase_column, phase_ns);
}

Term PhaseProgram::get_asymmetry_term(std::size_t sender, std::size_t receiver, double route_key) {
  const auto [entry, is_new] =
      asymmetry_columns_.try_emplace({std::minmax(sender, receiver), route_key});
  if (is_new) entry->second = add_column();
  return {entry->second, sender < receiver ? 1.0 : -1.0};
}

}  // namespace synctree::lab
