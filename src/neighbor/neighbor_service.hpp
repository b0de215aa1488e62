// A node's part in the bound between neighbouring radios. See README.md in this directory.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "clock/published_clock.hpp"
#include "neighbor/anchor_collector.hpp"
#include "neighbor/neighbor_config.hpp"
#include "neighbor/neighbor_record.hpp"

namespace synctree {

/// The node at one tick.
struct NeighborContext {
  Instant now;
  std::uint32_t oscillator_epoch = 0;
  Premises premises;
  ClockIdentity active_parent = 0;
  HoldoverOffsetFinder find_holdover_offset;
};

using EncodedAnchorTable = std::shared_ptr<const std::vector<std::uint8_t>>;

class NeighborService {
 public:
  /// The references must outlive the service.
  NeighborService(const CandidateList& parents, MessagePort& port)
      : port_(port), collector_(parents, port) {}

  /// Neighbours with an unchanged endpoint keep their newest message.
  void set_neighbors(std::span<const NeighborConfig> configs);
  /// `message` has a relation item.
  void handle_message(MonotonicTime now, const Endpoint& source, const Message& message);

  /// A relay's tick. Replaces `table` if that is due.
  void update_table(const NeighborContext& context, MonotonicTime demand_expiry,
                    EncodedAnchorTable& table);
  /// A radio's tick, before it updates `clock`. Returns whether `get_records` has changed.
  [[nodiscard]] bool update_neighbors(const NeighborContext& context, PublishedClock& clock);
  /// In the order of the configuration.
  [[nodiscard]] std::span<const NeighborRecord> get_records() const { return records_; }
  /// Returns whether a queue has widened the active link, so that the other parents would give a
  /// narrower relative bound at the full rate.
  [[nodiscard]] bool needs_standbys() const { return needs_standbys_; }

 private:
  struct Neighbor {
    NeighborConfig config;
    ClockIdentity identity = 0;
    std::optional<RelationItem> item;
    bool has_new_item = false;
    RateLimiter limiter;
  };

  [[nodiscard]] std::vector<Anchor> list_radio_anchors(const NeighborContext& context,
                                                       const PublishedClock& clock) const;
  void update_standby_need(const NeighborContext& context);
  void send_commitments(const NeighborContext& context, PublishedClock& clock,
                        const std::vector<Anchor>& anchors);

  MessagePort& port_;
  AnchorCollector collector_;
  MonotonicTime send_time_ = MonotonicTime::min();
  bool has_new_list_ = false;
  bool needs_standbys_ = false;
  double lowest_radius_ns_ = HUGE_VAL;  ///< Of the active link, lately.
  std::vector<Neighbor> neighbors_;
  std::vector<NeighborRecord> records_;
};

}  // namespace synctree
