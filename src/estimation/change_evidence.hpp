// Measurements of the samples since a suspected change, against what was known before it.
#pragma once

#include "estimation/envelope_filter.hpp"
#include "estimation/round_trip_floor.hpp"

namespace synctree::estimation {

struct ChangeEvidence {
  const LinkHistory& history;
  EnvelopeFilter held_filter;
  const RoundTripFloor& floor;
  double onset_s;
  double now_s;
  double confirmation_s;      ///< The time of the last sample at either held envelope.
  double noise_ns;            ///< The limit on the error of one sample.
  double holdover_ns;         ///< How much wider the held interval is than the path makes it.
  Interval held_rate_ppb;     ///< Contains the rate unless an oscillator has failed.
  bool is_oscillator_faulty;  ///< An oscillator broke its limits shortly before.
};

/// Phase and rate, measured while each floor moves at a constant slope.
struct Ramp {
  /// Has the round trip of the held filter, and a time at which both floors were seen.
  EnvelopeFit fit;
  bool is_symmetric;  ///< Both floors have the same slope, according to the held rate.
};

enum class FitRate : std::uint8_t { kFree, kHeld };

/// Returns the period in which samples touched the envelope of `direction`. The first and the last
/// of them are left out, because a queued packet of another route can touch it by chance.
[[nodiscard]] Interval find_contact_period(const Window& window, const EnvelopeFit& fit,
                                           Direction direction);

/// Like `find_contact_period`, but without a few contacts far from the others. A fitted rate turns
/// the envelope toward the lowest packets of a burst.
[[nodiscard]] Interval find_dense_contact_period(const Window& window, const EnvelopeFit& fit,
                                                 Direction direction);

/// Returns false if bursts hid the two floors in turn. The round trip of `fit` then includes the
/// error of its rate, multiplied by the time between them, and no margin covers that.
[[nodiscard]] bool is_round_trip_measured(const Window& window, const EnvelopeFit& fit);

/// Returns the sharpest fit whose two envelopes existed at the same time, and so on one route.
[[nodiscard]] std::optional<EnvelopeFit> find_sharpest_fit(const ChangeEvidence& evidence,
                                                           FitRate rate);

[[nodiscard]] std::optional<Ramp> find_sharpest_ramp(const ChangeEvidence& evidence);

/// Returns the range of (floor now - held envelope) in `direction`, from samples since `start_s`.
[[nodiscard]] Interval measure_displacement(const ChangeEvidence& evidence, Direction direction,
                                            double start_s);

/// Returns true if both floors have risen or both have fallen, which no oscillator fault causes.
[[nodiscard]] bool have_floors_moved_together(const ChangeEvidence& evidence);

/// Returns how far the lowest samples since `start_s` are above the held envelope. Empty unless
/// they are as close together as outside a burst.
[[nodiscard]] std::optional<double> find_dense_displacement(const ChangeEvidence& evidence,
                                                            Direction direction, double start_s,
                                                            FitRate rate);

}  // namespace synctree::estimation
