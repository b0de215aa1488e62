#include "ptp/multicast/announced_quality.hpp"

#include <algorithm>

#include "core/clock_accuracy.hpp"
#include "ptp/multicast/port_config.hpp"
#include "ptp/responder/standard_messages.hpp"

namespace synctree {

GrandmasterData AnnouncedQuality::update_data(Instant now, const ServiceSnapshot& snapshot,
                                              GrandmasterData grandmaster,
                                              ClockIdentity own_identity) {
  degrade_for_standard_client(snapshot.status, now.oscillator, own_identity, grandmaster);
  grandmaster.priority1 = GrandmasterData{}.priority1;  // The profile fixes it.
  ClockQuality& quality = grandmaster.quality;
  if (quality.clock_class == kClassLockedGrandmaster) {
    // A client relies on an Announce until its receipt timeout.
    const OscillatorTime expiry =
        now.oscillator + kEthernetAnnounceReceiptTimeout * to_period(kEthernetAnnounceLogInterval);
    const double bound_ns = std::max(snapshot.clock.compute_bound_ns(now.oscillator),
                                     snapshot.clock.compute_bound_ns(expiry));
    // The bound includes the grandmaster's error, even if that announces no accuracy.
    const std::uint8_t min_accuracy =
        decode_clock_accuracy(quality.clock_accuracy) ? quality.clock_accuracy : 0;
    quality.clock_accuracy =
        update_accuracy(now.monotonic, std::max(min_accuracy, encode_clock_accuracy(bound_ns)));
  } else {
    accuracy_ = 0;
    quality = {quality.clock_class};
    // G.8275.1 table 2: time is traceable during holdover within the specification.
    grandmaster.time_properties.time_traceable = quality.clock_class == kClassGrandmasterHoldover ||
                                                 quality.clock_class == kClassRelayHoldover;
  }
  return grandmaster;
}

std::uint8_t AnnouncedQuality::update_accuracy(MonotonicTime now, std::uint8_t required_accuracy) {
  pending_accuracy_ = std::max(pending_accuracy_, required_accuracy);
  if (required_accuracy >= accuracy_ || now >= improvement_time_) {
    accuracy_ = required_accuracy >= accuracy_ ? required_accuracy : pending_accuracy_;
    pending_accuracy_ = 0;
    improvement_time_ = now + kImprovementDelay;
  }
  return accuracy_;
}

}  // namespace synctree
