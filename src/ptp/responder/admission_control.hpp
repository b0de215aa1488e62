// Decides which clients a server holds: access, capacity, preemption and cancellation.
#pragma once

#include <cstdint>
#include <map>

#include "ptp/responder/grant_table.hpp"
#include "ptp/responder/overflow_tracker.hpp"
#include "ptp/responder/request_streak.hpp"
#include "ptp/responder/server_config.hpp"
#include "ptp/responder/server_load.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

class AdmissionControl {
 public:
  /// `port` and `table` must outlive this object.
  AdmissionControl(ServerConfig config, MessagePort& port, GrantTable& table);

  /// Cancels the grantees that `config` excludes or may move to another worker, and ranks the rest.
  void reconfigure(MonotonicTime now, const ServerConfig& config);
  /// In overload, cancels the lowest grantees until the rest can be served at their least rates.
  void set_load(const ServerLoad& load);
  void cancel_grants();

  /// Returns whether `candidate` may be added, after any preemption. It fits if all clients do at
  /// their least rates.
  [[nodiscard]] bool admit_client(MonotonicTime now, Grantee& candidate);
  /// Reindexes `grantee` after a change of its grants. Returns whether they fit, after any
  /// preemption.
  [[nodiscard]] bool admit_change(MonotonicTime now, Grantee& grantee);

  [[nodiscard]] bool is_allowed(const IpAddress& address) const;
  /// A denied radio may have no other parent, while a grantee has a usable standby. So a server
  /// that keeps denying active radios sets the draining flag for a growing share of its radios.
  /// Those that move become standbys, which it can preempt. The others keep their service.
  /// Returns the overflow distance to send to `grantee` with that flag, or 0 for no flag.
  [[nodiscard]] std::uint8_t select_overflow_distance(MonotonicTime now,
                                                      const Grantee& grantee) const;
  /// Returns the flags that this server grants for `session`.
  [[nodiscard]] SessionTlv accept_session(MonotonicTime now, SessionTlv session) const;
  [[nodiscard]] const ServerLoad& get_load() const { return load_; }
  /// Returns `ServerConfig::max_exchange_rate_hz` in work units per second.
  [[nodiscard]] double get_configured_work_rate() const {
    return config_.max_exchange_rate_hz * kShortExchangeWork;
  }
  /// Returns the lower of that and `ServerLoad::max_work_rate`.
  [[nodiscard]] double get_max_work_rate() const {
    return std::min(static_cast<double>(load_.max_work_rate), get_configured_work_rate());
  }
  [[nodiscard]] const ServerConfig& get_config() const { return config_; }
  [[nodiscard]] std::uint64_t get_preemption_count() const { return preemption_count_; }

 private:
  [[nodiscard]] bool has_free_slot() const;
  /// Returns the limit on the reservations. A dip of the estimate below the present ones preempts
  /// no more than an increase requires.
  [[nodiscard]] ResourceRates compute_reservation_limit() const;
  /// Records a request that needs preemption. Returns whether its client has waited long enough.
  [[nodiscard]] bool record_excess_request(MonotonicTime now, const Grantee& candidate);
  /// Call on a promotion, which more may follow. Radios that were waiting before it have used their
  /// delay, so they wait once more.
  void suspend_preemption(MonotonicTime now);
  /// Cancels grantees below `rank` until the reservations and `addition` fit into `limit`. Returns
  /// false, and cancels none, if that is impossible.
  [[nodiscard]] bool preempt_resources(AdmissionRank rank, ResourceRates addition,
                                       ResourceRates limit);
  /// Returns whether a slot is free for a client of `rank`, after any preemption.
  [[nodiscard]] bool reserve_slot(AdmissionRank rank);
  void preempt_lowest_grantee();
  void cancel_grantee(Grantee& grantee);

  ServerConfig config_;
  ServerLoad load_;
  MessagePort& port_;
  GrantTable& table_;
  /// For each active radio that does not fit without preemption.
  std::map<std::pair<IpAddress, ClockIdentity>, RequestStreak> excess_requests_;
  RateLimiter purge_limiter_;
  RequestStreak preempting_requests_;  ///< Of active radios that have waited long enough.
  MonotonicTime suspension_time_ = MonotonicTime::min();
  OverflowTracker overflow_;  ///< Of active radios that do not fit with preemption either.
  std::uint64_t preemption_count_ = 0;
  int timestamp_overload_count_ = 0;  ///< Consecutive load samples.
  std::uint16_t cancel_sequence_id_ = 0;
};

}  // namespace synctree
