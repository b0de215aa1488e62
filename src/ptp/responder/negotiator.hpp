// The server's side of unicast negotiation: it answers requests and cancellations.
#pragma once

#include <cstdint>
#include <random>

#include "ptp/responder/admission_control.hpp"
#include "ptp/responder/grant_table.hpp"
#include "ptp/responder/rate_allocator.hpp"
#include "ptp/responder/service_snapshot.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

inline constexpr int kMaxGrantedLogInterval = 10;
inline constexpr std::chrono::seconds kMaxGrantedDuration = 1000s;

class Negotiator {
 public:
  /// The referenced objects must outlive the negotiator.
  Negotiator(AdmissionControl& admission, RateAllocator& rates, MessagePort& port,
             GrantTable& table, const ServiceSnapshot& snapshot, std::uint64_t random_seed);

  void handle_signaling(MonotonicTime now, const Endpoint& source, const Message& message);
  /// Call after each Announce. A standard client whose Delay_Req have no grant is treated as if it
  /// had requested Sync and Delay_Resp at their rate, until it does so or stops. ptp4l 3.1 requests
  /// nothing from a new parent that has the same grandmaster, or that it selects while
  /// UNCALIBRATED.
  void renew_implicit_grants(MonotonicTime now, Grantee& grantee);
  /// Call at `Grantee::compute_cancel_time`.
  void apply_deferred_cancel(MonotonicTime now, Grantee& grantee);
  /// Returns a value for `Grantee::generation` that no recent token has.
  std::uint32_t allocate_generation();

  [[nodiscard]] std::uint64_t get_grant_count() const { return grant_count_; }
  [[nodiscard]] std::uint64_t get_denial_count() const { return denial_count_; }

 private:
  [[nodiscard]] Endpoint select_client_endpoint(Endpoint source, const Message& message) const;
  [[nodiscard]] bool is_unproven_move(MonotonicTime now, const Endpoint& client,
                                      const Grantee& grantee, const Message& message) const;
  void cancel_previous_identity(const Endpoint& client, const Message& message);
  void handle_new_client(MonotonicTime now, Grantee candidate, const Message& message,
                         Message& response);
  void handle_grantee(MonotonicTime now, const Message& message, Grantee& grantee,
                      Message& response);
  /// Applies the TLVs of `message` to `grantee`, and appends their answers to `response`.
  void negotiate(MonotonicTime now, const Message& message, Grantee& grantee, Message& response);
  /// Lowers the rates of the admitted `grantee` to its limit, and states them in `response`.
  void apply_rate_limit(MonotonicTime now, Grantee& grantee, Message& response);
  /// Returns the granted duration, or zero for a denial.
  std::chrono::seconds handle_request(MonotonicTime now, const NegotiationTlv& request,
                                      Grantee& grantee);
  void send_response(MonotonicTime now, const Endpoint& destination, const Message& message,
                     Message& response, bool is_grantee);
  Duration draw_phase(Duration period);

  AdmissionControl& admission_;
  RateAllocator& rates_;
  MessagePort& port_;
  GrantTable& table_;
  const ServiceSnapshot& snapshot_;
  std::minstd_rand random_;
  RateLimiter denial_limiter_;
  std::uint32_t generation_;  ///< Starts at random, so that it differs after a restart.
  std::uint64_t grant_count_ = 0;
  std::uint64_t denial_count_ = 0;
};

}  // namespace synctree
