// The program has one clock, remote minus local, with a knot at each packet.
#include "lab/oracle/link_oracle.hpp"

#include <algorithm>
#include <map>

namespace synctree::lab {
namespace {

/// Returns the least advance of the remote clock during the flight of `sample`, less its
/// correction and the errors of its timestamps.
double compute_min_flight_ns(const LinkLimits& limits, const Sample& sample) {
  const PathLimits& path = limits.path;
  const OscillatorLimits& remote = limits.remote_oscillator;
  const double delay_ns = path.min_round_trip_ns && path.max_asymmetry_ns
                              ? std::max(0.0, *path.min_round_trip_ns / 2 - *path.max_asymmetry_ns)
                              : 0;
  const double correction_ns = to_nanoseconds(sample.residence_time);
  const double residence_ns = correction_ns / (1 + path.max_correction_error_ppm * 1e-6);
  const double slowest_rate = 1 - (remote.max_offset_ppb + remote.max_wander_ppb) * 1e-9;
  return (delay_ns + residence_ns) * slowest_rate - correction_ns - limits.max_sample_error_ns;
}

/// Returns the extremes of the parts of (1 + remote error) / (1 + local error) - 1.
OscillatorLimits combine_limits(const OscillatorLimits& local, const OscillatorLimits& remote) {
  const double stretch = 1 / (1 - local.max_offset_ppb * 1e-9);  // True seconds in a local second.
  const double ratio = stretch * (1 + remote.max_offset_ppb * 1e-9);
  return {stretch * (remote.max_offset_ppb + local.max_offset_ppb),
          stretch * stretch * (remote.max_drift_ppb_per_s + ratio * local.max_drift_ppb_per_s),
          stretch * (remote.max_wander_ppb + ratio * local.max_wander_ppb)};
}

}  // namespace

LinkOracle::LinkOracle(const LinkLimits& limits, const std::vector<Sample>& samples,
                       OscillatorTime local_time, RemoteTime remote_origin,
                       const std::vector<OscillatorTime>& knot_times) {
  std::map<Duration, ValueRange> phases_ns{{0s, {}}};  // By local time, less `local_time`.
  for (const OscillatorTime time : knot_times) phases_ns.try_emplace(time - local_time);
  for (const Sample& sample : samples) {
    const Duration time = sample.local_time - local_time;
    const double measured_ns = to_nanoseconds(sample.remote_time - remote_origin - time);
    const double flight_ns = compute_min_flight_ns(limits, sample);
    ValueRange& phase_ns = phases_ns[time];
    if (sample.direction == kDownstream) {
      phase_ns.low = std::max(phase_ns.low, measured_ns + flight_ns);
    } else {
      phase_ns.high = std::min(phase_ns.high, measured_ns - flight_ns);
    }
  }

  const OscillatorLimits relative =
      combine_limits(limits.local_oscillator, limits.remote_oscillator);
  std::optional<Knot> previous_knot;
  for (const auto& [time, phase_ns] : phases_ns) {
    const Knot knot = program_.add_knot(to_seconds(time), relative);
    program_.limit_phase(knot, phase_ns);
    if (previous_knot) program_.connect_knots(*previous_knot, knot, relative);
    if (time == 0s) query_knot_ = knot;
    previous_knot = knot;
  }
}

}  // namespace synctree::lab
