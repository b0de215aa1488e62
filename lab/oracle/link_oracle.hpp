// What the timestamps and the declared limits of one proven link imply. Shares no logic with src/.
#pragma once

#include <optional>
#include <vector>

#include "core/sample.hpp"
#include "lab/oracle/phase_program.hpp"

namespace synctree::lab {

class LinkOracle {
 public:
  /// Describes the link at `local_time`, which may be before, among or after the `samples`.
  /// Phases are relative to `remote_origin`, which must be within a second of the remote clock at
  /// `local_time`. `limits.path.floor_window_s` is ignored. The slow rate is linear between the
  /// samples and the `knot_times`.
  LinkOracle(const LinkLimits& limits, const std::vector<Sample>& samples,
             OscillatorTime local_time, RemoteTime remote_origin,
             const std::vector<OscillatorTime>& knot_times = {});

  // Both return nothing if the samples contradict the limits.
  /// Returns every possible remote time, less `remote_origin`.
  [[nodiscard]] std::optional<ValueRange> compute_phase_ns() const {
    return program_.compute_range(query_knot_.phase_column);
  }
  /// Returns every possible slow rate of the remote clock against the local one.
  [[nodiscard]] std::optional<ValueRange> compute_slow_rate_ppb() const {
    return program_.compute_range(query_knot_.rate_column);
  }

 private:
  mutable PhaseProgram program_;  ///< A solve changes only its basis.
  Knot query_knot_;
};

}  // namespace synctree::lab
