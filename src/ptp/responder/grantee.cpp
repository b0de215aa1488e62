#include "ptp/responder/grantee.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "ptp/responder/server_load.hpp"

namespace synctree {
namespace {

// A synctree client sends Delay_Req to every parent, so silence means that it is gone or that its
// address was forged. If it was only partitioned, it requests a new grant by itself.
constexpr int kIdlePeriodCount = 4;
constexpr Duration kMinIdleTimeout = 10s;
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

bool Grantee::is_idle(MonotonicTime now) const {
  return !session && delay_resp.is_valid(now) && now >= request_time + compute_idle_timeout();
}

Duration Grantee::compute_sync_period(MonotonicTime now) const {
  return is_idle(now) ? std::max(sync.get_period(), kIdleSyncPeriod) : sync.get_period();
}

bool Grantee::try_acquire_reply(MonotonicTime now) {
  // ptp4l draws each Delay_Req interval at random, and queues compress the intervals further.
  constexpr int kRateTolerance = 2;
  constexpr int kBurstCount = 64;
  // A synctree client raises its rate before the grant for it arrives.
  const Duration period = to_period(session ? kMinTimingLogInterval : delay_resp.log_interval);
  return delay_resp.is_valid(now) &&
         request_limiter.try_acquire(now, period / kRateTolerance, kBurstCount);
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

std::uint32_t Grantee::compute_work_rate(MonotonicTime now) const {
  const double min_rate_hz = is_standby(now) ? get_base_rate_hz(session.value_or(SessionTlv{})) : 0;
  const double request_rate_hz = std::max(delay_resp.get_rate_hz(now), min_rate_hz);
  const double sync_rate_hz = std::max(sync.get_rate_hz(now), min_rate_hz);
  double rate = request_rate_hz * (kReceiveWork + kSendWork);
  rate += uses_short_exchange() ? request_rate_hz * kTimestampWork
                                : sync_rate_hz * (2 * kSendWork + kTimestampWork);
  if (receives_announce(now)) rate += announce.get_rate_hz(now) * kSendWork;
  return static_cast<std::uint32_t>(std::ceil(rate));
}

std::uint32_t Grantee::compute_surplus_work_rate(MonotonicTime now) const {
  if (!session) return 0;
  Grantee reduced = *this;
  reduced.limit_work_rate(now, 0);
  return compute_work_rate(now) - reduced.compute_work_rate(now);
}

void Grantee::limit_work_rate(MonotonicTime now, std::uint64_t max_work_rate) {
  if (!session) return;
  for (bool is_reduced = true; is_reduced && compute_work_rate(now) > max_work_rate;) {
    is_reduced = false;
    for (Grant* grant : {&sync, &delay_resp}) {
      if (grant->get_rate_hz(now) <= get_base_rate_hz(*session)) continue;
      ++grant->log_interval;
      is_reduced = true;
    }
  }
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
  if (receives_announce(now)) deadline = std::min(deadline, next_announce_time);
  if (receives_sync(now))
    deadline = std::min({deadline, next_sync_time + abs(sync_dither), sync.expiry});
  if (delay_resp.is_valid(now)) deadline = std::min(deadline, delay_resp.expiry);
  return deadline;
}

}  // namespace synctree
