// Draws oscillator, link and burst classes. Each function returns a TOML inline table.
#pragma once

#include <string>

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// The declared oscillator limits leave room for one temperature ramp of this rate.
inline constexpr double kMaxRampCPerMin = 2;
/// The least delay floor of a link that declares a limit.
inline constexpr double kMinFloorNs = 2000;

/// The amounts by which a link exceeds its declared limits.
struct LinkExcess {
  double asymmetry_ns = 0;
  double round_trip_ns = 0;
};

/// The reference's error exceeds the declared one by `excess_error_ns`.
[[nodiscard]] std::string draw_reference(RandomChoices& random, const ScheduleProfile& profile,
                                         double max_offset_ppb, double excess_error_ns = 0);

/// Declares the true limits, of which one is divided by `understatement`.
[[nodiscard]] std::string draw_oscillator(RandomChoices& random, const ScheduleProfile& profile,
                                          Role role, double understatement = 1);

[[nodiscard]] std::string draw_link(RandomChoices& random, const ScheduleProfile& profile,
                                    LinkExcess excess = {});

/// Returns the keys, without braces, of a queue of about `delay_ns` that is always on: constant,
/// narrow, wide, growing, a sawtooth or in steps.
[[nodiscard]] std::string draw_queue_keys(RandomChoices& random, const ScheduleProfile& profile,
                                          double delay_ns);

/// Returns a queue that switches on and off.
[[nodiscard]] std::string draw_burst(RandomChoices& random, const ScheduleProfile& profile);

[[nodiscard]] double draw_queue_delay_ns(RandomChoices& random);

}  // namespace synctree::lab
