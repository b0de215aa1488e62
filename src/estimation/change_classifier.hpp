// Tells route changes, which move the round-trip floor, from oscillator faults, which do not.
#pragma once

#include "estimation/envelope_filter.hpp"
#include "estimation/round_trip_floor.hpp"

namespace synctree::estimation {

/// The samples since a suspected change, and what was known before it.
struct ChangeEvidence {
  const LinkHistory& history;
  const EnvelopeFilter& held_filter;
  const RoundTripFloor& floor;
  double onset_s;
  double now_s;
  double noise_ns;            ///< The limit on the error of one sample.
  bool is_change_certain;     ///< Something had changed by `onset_s`.
  bool is_oscillator_faulty;  ///< An oscillator broke its limits shortly before.
};

enum class ChangeKind : std::uint8_t {
  kRoute,
  kOscillator,
  kMinor,  ///< Any change is smaller than the samples can resolve.
};

struct Change {
  ChangeKind kind;
  EnvelopeFit fit;  ///< The envelopes after the change.
};

/// Returns nothing while more samples are needed.
[[nodiscard]] std::optional<Change> classify_change(const ChangeEvidence& evidence);

/// Returns true if the later samples of `direction` have a sharp floor above the held envelope.
[[nodiscard]] bool has_raised_floor(const ChangeEvidence& evidence, Direction direction);

/// Returns the phase shifts that explain the recent samples of both directions. Empty if there is
/// no such shift, or if none is needed.
[[nodiscard]] std::optional<Interval> find_possible_phase_shift(const ChangeEvidence& evidence);

}  // namespace synctree::estimation
