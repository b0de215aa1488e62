// The server's side of unicast negotiation: admission, grants, denials and cancellation.
#pragma once

#include <cstdint>
#include <random>

#include "unicast/client_shedder.hpp"
#include "unicast/grant_table.hpp"
#include "unicast/server_config.hpp"
#include "unicast/server_load.hpp"
#include "unicast/service_snapshot.hpp"
#include "wire/message_port.hpp"

namespace synctree {

/// G.8275.2 allows 128 Sync or Delay_Resp and 8 Announce messages per second.
inline constexpr int kMinTimingLogInterval = -7;
inline constexpr int kMinAnnounceLogInterval = -3;
inline constexpr int kMaxGrantedLogInterval = 10;
inline constexpr std::chrono::seconds kMaxGrantedDuration = 1000s;
/// Limits the stream that one forged request of a standard client can cause.
inline constexpr std::chrono::seconds kFirstGrantDuration = 10s;

class Negotiator {
 public:
  /// `port`, `table` and `snapshot` must outlive the negotiator.
  Negotiator(ServerConfig config, MessagePort& port, GrantTable& table,
             const ServiceSnapshot& snapshot, std::uint64_t random_seed);

  /// Cancels the grantees that `config` excludes.
  void reconfigure(const ServerConfig& config);
  /// In overload, cancels the lowest grantees until the rest fit `load.max_work_rate`.
  void set_load(const ServerLoad& load);
  [[nodiscard]] const ServerLoad& get_load() const { return load_; }
  void handle_signaling(MonotonicTime now, const Endpoint& source, const Message& message);
  void cancel_grants();
  /// Returns a value for `Grantee::generation` that no recent token has.
  std::uint32_t allocate_generation();

  [[nodiscard]] const ClientShedder& get_shedder() const { return shedder_; }
  [[nodiscard]] std::uint64_t get_grant_count() const { return grant_count_; }
  [[nodiscard]] std::uint64_t get_denial_count() const { return denial_count_; }

 private:
  [[nodiscard]] bool is_allowed(const IpAddress& address) const;
  void handle_new_client(MonotonicTime now, const Endpoint& source, const Message& message,
                         Message& response);
  void handle_grantee(MonotonicTime now, const Message& message, Grantee& grantee,
                      Message& response);
  /// Applies the TLVs of `message` to `grantee`, and appends their answers to `response`.
  void negotiate(MonotonicTime now, const Message& message, Grantee& grantee, Message& response);
  /// Returns the granted duration, or zero for a denial.
  std::chrono::seconds handle_request(MonotonicTime now, const NegotiationTlv& request,
                                      Grantee& grantee);
  /// Returns whether a slot is free for a client of `rank`, after any preemption.
  bool reserve_slot(AdmissionRank rank);
  /// Returns whether a client of `rank` may raise the granted work rate from `previous_total` by
  /// `increase`, after any preemption.
  bool reserve_work(AdmissionRank rank, std::uint64_t previous_total, std::uint32_t increase);
  void cancel_grantee(Grantee& grantee);
  void send_response(MonotonicTime now, const Endpoint& destination, const Message& response,
                     bool is_grantee);
  Duration draw_phase(Duration period);

  ServerConfig config_;
  ServerLoad load_;
  MessagePort& port_;
  GrantTable& table_;
  const ServiceSnapshot& snapshot_;
  std::minstd_rand random_;
  RateLimiter denial_limiter_;
  ClientShedder shedder_;
  std::uint32_t generation_ = 0;
  std::uint16_t cancel_sequence_id_ = 0;
  std::uint64_t grant_count_ = 0;
  std::uint64_t denial_count_ = 0;
};

}  // namespace synctree
