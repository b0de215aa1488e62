// What a server stores for one client.
#pragma once

#include <cstdint>
#include <optional>

#include "core/packet.hpp"
#include "core/rate_limiter.hpp"
#include "ptp/responder/rate_demand.hpp"
#include "ptp/responder/request_rate_meter.hpp"
#include "ptp/responder/request_window.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

/// A full server preempts a grantee only for a client of a higher rank.
enum class AdmissionRank : std::uint8_t {
  kStandbyRadio,
  kActiveRadio,
  kStandbyRelay,
  kActiveRelay
};
inline constexpr std::size_t kAdmissionRankCount = 4;

/// Returns the bit of `type` in `Grantee::deferred_cancel_mask`.
constexpr unsigned to_cancel_bit(MessageType type) { return 1U << static_cast<unsigned>(type); }

struct Grant {
  MonotonicTime expiry = MonotonicTime::min();
  std::uint16_t next_sequence_id = 0;
  std::int8_t log_interval = 0;

  [[nodiscard]] bool is_valid(MonotonicTime now) const { return now < expiry; }
  [[nodiscard]] Duration get_period() const { return to_period(log_interval); }
  [[nodiscard]] double get_rate_hz(MonotonicTime now) const {
    return is_valid(now) ? 1 / to_seconds(get_period()) : 0;
  }
  void cancel() { expiry = MonotonicTime::min(); }
};

/// The members that each Delay_Req uses come first, in two cache lines with the hash key.
/// `no_unique_address` lets the members that follow use a member's tail padding.
struct Grantee {
  static constexpr RemoteTime kNoTransmitTime = RemoteTime::min();
  static constexpr Duration kMinSilenceDuration = 5s;

  Endpoint endpoint;
  std::uint16_t event_port = 0;       ///< Of the newest Delay_Req if a NAT may set it, or zero.
  std::optional<SessionTlv> session;  ///< Absent for a standard client.
  [[no_unique_address]] RequestWindow request_window;
  std::uint16_t timestamp_credit = 0;  ///< Maintained by `TimestampBudget`.
  bool needs_follow_up = false;        ///< For the next stamped short-exchange reply.
  bool is_acquiring = false;  ///< `Message::synchronization_uncertain` of the last Delay_Req.
  bool has_sent_request = false;
  bool has_forwarded_drain = false;  ///< The last reply had `ServiceSnapshot::forwards_drain`.
  [[no_unique_address]] PortIdentity identity;
  std::uint16_t reply_sequence_id = 0;
  /// Part of each timestamp token and `ReplyTlv`. Changing it invalidates the timestamps that are
  /// in flight.
  std::uint32_t generation = 0;
  /// Of the newest Delay_Req, or of a standard client's later Delay_Resp grant.
  MonotonicTime request_time = MonotonicTime::min();
  MonotonicTime receive_time;  ///< Of the last message of any type.
  RateLimiter request_limiter;
  /// The transmit time of the short-exchange reply `reply_sequence_id`, until it is reported.
  /// Otherwise `kNoTransmitTime`, which is 8 bytes smaller than std::optional.
  RemoteTime reply_transmit_time = kNoTransmitTime;
  [[no_unique_address]] Grant delay_resp;
  AdmissionRank rank = AdmissionRank::kStandbyRadio;  ///< Maintained by `GrantTable`.
  std::uint32_t slot_index = 0;                       ///< Maintained by `GrantTable`.
  bool in_table = false;                              ///< Maintained by `GrantTable`.
  std::uint32_t key_id = 0;  ///< `Message::key_id` of the last message while the port had keys.

  [[no_unique_address]] Grant announce;
  bool has_implicit_grants = false;  ///< See `Negotiator::renew_implicit_grants`.
  std::uint16_t signaling_sequence_id = 0;
  std::uint16_t signaling_port = 0;  ///< `Endpoint::event_port` of the last Signaling's source.
  [[no_unique_address]] Grant sync;
  std::int8_t sync_shift_count = 0;  ///< Net steps by which `align_sync` has moved the schedule.
  bool is_in_relay_network = false;
  std::chrono::duration<std::int32_t, std::nano> sync_dither{};  ///< Its magnitude delays Sync.
  // The granted intervals are longer while `RateAllocator` lowers them.
  std::int8_t requested_sync_log_interval = 0;
  std::int8_t requested_delay_log_interval = 0;
  RateDemand demand;  ///< Maintained by `GrantTable`.
  MonotonicTime next_announce_time;
  MonotonicTime next_sync_time;
  MonotonicTime admission_time;
  MonotonicTime signaling_time = MonotonicTime::min();
  RateLimiter signaling_limiter;
  RequestRateMeter request_rate;  ///< Since the client last negotiated Sync or Delay_Resp.
  /// Bit n is set while a CANCEL of message type n waits for `compute_cancel_time`.
  std::uint16_t deferred_cancel_mask = 0;

  /// Call this for each Delay_Req. It contradicts only a CANCEL that includes Delay_Resp.
  void discard_contradicted_cancel() {
    if ((deferred_cancel_mask & to_cancel_bit(MessageType::kDelayResp)) != 0)
      deferred_cancel_mask = 0;
  }
  [[nodiscard]] bool uses_short_exchange() const { return session && session->short_exchange; }
  [[nodiscard]] bool reads_reply_limits() const {
    return uses_short_exchange() && session->rate_need != RateNeed::kUnstated;
  }
  /// Requires a current `rank`.
  [[nodiscard]] RatePolicy get_policy() const {
    if (!session) return {};
    if (!session->is_relay) return {ClientKind::kRadio, session->rate_need};
    return {rank >= AdmissionRank::kStandbyRelay ? ClientKind::kRankedRelay : ClientKind::kRelay,
            session->rate_need};
  }
  [[nodiscard]] bool receives_sync(MonotonicTime now) const {
    return sync.is_valid(now) && !uses_short_exchange();
  }
  [[nodiscard]] bool receives_announce(MonotonicTime now) const {
    return announce.is_valid(now) && (!session || !session->short_exchange || session->is_relay);
  }

  /// Returns `reply_transmit_time`, if there is one, and clears it.
  [[nodiscard]] std::optional<RemoteTime> take_transmit_time();
  [[nodiscard]] MonotonicTime get_last_expiry() const;
  /// A change from a standard to a synctree client cancels the previous grants.
  void set_session(const std::optional<SessionTlv>& new_session);
  /// Reverts the session, the grants and their schedules to those of `previous`.
  void restore_grants(const Grantee& previous);
  /// Stops Announce until a ptp4l client has timed out and restarted its selection.
  void pause_announce(MonotonicTime now);
  /// Returns for how long this client may be silent.
  [[nodiscard]] Duration compute_idle_timeout() const;
  /// Returns when other clients get the capacity of this one, unless it sends another message.
  [[nodiscard]] MonotonicTime compute_silence_time() const;
  /// Returns whether a standard client has stopped using its Delay_Resp grant. Its request was
  /// forged, it has failed, or it has changed its parent without CANCEL, as ptp4l 3.1 does.
  [[nodiscard]] bool is_idle(MonotonicTime now) const;
  /// An idle client keeps one Sync a second, because ptpd sends Delay_Req only after a Sync.
  [[nodiscard]] Duration compute_sync_period(MonotonicTime now) const;
  /// Call on a Delay_Req. Moves the Sync schedule one step towards the phase of the requests.
  /// Returns true, and advances the schedule, if the next Sync is to be sent now.
  [[nodiscard]] bool align_sync(MonotonicTime now);
  /// Returns null if `type` cannot be granted.
  [[nodiscard]] Grant* find_grant(MessageType type);
  [[nodiscard]] bool is_standby(MonotonicTime now) const;
  [[nodiscard]] AdmissionRank compute_rank(MonotonicTime now) const;
  /// Requires a current `rank`.
  [[nodiscard]] RateDemand compute_demand(MonotonicTime now) const;
  /// Grants the requested intervals, but none below `log_interval`. Returns whether one changed.
  bool set_min_log_interval(std::int8_t log_interval);
  /// Returns an unsolicited Signaling message to this client, without negotiation TLVs.
  [[nodiscard]] Message make_signaling(std::uint16_t sequence_id) const;
  /// Returns when the absence of a Delay_Req confirms the deferred CANCEL; never if there is none.
  [[nodiscard]] MonotonicTime compute_cancel_time() const;
  /// Returns when the server removes this grantee, unless it receives another message from it.
  [[nodiscard]] MonotonicTime compute_removal_time() const;
  /// Returns the time of the next transmission, expiry or removal.
  [[nodiscard]] MonotonicTime compute_deadline(MonotonicTime now) const;
};

}  // namespace synctree
