// The declarations that one source's set rests on, and what a change of them revokes.
#pragma once

#include <cmath>

#include "core/limits.hpp"
#include "core/time.hpp"

namespace synctree {

/// No false declaration moves the time by more than the largest offset between time scales.
inline constexpr double kMaxDeclarationErrorNs = 256e9;

/// What is declared about the driver of a steered PHC.
struct DriverLimits {
  double resolution_ppb = 0;
  bool keeps_adjustment = false;

  friend bool operator==(const DriverLimits&, const DriverLimits&) = default;
};

struct SourceLimits {
  OscillatorLimits oscillator;
  double max_timestamp_error_ns = 0;
  PathLimits path;
  double delay_asymmetry_ns = 0;
  // Of a reference, or of a third-party parent.
  double max_error_ns = 0;
  double max_steering_ppb = 0;
  bool allows_holdover = false;
  std::optional<std::int16_t> tai_offset_s;  ///< A `Timescale`.
  // Of a third-party parent.
  OscillatorLimits remote_clock;
  /// Also empty in a record that stored only `allows_holdover`.
  std::optional<double> holdover_budget_ns;
  bool no_synctree_ancestor = false;
  /// Empty unless the node steers its PHC, and in a record that did not store it.
  std::optional<DriverLimits> driver;
  std::optional<FrequencyReferenceLimits> frequency_reference;

  friend bool operator==(const SourceLimits&, const SourceLimits&) = default;
};

/// Who has found that a source's earlier sets do not follow from the present limits.
enum class RevocationOrigin : std::uint8_t {
  kEditTime,  ///< A node upstream. The edit's time reaches this node's clients unchanged.
  kParent,    ///< The parent has counted it.
  kLocal,     ///< This node, and possibly no other.
};

/// States that a source's earlier sets prove nothing.
struct Revocation {
  double shift_ns = kMaxDeclarationErrorNs;  ///< How far the edit can move the source's time.
  RevocationOrigin origin = RevocationOrigin::kLocal;
};

[[nodiscard]] bool implies_limits(const std::optional<FrequencyReferenceLimits>& declared,
                                  const std::optional<FrequencyReferenceLimits>& earlier);

/// Empty if `declared` implies `earlier`. `floor_ns` is the round trip that the sets rested on.
/// For `holdover_duration`, only the frequency limits of `earlier` have bounded the time.
[[nodiscard]] std::optional<Revocation> find_revocation(const SourceLimits& declared,
                                                        const SourceLimits& earlier,
                                                        double floor_ns,
                                                        Duration holdover_duration = {});

}  // namespace synctree
