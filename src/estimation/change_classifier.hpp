// Tells route changes, which move the round-trip floor, from oscillator faults, which do not.
#pragma once

#include "estimation/change_evidence.hpp"

namespace synctree::estimation {

enum class ChangeKind : std::uint8_t {
  kRoute,
  kOscillator,
  kRamp,   ///< The rate keeps changing faster than the limits allow.
  kMinor,  ///< Any change is smaller than the samples can resolve.
};

struct Change {
  ChangeKind kind;
  EnvelopeFit fit;  ///< The envelopes after the change.
  FitRate rate = FitRate::kFree;
};

/// Returns nothing while more samples are needed.
[[nodiscard]] std::optional<Change> classify_change(const ChangeEvidence& evidence);

/// Like `classify_change`, for a caller that knows the change to be one of the route.
[[nodiscard]] std::optional<Change> find_route_at_held_rate(const ChangeEvidence& evidence);

/// A possible shift is measured over this period, so that it follows a fault that is undone.
inline constexpr double kRecentPeriodS = 4;

/// Returns the phase shifts that explain the last `period_s` of both directions, if there are any.
[[nodiscard]] std::optional<Interval> find_possible_phase_shift(const ChangeEvidence& evidence,
                                                                double period_s = kRecentPeriodS);

/// Returns the phase shifts that could explain why no recent sample of one direction has been near
/// its envelope, while a burst hides the other. It contains 0.
[[nodiscard]] Interval find_unexcluded_shift(const ChangeEvidence& evidence, FitRate rate);

}  // namespace synctree::estimation
