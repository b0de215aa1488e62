// Decides which clients a server holds: access, capacity, preemption and cancellation.
#pragma once

#include <cstdint>

#include "ptp/server/grant_table.hpp"
#include "ptp/server/request_streak.hpp"
#include "ptp/server/server_config.hpp"
#include "ptp/server/server_load.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

class AdmissionControl {
 public:
  /// `port` and `table` must outlive this object.
  AdmissionControl(ServerConfig config, MessagePort& port, GrantTable& table);

  [[nodiscard]] const ServerConfig& get_config() const { return config_; }
  /// Cancels the grantees that `config` excludes.
  void reconfigure(const ServerConfig& config);
  /// In overload, cancels the lowest grantees until the thread can serve the rest.
  void set_load(const ServerLoad& load);
  void cancel_grants();

  /// Returns whether a new client may be added, after any preemption.
  [[nodiscard]] bool admit_client(MonotonicTime now, AdmissionRank rank, std::uint32_t work_rate);
  /// Returns whether a client of `rank` may raise the granted work rate from `previous_total` by
  /// `increase`, after any preemption.
  [[nodiscard]] bool reserve_work(AdmissionRank rank, std::uint64_t previous_total,
                                  std::uint32_t increase);

  [[nodiscard]] bool is_allowed(const IpAddress& address) const;
  /// A denied radio may have no other parent, while a grantee has a usable standby. So a server
  /// that keeps denying active radios sets the draining flag for a growing share of its radios.
  /// Those that move become standbys, which it can preempt. The others keep their service.
  [[nodiscard]] bool should_drain(MonotonicTime now, const Grantee& grantee) const;
  [[nodiscard]] const ServerLoad& get_load() const { return load_; }

 private:
  [[nodiscard]] bool has_free_slot() const;
  [[nodiscard]] std::uint64_t compute_free_work_rate(std::uint64_t granted_total) const;
  /// Returns whether a slot is free for a client of `rank`, after any preemption.
  [[nodiscard]] bool reserve_slot(AdmissionRank rank);
  void cancel_grantee(Grantee& grantee);

  ServerConfig config_;
  ServerLoad load_;
  MessagePort& port_;
  GrantTable& table_;
  RequestStreak excess_requests_;  ///< Of active radios that do not fit without preemption.
  RequestStreak denied_requests_;  ///< Of active radios that do not fit with it either.
  std::uint16_t cancel_sequence_id_ = 0;
};

}  // namespace synctree
