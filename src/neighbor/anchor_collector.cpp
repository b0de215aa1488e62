#include "neighbor/anchor_collector.hpp"

#include <algorithm>
#include <tuple>

namespace synctree {
namespace {

constexpr Duration kRequestInterval = 1s;
/// An older table is still true, but a silent parent cannot withdraw it if a limit was broken.
constexpr Duration kTableTimeout = 5s;

/// Returns the newest reply of `parent`, if that may be a relay which knows the anchor request.
const LinkReply* find_relay_reply(const Candidate& parent) {
  const ParentSession& session = parent.get_session();
  const std::optional<LinkReply>& reply = session.get_link_reply();
  const bool is_third_party =
      !session.is_link_only() && session.get_reply() && session.get_reply()->is_third_party;
  return reply && !is_third_party && !reply->status.premises.is_version_1 ? &*reply : nullptr;
}

bool has_identity(const Candidate& parent, ClockIdentity identity) {
  const LinkReply* const reply = find_relay_reply(parent);
  return reply != nullptr && reply->identity.clock_identity == identity;
}

std::optional<Relation> compute_link_relation(const Candidate& parent, OscillatorTime now) {
  const SourceBound& bound = parent.get_bound();
  if (!bound.get_link() || bound.is_suspect()) return std::nullopt;
  const std::optional<LinkSet> set = bound.get_link()->compute_set(now);
  if (!set) return std::nullopt;
  return make_relation(set->compute_hull(bound.get_link()->compute_cover(now).value_or(*set)));
}

DetourCounts compute_minimum(DetourCounts first, DetourCounts second) {
  return {std::min(first.from_first_parents, second.from_first_parents),
          std::min(first.from_active_parents, second.from_active_parents)};
}

/// Limits each sum to `hop_count`, which a received count may exceed.
DetourCounts add_detours(DetourCounts first, DetourCounts second, std::uint8_t hop_count) {
  return compute_minimum(
      {static_cast<std::uint8_t>(first.from_first_parents + second.from_first_parents),
       static_cast<std::uint8_t>(first.from_active_parents + second.from_active_parents)},
      {hop_count, hop_count});
}

/// Returns one anchor for each identifier in `paths`.
std::vector<Anchor> merge_paths(std::vector<Anchor> paths, bool uses_only_shortest) {
  std::ranges::stable_sort(paths, {},
                           [](const Anchor& path) { return std::pair(path.id, path.hop_count); });
  std::vector<Anchor> anchors;
  for (auto path = paths.begin(); path != paths.end();) {
    Anchor& anchor = anchors.emplace_back(*path);
    RelationCombiner combiner(anchor.relation);
    while (++path != paths.end() && path->id == anchor.id) {
      anchor.detours = compute_minimum(anchor.detours, path->detours);
      if (!uses_only_shortest || path->hop_count == anchor.hop_count)
        combiner.add_relation(path->relation);
    }
    if (const std::optional<Relation> relation = make_relation(combiner.get_result())) {
      anchor.relation = *relation;
    } else {
      anchors.pop_back();
    }
  }
  return anchors;
}

}  // namespace

void AnchorCollector::send_requests(MonotonicTime now, MonotonicTime demand_expiry,
                                    const HoldoverOffsetFinder& find_offset) {
  // Each hop passes on less than it got, so relays that serve each other do not keep a demand up.
  const auto demand_s = (demand_expiry - now) / 1s - 1;
  if (now < request_time_ || demand_s <= 0) return;
  request_time_ = now + kRequestInterval;
  for (const Candidate* parent : parents_) {
    const LinkReply* const reply = find_relay_reply(*parent);
    if (reply == nullptr || now >= reply->request_time + kTableTimeout) continue;
    Message request{.type = MessageType::kSignaling, .target_port = reply->identity};
    request.anchor_demand_s = static_cast<std::uint16_t>(demand_s);
    request.holdover_offset = find_offset(*parent);
    port_.send_message(parent->get_session().get_config().endpoint, request);
  }
}

void AnchorCollector::handle_message(MonotonicTime now, const Endpoint& source,
                                     const Message& message) {
  const ClockIdentity identity = message.source_port.clock_identity;
  if (std::ranges::none_of(parents_, [&](const Candidate* parent) {
        return has_identity(*parent, identity) &&
               parent->get_session().get_config().endpoint == source;
      }))
    return;
  std::erase_if(tables_, [&](const ParentTable& table) {
    return std::ranges::none_of(
        parents_, [&](const Candidate* parent) { return has_identity(*parent, table.identity); });
  });
  auto table = std::ranges::find(tables_, identity, &ParentTable::identity);
  if (table == tables_.end()) table = tables_.insert(table, {identity});
  if (!try_accept_item(table->limiter, now)) return;
  std::optional<RelationItem> item = decode_relation_item(message.relation);
  if (!item || item->kind != RelationKind::kAnchorTable) return;
  table->item = std::move(*item);
  table->receive_time = now;
}

void AnchorCollector::append_paths(Instant now, const Candidate& parent, DetourCounts link_detours,
                                   std::vector<Anchor>& paths) const {
  const LinkReply* const reply = find_relay_reply(parent);
  if (reply == nullptr) return;
  const AnchorId id{reply->identity.clock_identity, reply->status.oscillator_epoch};
  const auto table = std::ranges::find(tables_, id.identity, &ParentTable::identity);
  // Only a relay sends a table or a link-only reply. A grandmaster's oscillator is steered.
  if (table == tables_.end() && !reply->is_link_only) return;
  const std::optional<Relation> link = compute_link_relation(parent, now.oscillator);
  if (!link) return;
  paths.push_back({id, 1, link_detours, *link});

  if (table == tables_.end() || table->receive_time <= now.monotonic - kTableTimeout) return;
  const RelationItem& item = table->item;
  if (item.oscillator_epoch != id.oscillator_epoch ||
      item.process_id != reply->status.premises.process_id ||
      item.revocation_count != reply->status.premises.revocation_count)
    return;
  for (const Anchor& anchor : item.anchors) {
    if (anchor.hop_count >= kMaxAnchorHopCount || anchor.id == AnchorId{} ||
        anchor.id.identity == port_.get_identity().clock_identity)
      continue;
    if (const std::optional<Relation> relation = compose_relations(*link, anchor.relation)) {
      const auto hop_count = static_cast<std::uint8_t>(anchor.hop_count + 1);
      paths.push_back(
          {anchor.id, hop_count, add_detours(anchor.detours, link_detours, hop_count), *relation});
    }
  }
}

std::optional<Relation> AnchorCollector::find_link(Instant now, ClockIdentity parent) const {
  const auto match = std::ranges::find_if(
      parents_, [&](const Candidate* candidate) { return has_identity(*candidate, parent); });
  return match != parents_.end() ? compute_link_relation(**match, now.oscillator) : std::nullopt;
}

std::vector<Anchor> AnchorCollector::list_anchors(Instant now, ClockIdentity active_parent,
                                                  std::size_t max_count, bool is_relay) const {
  std::vector<Anchor> paths;
  for (const Candidate* parent : parents_) {
    const DetourCounts detours{static_cast<std::uint8_t>(parent != parents_.front()),
                               static_cast<std::uint8_t>(!has_identity(*parent, active_parent))};
    append_paths(now, *parent, detours, paths);
  }
  std::vector<Anchor> anchors = merge_paths(std::move(paths), is_relay);
  std::ranges::stable_sort(anchors, {}, [](const Anchor& anchor) {
    return std::pair(
        std::min(anchor.detours.from_first_parents, anchor.detours.from_active_parents),
        anchor.hop_count);
  });
  anchors.resize(std::min(anchors.size(), max_count));
  return anchors;
}

}  // namespace synctree
