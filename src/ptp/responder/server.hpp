// The serving side of a node: admission, grants, the transmit schedule and replies.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

#include "core/packet.hpp"
#include "ptp/responder/admission_control.hpp"
#include "ptp/responder/anchor_responder.hpp"
#include "ptp/responder/grant_table.hpp"
#include "ptp/responder/negotiator.hpp"
#include "ptp/responder/objection_table.hpp"
#include "ptp/responder/rate_allocator.hpp"
#include "ptp/responder/reply_queue.hpp"
#include "ptp/responder/server_config.hpp"
#include "ptp/responder/service_snapshot.hpp"
#include "ptp/responder/timestamp_budget.hpp"
#include "ptp/responder/transmitter.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

struct ServerCounters {
  std::uint32_t active_client_count = 0;
  std::uint32_t standby_client_count = 0;
  std::uint64_t grant_count = 0;       ///< Signaling messages with a granted request.
  std::uint64_t denial_count = 0;      ///< Signaling messages with a denied request.
  std::uint64_t preemption_count = 0;  ///< Clients cancelled for a higher rank or in overload.
  std::uint64_t reply_count = 0;
  /// The share of the capacity that all clients would use if they were active at up to their base
  /// rates. A sum of counters keeps the maximum.
  double granted_capacity_ratio = 0;
  /// The share of short-exchange replies to radios that get a transmit timestamp. A sum of counters
  /// keeps the minimum.
  double radio_timestamp_ratio = 1;
  /// The rate limit of a radio with `RateNeed::kNormal`. A sum of counters keeps the minimum.
  double radio_rate_limit_hz = 1 << -kMinTimingLogInterval;

  ServerCounters& operator+=(const ServerCounters& other) {
    active_client_count += other.active_client_count;
    standby_client_count += other.standby_client_count;
    grant_count += other.grant_count;
    denial_count += other.denial_count;
    preemption_count += other.preemption_count;
    reply_count += other.reply_count;
    granted_capacity_ratio = std::max(granted_capacity_ratio, other.granted_capacity_ratio);
    radio_timestamp_ratio = std::min(radio_timestamp_ratio, other.radio_timestamp_ratio);
    radio_rate_limit_hz = std::min(radio_rate_limit_hz, other.radio_rate_limit_hz);
    return *this;
  }
};

struct ClientStatus {
  Endpoint endpoint;
  PortIdentity identity;
  std::optional<SessionTlv> session;  ///< Absent for a standard client.
  double rate_hz = 0;
  Duration remaining_duration{};
  bool is_standby = false;
  std::uint32_t key_id = 0;  ///< The key that authenticated its last message, or 0.
};

class Server {
 public:
  Server(const ServerConfig& config, MessagePort& port, std::uint64_t random_seed);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  void reconfigure(const ServerConfig& config);
  void set_snapshot(const ServiceSnapshot& snapshot);
  /// Limits rates and admission by the thread's measured load. In an overload that the least rates
  /// do not end, sends CANCEL to the excess.
  void set_load(const ServerLoad& load);
  /// Sends CANCEL to every grantee and removes it, before an orderly exit.
  void cancel_grants();

  void prefetch_clients(std::span<const Endpoint> sources) const {
    table_.prefetch_grantees(sources);
    port_.prefetch_peers(sources);
  }
  /// Starts to load what `handle_timestamp` reads for `token`.
  void prefetch_token(TimestampToken token) const {
    table_.prefetch_slot(SyncToken::unpack(token).slot_index);
  }
  /// Handles a Delay_Req, or the request and cancel TLVs of a Signaling message.
  void handle_message(Instant now, const IncomingPacket& packet, const Message& message);
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time);
  void handle_timeout(Instant now);
  [[nodiscard]] MonotonicTime get_next_timeout() const;
  /// Like `get_next_timeout`, without the dithered replies.
  [[nodiscard]] MonotonicTime get_next_schedule_time() const;

  /// Returns when an active client with a high need last sent a request. Any thread may call it.
  [[nodiscard]] MonotonicTime get_high_need_time() const {
    return high_need_time_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] AnchorResponder& get_anchors() { return anchors_; }
  [[nodiscard]] ServerCounters get_counters() const;
  [[nodiscard]] std::vector<ClientStatus> list_clients(Instant now) const;
  [[nodiscard]] const ClientObjections& get_objections() const {
    return objections_.get_objections();
  }

 private:
  void update_capacity();
  void handle_delay_req(Instant instant, const IncomingPacket& packet, const Message& request);
  void store_report(MonotonicTime now, const Grantee& grantee, const Message& request) const;
  void check_claim(const Grantee& grantee, const Message& request);
  [[nodiscard]] bool has_due_reply(MonotonicTime now) const {
    return !pending_replies_.empty() && pending_replies_.top().due_time <= now;
  }
  void send_due_replies(Instant now);
  void send_short_reply(Instant now, const PendingReply& reply);
  [[nodiscard]] Duration draw_dither(Duration max_dither);
  /// Discards the pending replies and transmit timestamps of `grantee`.
  void start_generation(Grantee& grantee);
  void send_sync(Grantee& grantee);
  void send_aligned_sync(MonotonicTime now, Grantee& grantee, Duration request_age);
  void send_due_messages(Instant now, Grantee& grantee);

  MessagePort& port_;
  ServiceSnapshot snapshot_;
  GrantTable table_;
  Transmitter transmitter_;
  TimestampBudget timestamp_budget_;
  ReplyQueue pending_replies_;
  std::minstd_rand random_;
  MonotonicTime last_event_time_;  ///< Of the last message or timeout.
  std::atomic<MonotonicTime> high_need_time_{MonotonicTime::min()};
  std::uint64_t reply_count_ = 0;
  /// The schedule runs behind by the time that the last request was queued. Otherwise a backlog
  /// would send each Sync before its request is read, and so raise the cost of an exchange.
  Duration schedule_lag_{};
  AdmissionControl admission_;
  RateAllocator rates_;
  Negotiator negotiator_;
  ObjectionTable objections_;
  AnchorResponder anchors_;
};

}  // namespace synctree
