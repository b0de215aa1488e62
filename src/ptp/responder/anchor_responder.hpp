// Answers a client's request for the relay's anchor table. See src/neighbor/README.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "core/rate_limiter.hpp"
#include "ptp/responder/grantee.hpp"
#include "ptp/responder/holdover_offset_table.hpp"
#include "ptp/responder/service_snapshot.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

/// The longest time for which one request makes a relay keep its table.
inline constexpr Duration kMaxAnchorDemand = 60s;

class AnchorResponder {
 public:
  explicit AnchorResponder(MessagePort& port) : port_(port) {}

  /// Answers only a synctree client with a grant, twice a second. `grantee` may be null.
  void handle_request(MonotonicTime now, const Grantee* grantee, const Message& request,
                      const ServiceSnapshot& snapshot) {
    if (grantee == nullptr || !grantee->session) return;
    limiters_.resize(std::max<std::size_t>(limiters_.size(), grantee->slot_index + 1));
    if (!limiters_[grantee->slot_index].try_acquire(now, 500ms, 2)) return;
    record_demand(now + std::min<Duration>(request.anchor_demand_s * 1s, kMaxAnchorDemand));
    if (request.holdover_offset && (!port_.has_keys() || request.key_id != 0))
      offsets_.add_offset(now, *request.holdover_offset);
    if (!snapshot.serving || !snapshot.anchor_table) return;
    Message response{.type = MessageType::kSignaling, .target_port = request.source_port};
    response.relation = *snapshot.anchor_table;
    port_.send_message(grantee->endpoint, response);
  }

  void record_demand(MonotonicTime expiry) {
    demand_expiry_.store(std::max(get_demand_expiry(), expiry), std::memory_order_relaxed);
  }
  /// Returns the time until which a client needs the table. Any thread may call it.
  [[nodiscard]] MonotonicTime get_demand_expiry() const {
    return demand_expiry_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] HoldoverOffsetTable& get_offsets() { return offsets_; }

 private:
  MessagePort& port_;
  std::vector<RateLimiter> limiters_;  ///< By slot index.
  HoldoverOffsetTable offsets_;
  std::atomic<MonotonicTime> demand_expiry_{MonotonicTime::min()};
};

}  // namespace synctree
