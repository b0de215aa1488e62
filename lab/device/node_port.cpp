#include "lab/device/node_port.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "core/prefetch.hpp"
#include "lab/checker/wire_observation.hpp"
#include "lab/device/address_translation.hpp"

namespace synctree::lab {
namespace {

bool is_one_step_sync(std::span<const std::uint8_t> payload) {
  return payload.size() > ptp_layout::kFlagFieldOffset &&
         ptp_layout::read_message_type(payload) == ptp_layout::kSync &&
         (payload[ptp_layout::kFlagFieldOffset] & ptp_layout::kTwoStepFlag) == 0;
}

}  // namespace

NodePort::NodePort(const SharedState& state, NodeIndex node,
                   std::vector<PathDescription> incoming_paths, std::uint64_t seed)
    : counters_(state.get_wire_counters(node)),
      exchange_counts_(state.get_exchange_counts(node)),
      timestamp_model_(state.get_run_settings().transmit_timestamps),
      nic_(get_nic_profile(state.get_run_settings().nic)),
      timestamp_random_(derive_seed(seed, "transmit timestamps")) {
  paths_.reserve(incoming_paths.size());
  for (PathDescription& path : incoming_paths) {
    if (!peer_ranges_.empty() && peer_ranges_.back().last_peer + 1 == path.sender) {
      ++peer_ranges_.back().last_peer;
    } else {
      peer_ranges_.push_back({path.sender, path.sender, static_cast<std::uint32_t>(paths_.size())});
    }
    paths_.emplace_back(std::move(path));
  }
}

std::optional<std::uint32_t> NodePort::find_link(NodeIndex peer) const {
  const auto range =
      std::ranges::lower_bound(peer_ranges_, peer, std::less{}, &PeerRange::last_peer);
  if (range == peer_ranges_.end() || peer < range->first_peer) return std::nullopt;
  return range->first_link_index + (peer - range->first_peer);
}

void NodePort::prefetch_counters() const {
  prefetch_object(counters_);
  __builtin_prefetch(exchange_counts_.data());
}

void NodePort::prefetch_links(std::span<const Datagram> datagrams) const {
  boost::container::static_vector<NodeIndex, kMaxBatchSize> peers;
  for (const Datagram& datagram : datagrams) peers.push_back(to_node_index(datagram.address));
  prefetch_paths({peers.data(), peers.size()});
}

void NodePort::prefetch_links(std::span<const std::uint8_t> bundle) const {
  boost::container::static_vector<NodeIndex, kMaxBatchSize> peers;
  for (auto packet = take_packet(bundle); packet && peers.size() < kMaxBatchSize;
       packet = take_packet(bundle)) {
    peers.push_back(packet->header.source_node);
  }
  prefetch_paths({peers.data(), peers.size()});
}

void NodePort::prefetch_paths(std::span<const NodeIndex> peers) const {
  boost::container::static_vector<const Path*, kMaxBatchSize> paths;
  for (const NodeIndex peer : peers) {
    if (const auto link_index = find_link(peer)) {
      prefetch_object(*paths.emplace_back(&paths_[*link_index]));
    }
  }
  for (const Path* path : paths) {
    for (const BurstWindow& burst : path->get_description().bursts) prefetch_object(burst);
  }
}

Duration NodePort::get_floor(std::uint32_t link_index) const {
  return round_to_duration(paths_[link_index].get_description().floor_ns);
}

Transit NodePort::draw_transit(std::uint32_t link_index, ScenarioTime egress_time,
                               std::span<const std::uint8_t> payload) {
  return paths_[link_index].draw_transit(egress_time, payload, ++packet_count_);
}

TimestampOutcome NodePort::request_transmit_timestamp(ScenarioTime egress_time,
                                                      std::span<const std::uint8_t> payload) {
  if (!nic_.stamps_one_step_sync && is_one_step_sync(payload)) return {};
  ScenarioTime ready_time =
      egress_time + round_to_duration(timestamp_random_.draw_uniform(timestamp_model_.delay_ns));
  if (nic_.min_timestamp_interval > 0ns) {
    ready_time = std::max(ready_time, last_ready_time_ + nic_.min_timestamp_interval);
  }
  if (timestamp_model_.slot_count != 0) {
    std::erase_if(slot_release_times_, [&](ScenarioTime time) { return time <= egress_time; });
    if (slot_release_times_.size() >= timestamp_model_.slot_count) return {};
    slot_release_times_.push_back(ready_time);
  }
  last_ready_time_ = ready_time;
  if (timestamp_random_.draw_bernoulli(timestamp_model_.loss)) return {.has_slot = true};
  return {.has_slot = true, .ready_time = ready_time};
}

void NodePort::record_sent_packet(NodeIndex peer, std::span<const std::uint8_t> payload) {
  ++counters_.sent_count;
  if (is_reply(payload)) ++counters_.reply_count;
  ScenarioTime unset = kNever;
  if (counters_.first_service_time.load() == unset && is_service_packet(payload) &&
      service_detector_.is_service(find_link(peer).value(), payload)) {
    counters_.first_service_time.compare_exchange_strong(unset, get_device().read_true_time());
  }
}

void NodePort::record_sent_frame(NodeIndex peer, ScenarioTime time,
                                 std::span<const std::uint8_t> message) {
  if (sent_claims_.observe_message(peer, time, message)) {
    counters_.sent_claim_end_time = sent_claims_.find_end_time();
  }
}

void NodePort::record_delivered_frame(std::uint32_t link_index, ScenarioTime time,
                                      std::span<const std::uint8_t> message) {
  if (received_claims_.observe_message(link_index, time, message)) {
    counters_.received_claim_end_time = received_claims_.find_end_time();
  }
}

void NodePort::record_received_packet(Duration host_delay) {
  ++counters_.received_count;
  if (host_delay > 0ns) ++counters_.host_delayed_count;
  if (host_delay > kMaxHostDelay) ++counters_.long_delayed_count;
}

void NodePort::record_delivered_packet(std::uint32_t link_index,
                                       std::span<const std::uint8_t> payload) {
  service_detector_.observe_received_packet(link_index, payload);
  if (is_delay_request(payload)) ++counters_.request_count;
  if (completes_exchange(payload)) ++exchange_counts_[link_index];
}

}  // namespace synctree::lab
