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

std::optional<Revocation> find_revocation(const SourceLimits& declared, const SourceLimits& earlier,
                                          double floor_ns, Duration holdover_duration) {
  const Duration duration = kHorizon + holdover_duration;
  const bool implies_path = implies_limits(declared.path, earlier.path);
  // The node's timestamp limit also stands for that of a third party.
  const Revocation revocation{
      .error_ns =
          (implies_path ? 0 : earlier.compute_max_path_error_ns(floor_ns)) +
          2 * std::fdim(declared.max_timestamp_error_ns, earlier.max_timestamp_error_ns) +
          std::fdim(declared.max_error_ns, earlier.max_error_ns) +
          std::fdim(declared.max_steering_ppb, earlier.max_steering_ppb) * to_seconds(duration) +
          compute_added_holdover_error_ns(declared, earlier, duration) +
          compute_added_driver_error_ns(declared, earlier, duration) +
          compute_added_growth_ns(declared.oscillator, earlier.oscillator, duration) +
          compute_added_growth_ns(declared.remote_clock, earlier.remote_clock, duration),
      .shift_ns = compute_asymmetry_change_ns(declared, earlier) +
                  compute_offset_change_ns(declared.tai_offset_s, earlier.tai_offset_s),
      .max_offset_ppb = declared.oscillator.max_offset_ppb > earlier.oscillator.max_offset_ppb
                            ? earlier.oscillator.max_offset_ppb
                            : HUGE_VAL};
  if (implies_path && !has_removed_declaration(declared, earlier) && revocation.error_ns == 0 &&
      revocation.shift_ns == 0) {
    return std::nullopt;
  }
  return revocation;
}

}  // namespace synctree
