// Relates a node's oscillator to those of the relays above it, from its links and their tables.
#pragma once

#include <functional>
#include <vector>

#include "core/rate_limiter.hpp"
#include "neighbor/relation_item.hpp"
#include "ptp/wire/message_port.hpp"
#include "selection/candidate.hpp"

namespace synctree {

/// Allows four times the rate at which a peer sends relation items.
[[nodiscard]] inline bool try_accept_item(RateLimiter& limiter, MonotonicTime now) {
  return limiter.try_acquire(now, Duration{1s} / 16, 8);
}

/// Returns the offset that a request to a parent carries.
using HoldoverOffsetFinder = std::function<std::optional<HoldoverOffset>(const Candidate&)>;

class AnchorCollector {
 public:
  /// `parents` must outlive the collector.
  AnchorCollector(const CandidateList& parents, MessagePort& port)
      : parents_(parents), port_(port) {}

  /// Asks each parent for its table, if that is due, and to keep it until `demand_expiry`.
  void send_requests(MonotonicTime now, MonotonicTime demand_expiry,
                     const HoldoverOffsetFinder& find_offset);
  /// Takes the relation item of `message`, if `source` is a parent.
  void handle_message(MonotonicTime now, const Endpoint& source, const Message& message);

  /// Returns up to `max_count` anchors other than this node, those with the fewest detours first.
  /// A node that passes them on uses only the shortest paths, so no relation circulates in a loop.
  [[nodiscard]] std::vector<Anchor> list_anchors(Instant now, ClockIdentity active_parent,
                                                 std::size_t max_count, bool is_relay) const;
  /// Returns the relation of the link to `parent`, if it has a usable one.
  [[nodiscard]] std::optional<Relation> find_link(Instant now, ClockIdentity parent) const;

 private:
  struct ParentTable {
    ClockIdentity identity = 0;
    MonotonicTime receive_time = MonotonicTime::min();
    RateLimiter limiter;
    RelationItem item;
  };

  void append_paths(Instant now, const Candidate& parent, DetourCounts link_detours,
                    std::vector<Anchor>& paths) const;

  const CandidateList& parents_;
  MessagePort& port_;
  MonotonicTime request_time_ = MonotonicTime::min();
  std::vector<ParentTable> tables_;
};

}  // namespace synctree
