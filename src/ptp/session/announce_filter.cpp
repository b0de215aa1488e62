#include "ptp/session/announce_filter.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

/// An Announce that is at most this far behind the accepted one was delayed on its way.
constexpr std::uint16_t kReorderWindowSize = 64;
/// At the requested rate, a parent announces its true quality eight times in this time.
constexpr Duration kQualificationDuration = 1s;
constexpr int kMinQualifyingCount = 3;

/// Returns how far `later` is ahead of `earlier`.
std::uint16_t compute_increment(std::uint16_t earlier, std::uint16_t later) {
  return static_cast<std::uint16_t>(later - earlier);
}

}  // namespace

bool AnnounceFilter::accept_announce(MonotonicTime now, const Message& announce,
                                     const Context& context) {
  const Arrival arrival{now, announce.sequence_id, announce.grandmaster.quality.clock_class,
                        announce.synchronization_uncertain};
  const bool is_qualified = update_qualification(arrival, context.period);
  const Arrival previous = std::exchange(previous_, arrival).value_or(arrival);
  const bool is_successor =
      update_increment(compute_increment(previous.sequence_id, arrival.sequence_id));
  // If a copy has advanced the counter, the parent's own messages look delayed.
  if (accepted_ && !(is_successor && accepted_->is_better_than(previous) &&
                     accepted_->is_better_than(arrival))) {
    const bool has_lease = now < context.lease_expiry;
    if (compute_increment(arrival.sequence_id, accepted_->sequence_id) <=
        (has_lease ? kReorderWindowSize : 0))
      return false;
    // Beyond that window, only its successor tells a restart of the counter from a copy. At a low
    // rate, the lease would not last until then. A worse quality is safe to accept at once.
    if (has_lease && 2 * context.period < kLeaseDuration &&
        compute_increment(accepted_->sequence_id, arrival.sequence_id) > kReorderWindowSize &&
        !is_successor && !accepted_->is_better_than(arrival))
      return false;
  }
  if (!is_qualified && needs_qualification(arrival, context)) return false;
  accepted_ = arrival;
  has_offered_time_ |= arrival.offers_time();
  qualifying_count_ = 0;
  return true;
}

// ptp4l 3.1.1 has one counter for all clients, so the increment depends on their number and rates.
bool AnnounceFilter::update_increment(std::uint16_t increment) {
  if (increment == 0) return false;
  const bool is_forward = increment <= INT16_MAX;
  const int previous_increment = std::exchange(increment_, is_forward ? increment : 1);
  return is_forward && increment < 2 * previous_increment;
}

bool AnnounceFilter::update_qualification(const Arrival& arrival, Duration period) {
  if (!previous_ || previous_->clock_class != arrival.clock_class ||
      previous_->is_uncertain != arrival.is_uncertain ||
      arrival.time > previous_->time + kQualificationDuration / 2 + 2 * period) {
    qualifying_count_ = 0;
  } else if (previous_->sequence_id == arrival.sequence_id) {
    return false;
  }
  if (!std::exchange(has_new_reply_, false)) return false;
  if (qualifying_count_ == 0) qualification_start_ = arrival.time;
  qualifying_count_ = std::min(qualifying_count_ + 1, kMinQualifyingCount);
  // At the lowest rates, a third message would delay a re-lock beyond 30 s.
  return qualifying_count_ >= kMinQualifyingCount - (period > 1s ? 1 : 0) &&
         arrival.time >= qualification_start_ + kQualificationDuration;
}

bool AnnounceFilter::needs_qualification(const Arrival& arrival, const Context& context) const {
  if (context.is_synctree || !arrival.offers_time()) return false;
  if (!accepted_ || !has_offered_time_) return context.has_time;
  if (arrival.is_better_than(*accepted_)) return true;
  if (arrival.time < context.lease_expiry) return false;
  // After lost messages, the counter has advanced by about the elapsed time. That of a copy has
  // not.
  const int increment = compute_increment(accepted_->sequence_id, arrival.sequence_id);
  return increment > kReorderWindowSize ||
         arrival.time > accepted_->time + (increment + 1) * context.period;
}

}  // namespace synctree
