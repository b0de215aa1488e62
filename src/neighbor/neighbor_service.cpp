#include "neighbor/neighbor_service.hpp"

#include <algorithm>
#include <utility>

#include "neighbor/relative_bound.hpp"
#include "ptp/responder/anchor_responder.hpp"

namespace synctree {
namespace {

/// Ticks round this up to about a quarter of a second, so a commitment outlasts three lost ones.
constexpr Duration kSendInterval = 200ms;
/// A link that is this much wider than at its best is in a queue. See journal/relative-bound.md.
constexpr double kQueuedRadiusRatio = 1.2;
/// For each message. It makes a wider link the normal one within about a minute.
constexpr double kLowestRadiusGrowthRatio = 1.001;

RelationItem make_item(RelationKind kind, const NeighborContext& context) {
  return {.kind = kind,
          .oscillator_epoch = context.oscillator_epoch,
          .process_id = context.premises.process_id,
          .revocation_count = context.premises.revocation_count,
          .time = context.now.oscillator};
}

bool is_reordered(const RelationItem& item, const RelationItem& stored) {
  return item.process_id == stored.process_id && item.oscillator_epoch == stored.oscillator_epoch &&
         item.time <= stored.time;
}

}  // namespace

void NeighborService::set_neighbors(std::span<const NeighborConfig> configs) {
  std::vector<Neighbor> previous = std::exchange(neighbors_, {});
  for (const NeighborConfig& config : configs) {
    const auto kept = std::ranges::find_if(
        previous, [&](const Neighbor& item) { return item.config.endpoint == config.endpoint; });
    neighbors_.push_back(kept != previous.end() ? *kept : Neighbor{});
    neighbors_.back().config = config;
  }
  has_new_list_ = true;
  needs_standbys_ = false;
}

void NeighborService::handle_message(MonotonicTime now, const Endpoint& source,
                                     const Message& message) {
  const auto neighbor = std::ranges::find_if(
      neighbors_, [&](const Neighbor& item) { return item.config.endpoint == source; });
  if (neighbor == neighbors_.end()) return collector_.handle_message(now, source, message);
  if (!try_accept_item(neighbor->limiter, now)) return;
  std::optional<RelationItem> item = decode_relation_item(message.relation);
  if (!item || item->kind == RelationKind::kAnchorTable ||
      (neighbor->item && is_reordered(*item, *neighbor->item)))
    return;
  neighbor->identity = message.source_port.clock_identity;
  neighbor->item = std::move(item);
  neighbor->has_new_item = true;
}

void NeighborService::update_table(const NeighborContext& context, MonotonicTime demand_expiry,
                                   EncodedAnchorTable& table) {
  collector_.send_requests(context.now.monotonic, demand_expiry, context.find_holdover_offset);
  if (context.now.monotonic < send_time_) return;
  send_time_ = context.now.monotonic + kSendInterval;
  RelationItem item = make_item(RelationKind::kAnchorTable, context);
  item.anchors = collector_.list_anchors(context.now, context.active_parent, kMaxAnchorCount, true);
  table = std::make_shared<const std::vector<std::uint8_t>>(encode_relation_item(item));
}

std::vector<Anchor> NeighborService::list_radio_anchors(const NeighborContext& context,
                                                        const PublishedClock& clock) const {
  if (!clock.has_locked()) return {};
  std::vector<Anchor> anchors =
      collector_.list_anchors(context.now, context.active_parent, kMaxAnchorCount - 1, false);
  const ClockRecord& record = clock.get_record();
  const std::optional<Relation> true_time =
      make_relation(record.get_time_set().extrapolate(context.now.oscillator));
  // A record from before a jump of the oscillator does not cover that jump.
  if (true_time && record.oscillator_epoch == context.oscillator_epoch)
    anchors.push_back({.relation = *true_time});
  return anchors;
}

void NeighborService::send_commitments(const NeighborContext& context, PublishedClock& clock,
                                       const std::vector<Anchor>& anchors) {
  RelationItem item = make_item(RelationKind::kNoTime, context);
  if (clock.has_locked()) {
    const std::optional<ClockCommitment> commitment = clock.commit_clock(context.now.oscillator);
    if (!commitment) return;
    item.kind = RelationKind::kCommitment;
    item.page_epoch = clock.get_record().epoch;
    item.commitment = *commitment;
    item.anchors = anchors;
  }
  send_time_ = context.now.monotonic + kSendInterval;
  const std::vector<std::uint8_t> data = encode_relation_item(item);
  Message message{.type = MessageType::kSignaling};
  message.relation = data;
  for (const Neighbor& neighbor : neighbors_) port_.send_message(neighbor.config.endpoint, message);
}

void NeighborService::update_standby_need(const NeighborContext& context) {
  const std::optional<Relation> link = collector_.find_link(context.now, context.active_parent);
  needs_standbys_ = false;
  if (!link) return;
  lowest_radius_ns_ = std::min(link->get_radius_ns(), lowest_radius_ns_ * kLowestRadiusGrowthRatio);
  needs_standbys_ =
      link->get_radius_ns() > kQueuedRadiusRatio * lowest_radius_ns_ &&
      std::ranges::any_of(records_, [](const NeighborRecord& record) {
        return record.condition == NeighborCondition::kCommitted && !record.needs_true_time;
      });
}

bool NeighborService::update_neighbors(const NeighborContext& context, PublishedClock& clock) {
  const MonotonicTime now = context.now.monotonic;
  const bool is_send_due = !neighbors_.empty() && now >= send_time_;
  const bool updates_all = std::exchange(has_new_list_, false) || is_send_due;
  if (!updates_all && std::ranges::none_of(neighbors_, &Neighbor::has_new_item)) return false;
  const std::vector<Anchor> anchors = list_radio_anchors(context, clock);
  if (is_send_due) {
    collector_.send_requests(now, now + kMaxAnchorDemand, context.find_holdover_offset);
    send_commitments(context, clock, anchors);
    update_standby_need(context);
  }
  records_.resize(neighbors_.size());
  for (std::size_t index = 0; index < neighbors_.size(); ++index) {
    Neighbor& neighbor = neighbors_[index];
    if (!std::exchange(neighbor.has_new_item, false) && !updates_all) continue;
    NeighborRecord& record = records_[index] = {};
    if (neighbor.item && neighbor.item->kind == RelationKind::kCommitment) {
      record = derive_neighbor_record(anchors, *neighbor.item);
    } else if (neighbor.item) {
      record.condition = NeighborCondition::kNeighborWithoutTime;
    }
    neighbor.config.name.copy(record.name.data(), kMaxNeighborNameSize);
    record.identity = neighbor.identity;
    record.page_epoch = clock.get_record().epoch;
    record.oscillator_epoch = context.oscillator_epoch;
  }
  return true;
}

}  // namespace synctree
