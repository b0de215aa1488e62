// Shares a server's CPU time and transmit timestamps among its clients. See journal/overload.md.
#pragma once

#include <array>

#include "ptp/responder/grant_table.hpp"
#include "ptp/responder/server_load.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

/// Finds the highest service level that each resource allows. A client that reads `RateLimit` in
/// the short exchange gets its limit in each reply. Any other client gets an unsolicited grant.
class RateAllocator {
 public:
  /// Both arguments must outlive the allocator.
  RateAllocator(MessagePort& port, GrantTable& table);

  /// `max_work_rate` is the configured limit, which applies besides that of `load`.
  void set_capacity(MonotonicTime now, const ServerLoad& load, double max_work_rate);
  /// Call after the table may have changed.
  void update_limits(MonotonicTime now) {
    if (table_.get_demand().get_version() != demand_version_) compute_limits(now);
  }
  /// Sets the granted intervals of `grantee` from those that it has requested, and reindexes it if
  /// they change. Returns whether they did.
  bool limit_grants(MonotonicTime now, Grantee& grantee);
  /// Sends the granted intervals of `grantee` in an unsolicited grant.
  void send_grant_update(MonotonicTime now, const Grantee& grantee);
  /// Sends the next batch of unsolicited grants, if they are due.
  void send_grant_updates(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_timeout() const { return grant_update_time_; }

  /// Returns the limit to state to `grantee`, which is none unless it reads limits.
  [[nodiscard]] RateLimit get_stated_limit(const Grantee& grantee) const;
  /// Returns whether the Delay_Resp grant of `grantee` and its rate allow another reply.
  [[nodiscard]] bool try_acquire_reply(MonotonicTime now, Grantee& grantee) const;
  /// Returns the limit of an active radio with `RateNeed::kNormal`.
  [[nodiscard]] double get_radio_limit_hz() const;
  /// Returns the work units per second at the present limits.
  [[nodiscard]] double get_work_rate() const { return work_rate_; }

 private:
  using LimitTable = std::array<RateLimit, RatePolicy::kCount>;

  struct ReplyAllowance {
    Duration period{};
    int burst_count = 0;
  };

  void compute_limits(MonotonicTime now);
  [[nodiscard]] ServiceLevel select_work_level(ServiceLevel timestamp_level);
  [[nodiscard]] LimitTable make_limit_table(bool is_short_exchange) const;
  void schedule_grant_updates(MonotonicTime now);
  /// Returns the shortest interval that `grantee` may be granted.
  [[nodiscard]] std::int8_t select_min_log_interval(const Grantee& grantee) const;

  MessagePort& port_;
  GrantTable& table_;
  ResourceRates capacity_;
  /// Base rates that have been allocated are kept up to this work rate.
  double max_retained_work_rate_;
  double retained_work_rate_ = 0;  ///< Of the base rates, or zero if they were not allocated.
  double work_rate_ = 0;
  std::uint64_t demand_version_ = 0;
  ServiceLevel work_level_ = kMaxLevel;
  ServiceLevel timestamp_level_ = kMaxLevel;
  LimitTable reply_limits_;  ///< In the short exchange.
  std::array<ReplyAllowance, RatePolicy::kCount> reply_allowances_;
  /// For unsolicited grants, in the standard and in the short exchange.
  std::array<LimitTable, 2> grant_limits_;
  MonotonicTime grant_limit_time_ = MonotonicTime::min();  ///< Of their last change.
  MonotonicTime grant_update_time_ = MonotonicTime::max();
  std::uint32_t next_slot_index_ = 0;
  std::uint32_t unvisited_slot_count_ = 0;  ///< Since `grant_limit_time_`.
};

}  // namespace synctree
