#include "ptp/responder/grantee.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace synctree {
namespace {

// A synctree client sends Delay_Req to every parent, so silence means that it is gone or that its
// address was forged. If it was only partitioned, it requests a new grant by itself.
constexpr int kIdlePeriodCount = 4;
constexpr Duration kMinIdleTimeout = 2 * Grantee::kMinSilenceDuration;
constexpr Duration kMaxIdleTimeout = 64s;
constexpr Duration kMinCancelDelay = 2s;
constexpr Duration kIdleSyncPeriod = 1s;

}  // namespace

std::optional<RemoteTime> Grantee::take_transmit_time() {
  if (reply_transmit_time == kNoTransmitTime) return std::nullopt;
  return std::exchange(reply_transmit_time, kNoTransmitTime);
}

MonotonicTime Grantee::get_last_expiry() const {
  return std::max({announce.expiry, sync.expiry, delay_resp.expiry});
}

void Grantee::set_session(const std::optional<SessionTlv>& new_session) {
  if (session.has_value() != new_session.has_value()) {
    for (Grant* grant : {&announce, &sync, &delay_resp}) grant->cancel();
    event_port = 0;
  }
  session = new_session;
}

void Grantee::restore_grants(const Grantee& previous) {
  session = previous.session;
  announce = previous.announce;
  sync = previous.sync;
  delay_resp = previous.delay_resp;
  requested_sync_log_interval = previous.requested_sync_log_interval;
  requested_delay_log_interval = previous.requested_delay_log_interval;
  next_announce_time = previous.next_announce_time;
  next_sync_time = previous.next_sync_time;
  request_limiter = previous.request_limiter;
}

void Grantee::pause_announce(MonotonicTime now) {
  // Longer than ptp4l's announce receipt timeout of 3 to 4 periods.
  constexpr int kPausePeriodCount = 6;
  next_announce_time = now + announce.get_period() * kPausePeriodCount;
  has_implicit_grants = false;
}

Duration Grantee::compute_idle_timeout() const {
  const bool is_confirmed = session ? receive_time != admission_time : has_sent_request;
  return std::clamp(delay_resp.get_period() * kIdlePeriodCount, kMinIdleTimeout,
                    is_confirmed ? kMaxIdleTimeout : kMinIdleTimeout);
}

MonotonicTime Grantee::compute_silence_time() const {
  return uses_short_exchange() ? receive_time + compute_idle_timeout() / 2 : MonotonicTime::max();
}

bool Grantee::is_idle(MonotonicTime now) const {
  return !session && delay_resp.is_valid(now) && now >= request_time + compute_idle_timeout();
}

Duration Grantee::compute_sync_period(MonotonicTime now) const {
  return is_idle(now) ? std::max(sync.get_period(), kIdleSyncPeriod) : sync.get_period();
}

bool Grantee::align_sync(MonotonicTime now) {
  // IEEE 1588 keeps 90% of the intervals within 30% of the period. Here, a Sync is at most 8/32 of
  // a period early, and a request moves the schedule by 1/32.
  constexpr int kStepsPerPeriod = 32;
  constexpr int kMaxLeadStepCount = 8;
  constexpr int kTargetLeadStepCount = kMaxLeadStepCount / 2;
  if (!receives_sync(now) || sync.log_interval != delay_resp.log_interval) return false;
  const Duration period = sync.get_period();
  const Duration step = period / kStepsPerPeriod;
  std::int64_t error_count = (next_sync_time - now - step * kTargetLeadStepCount) / step;
  if (error_count > kStepsPerPeriod / 2) error_count -= kStepsPerPeriod;
  // The limit keeps the mean rate exact for a client that sends its request after each Sync.
  const auto shift_count = static_cast<std::int8_t>(
      std::clamp<std::int64_t>(sync_shift_count - std::clamp<std::int64_t>(error_count, -1, 1),
                               -kStepsPerPeriod, kStepsPerPeriod));
  next_sync_time += step * (shift_count - sync_shift_count);
  sync_shift_count = shift_count;
  if (next_sync_time - now > step * kMaxLeadStepCount || next_sync_time <= now) return false;
  next_sync_time += period;
  return true;
}

Grant* Grantee::find_grant(MessageType type) {
  switch (type) {
    case MessageType::kAnnounce:
      return &announce;
    case MessageType::kSync:
      return &sync;
    case MessageType::kDelayResp:
      return &delay_resp;
    default:
      return nullptr;
  }
}

bool Grantee::is_standby(MonotonicTime now) const {
  if (session) return session->is_standby;
  return (!sync.is_valid(now) && !delay_resp.is_valid(now)) || is_idle(now);
}

AdmissionRank Grantee::compute_rank(MonotonicTime now) const {
  if (session && session->is_relay && is_in_relay_network) {
    return is_standby(now) ? AdmissionRank::kStandbyRelay : AdmissionRank::kActiveRelay;
  }
  return is_standby(now) ? AdmissionRank::kStandbyRadio : AdmissionRank::kActiveRadio;
}

RateDemand Grantee::compute_demand(MonotonicTime now) const {
  RateDemand result{get_policy(), is_standby(now), now >= compute_silence_time(),
                    uses_short_exchange(), session && session->accepts_sparse_timestamps};
  // An idle client gets one Sync a second, and sends nothing.
  if (!is_idle(now)) {
    if (delay_resp.is_valid(now)) result.request_log_interval = requested_delay_log_interval;
    if (sync.is_valid(now)) result.sync_log_interval = requested_sync_log_interval;
  } else if (sync.is_valid(now)) {
    result.sync_log_interval = std::max<std::int8_t>(requested_sync_log_interval, 0);
  }
  if (receives_announce(now)) result.announce_log_interval = announce.log_interval;
  return result;
}

bool Grantee::set_min_log_interval(std::int8_t log_interval) {
  const std::pair intervals{std::max(requested_sync_log_interval, log_interval),
                            std::max(requested_delay_log_interval, log_interval)};
  if (intervals == std::pair{sync.log_interval, delay_resp.log_interval}) return false;
  std::tie(sync.log_interval, delay_resp.log_interval) = intervals;
  request_limiter = {};
  return true;
}

Message Grantee::make_signaling(std::uint16_t sequence_id) const {
  return {.type = MessageType::kSignaling,
          .sequence_id = sequence_id,
          .target_port = identity,
          .session = session};
}

MonotonicTime Grantee::compute_cancel_time() const {
  if (deferred_cancel_mask == 0) return MonotonicTime::max();
  return signaling_time +
         std::clamp(delay_resp.get_period() * kIdlePeriodCount, kMinCancelDelay, kMaxIdleTimeout);
}

MonotonicTime Grantee::compute_removal_time() const {
  const MonotonicTime expiry = get_last_expiry();
  if (!session) return expiry;
  return std::min(expiry, receive_time + compute_idle_timeout());
}

MonotonicTime Grantee::compute_deadline(MonotonicTime now) const {
  MonotonicTime deadline = std::min(compute_removal_time(), compute_cancel_time());
  if (const MonotonicTime time = compute_silence_time(); time > now)
    deadline = std::min(deadline, time);
  if (receives_announce(now)) deadline = std::min(deadline, next_announce_time);
  if (receives_sync(now))
    deadline = std::min({deadline, next_sync_time + abs(sync_dither), sync.expiry});
  if (delay_resp.is_valid(now)) deadline = std::min(deadline, delay_resp.expiry);
  return deadline;
}

}  // namespace synctree
