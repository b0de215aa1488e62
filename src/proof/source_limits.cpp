#include "proof/source_limits.hpp"

#include "core/limit_implication.hpp"
#include "proof/clock_set.hpp"

namespace synctree {
namespace {

/// Without `tai_offset_s`, the offset is 0 or the UTC offset, which is below this value.
constexpr double kMaxImpliedOffsetS = 64;

/// A first declaration corrects none, so a step that comes with it is the source's.
double compute_offset_change_ns(std::optional<std::int16_t> declared_s,
                                std::optional<std::int16_t> earlier_s) {
  if (!earlier_s) return 0;
  return 1e9 *
         (std::abs(declared_s.value_or(0) - *earlier_s) + (declared_s ? 0 : kMaxImpliedOffsetS));
}

/// Returns how much farther a phase can move in `duration` under `declared`.
double compute_added_growth_ns(const OscillatorLimits& declared, const OscillatorLimits& earlier,
                               Duration duration) {
  return compute_growth_ns(
      {.max_drift_ppb_per_s = std::fdim(declared.max_drift_ppb_per_s, earlier.max_drift_ppb_per_s),
       .max_wander_ppb = std::fdim(declared.max_wander_ppb, earlier.max_wander_ppb) +
                         std::fdim(declared.max_offset_ppb, earlier.max_offset_ppb)},
      to_seconds(duration));
}

/// Returns how much farther a steered PHC can move from its requested frequency in `duration`.
double compute_added_driver_error_ns(const SourceLimits& declared, const SourceLimits& earlier,
                                     Duration duration) {
  if (!declared.driver || !earlier.driver) return 0;
  const bool may_clear = earlier.driver->keeps_adjustment && !declared.driver->keeps_adjustment;
  return (std::fdim(declared.driver->resolution_ppb, earlier.driver->resolution_ppb) +
          (may_clear ? declared.oscillator.max_offset_ppb : 0)) *
         to_seconds(duration);
}

/// Declaring a measured asymmetry only narrows the range that was declared before.
double compute_asymmetry_change_ns(const SourceLimits& declared, const SourceLimits& earlier) {
  const double change_ns = std::abs(declared.delay_asymmetry_ns - earlier.delay_asymmetry_ns);
  const std::optional<double> limit_ns = declared.path.max_asymmetry_ns;
  return limit_ns && change_ns + *limit_ns <= earlier.path.max_asymmetry_ns.value_or(HUGE_VAL)
             ? 0
             : change_ns;
}

/// Returns how wrong the path limits of `earlier` can have made a set that rested on `floor_ns`.
double compute_added_path_error_ns(const SourceLimits& declared, const SourceLimits& earlier,
                                   double floor_ns) {
  if (implies_limits(declared.path, earlier.path)) return 0;
  const double max_error_ns = floor_ns + std::abs(earlier.delay_asymmetry_ns);
  PathLimits other_limits = declared.path;
  other_limits.max_asymmetry_ns = earlier.path.max_asymmetry_ns;
  other_limits.min_round_trip_ns = earlier.path.min_round_trip_ns;
  if (!implies_limits(other_limits, earlier.path)) return max_error_ns;
  return std::min(max_error_ns, std::fdim(declared.path.max_asymmetry_ns.value_or(HUGE_VAL),
                                          earlier.path.max_asymmetry_ns.value_or(HUGE_VAL)) +
                                    std::fdim(earlier.path.min_round_trip_ns.value_or(0),
                                              declared.path.min_round_trip_ns.value_or(0)) /
                                        2);
}

/// Returns how much larger the error of a source in holdover can be under `declared`.
double compute_added_holdover_error_ns(const SourceLimits& declared, const SourceLimits& earlier,
                                       Duration duration) {
  if (earlier.allows_holdover && !declared.allows_holdover)
    return declared.max_steering_ppb * to_seconds(duration);
  return std::fdim(declared.holdover_budget_ns.value_or(0),
                   earlier.holdover_budget_ns.value_or(HUGE_VAL));
}

/// Returns whether `declared` lacks a declaration without which the source may be unusable.
bool has_removed_declaration(const SourceLimits& declared, const SourceLimits& earlier) {
  return (earlier.allows_holdover && !declared.allows_holdover) ||
         (earlier.no_synctree_ancestor && !declared.no_synctree_ancestor) ||
         (earlier.max_error_ns > 0 && declared.max_error_ns == 0);
}

}  // namespace

bool implies_limits(const std::optional<FrequencyReferenceLimits>& declared,
                    const std::optional<FrequencyReferenceLimits>& earlier) {
  return !earlier || (declared && implies_limits(declared->frequency, earlier->frequency) &&
                      declared->max_detection_s <= earlier->max_detection_s);
}

std::optional<Revocation> find_revocation(const SourceLimits& declared, const SourceLimits& earlier,
                                          double floor_ns, Duration holdover_duration) {
  // A set can rest on those limits for any length of time.
  if (!implies_limits(declared.frequency_reference, earlier.frequency_reference))
    return Revocation{};
  const Duration duration = kHorizon + holdover_duration;
  // The node's timestamp limit also stands for that of a third party.
  const double shift_ns =
      compute_added_path_error_ns(declared, earlier, floor_ns) +
      2 * std::fdim(declared.max_timestamp_error_ns, earlier.max_timestamp_error_ns) +
      std::fdim(declared.max_error_ns, earlier.max_error_ns) +
      std::fdim(declared.max_steering_ppb, earlier.max_steering_ppb) * to_seconds(duration) +
      compute_added_holdover_error_ns(declared, earlier, duration) +
      compute_added_driver_error_ns(declared, earlier, duration) +
      compute_added_growth_ns(declared.oscillator, earlier.oscillator, duration) +
      compute_added_growth_ns(declared.remote_clock, earlier.remote_clock, duration) +
      compute_asymmetry_change_ns(declared, earlier) +
      compute_offset_change_ns(declared.tai_offset_s, earlier.tai_offset_s);
  if (shift_ns == 0 && implies_limits(declared.path, earlier.path) &&
      !has_removed_declaration(declared, earlier))
    return std::nullopt;
  return Revocation{shift_ns};
}

}  // namespace synctree
