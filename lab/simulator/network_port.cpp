#include "lab/simulator/network_port.hpp"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "lab/checker/wire_observation.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree::lab {
namespace {

// Small packets that fit in Linux's default receive buffer, and in one of 8 MiB.
constexpr std::uint32_t kRadioSocketCapacity = 256;
constexpr std::uint32_t kServerSocketCapacity = 10'000;
/// The time that one PTP frame occupies a 10 Gbit/s port.
constexpr Duration kSerializationTime = 200ns;
/// The measured delay from a kernel transmit timestamp to the receive timestamp on loopback.
constexpr Interval kKernelPathDelayNs{240, 540};
/// The number of datagrams by which each stage of prefetching runs ahead of the next.
constexpr std::size_t kPrefetchDistance = 3;
/// Prefetching a client reads its hash bucket. Those cache misses overlap only within a batch.
constexpr std::size_t kClientPrefetchCount = 16;

/// Returns the index of the route to `peer` at the server that last received from it on this
/// thread, unless another peer has overwritten it. A search of all routes would miss the cache.
std::uint32_t& get_route_hint(NodeIndex peer) {
  thread_local std::array<std::uint32_t, 512> route_indices{};
  return route_indices[peer % route_indices.size()];
}

/// Returns `time` plus the error of a timestamp that `oscillator` takes at `time`.
ScenarioTime add_timestamp_error(Oscillator& oscillator, ScenarioTime time, TimestampKind kind) {
  return time + (oscillator.stamp_packet(time, kind) - oscillator.read_time(time));
}

/// Removes the TLV by which a server recognizes a synctree client, as a third party ignores it.
void remove_session_tlv(Datagram& datagram) {
  Message message;
  if (!decode_message(datagram.get_payload(), message) || !message.session) return;
  message.session.reset();
  MessageBuffer buffer;
  const std::span<std::uint8_t> encoded = encode_message(message, buffer);
  datagram.payload.assign(encoded.data(), encoded.data() + encoded.size());
}

}  // namespace

NetworkPort::NetworkPort(const SimulationContext& context, NodeIndex node, Oscillator& oscillator,
                         Outbox& outbox, Prefetcher& prefetcher)
    : context_(context),
      oscillator_(oscillator),
      outbox_(outbox),
      prefetcher_(prefetcher),
      node_(node),
      socket_capacity_(context.scenario.nodes[node].role == Role::kRadio ? kRadioSocketCapacity
                                                                         : kServerSocketCapacity),
      is_third_party_(context.scenario.nodes[node].third_party),
      random_(context.scenario.derive_node_seed(node, "port")),
      is_server_(context.scenario.nodes[node].role != Role::kRadio) {
  const Scenario& scenario = context.scenario;
  routes_.reserve(scenario.nodes[node].links.size());
  for (const LinkIndex link : scenario.nodes[node].links) {
    const NodeIndex peer = peers_.emplace_back(scenario.links[link].get_peer(node));
    routes_.push_back(
        {scenario.count_peers_below(peer, node), Path(describe_path(scenario, link, node))});
    const auto& clock = scenario.link_classes[scenario.links[link].link_class].transparent_clock;
    if (clock && clock->two_step) {
      routes_.back().two_step_clock = std::make_unique<TwoStepTransparentClock>();
      has_two_step_clocks_ = true;
    }
  }
}

void NetworkPort::describe_busiest_route(WorkingSet& working_set) const {
  if (busiest_route_ == nullptr) return;
  working_set.add_object(*busiest_route_);
  working_set.add_elements(busiest_route_->path.get_description().bursts);
}

void NetworkPort::prefetch_datagrams() const {
  for (std::size_t index = 0; index < 2 * kPrefetchDistance; ++index) prefetch_datagram(index);
}

void NetworkPort::prefetch_datagram(std::size_t index) const {
  if (index >= datagrams_.size()) return;
  prefetch_object(*datagrams_[index]);
  if (is_server_) prefetch_object(routes_[datagrams_[index]->reply_route_index]);
}

void NetworkPort::prefetch_peer(std::size_t index) const {
  if (index >= datagrams_.size()) return;
  const Route& route = routes_[datagrams_[index]->reply_route_index];
  for (const BurstWindow& burst : route.path.get_description().bursts) prefetch_object(burst);
}

void NetworkPort::prefetch_clients(std::size_t first_index, const Node& node) const {
  const std::size_t end_index = std::min(first_index + kClientPrefetchCount, datagrams_.size());
  std::array<Endpoint, kClientPrefetchCount> sources;
  for (std::size_t index = first_index; index < end_index; ++index)
    sources[index - first_index] = kSimulatedAddresses.make_endpoint(datagrams_[index]->sender);
  node.prefetch_clients(std::span(sources).first(end_index - first_index));
}

void NetworkPort::send_packet(ScenarioTime time, const OutgoingPacket& packet) {
  const ScenarioTime egress_time = std::max(time, last_egress_time_) + kSerializationTime;
  last_egress_time_ = egress_time;
  const NodeIndex receiver = kSimulatedAddresses.to_node_index(packet.destination.address);
  Route* const route = find_route(receiver);
  if (route != nullptr) prefetch_object(*route);
  if (packet.token != 0) queue_timestamp(egress_time, packet.token, receiver);

  prefetcher_.load_portion();
  if (route == nullptr) return;
  if (std::exchange(last_route_, route) == route) busiest_route_ = route;
  Transit transit = route->path.draw_transit(egress_time, packet.payload);
  if (transit.copy_count == 2 && transit.delays[1] < transit.delays[0]) {
    std::swap(transit.delays[0], transit.delays[1]);
    std::swap(transit.corrections_ns[0], transit.corrections_ns[1]);
  }
  for (std::uint32_t copy_index = 0; copy_index < transit.copy_count; ++copy_index) {
    DatagramPointer datagram = allocate_datagram();
    datagram->arrival_time = egress_time + transit.delays[copy_index];
    if (context_.scenario.timestamping == Timestamping::kKernel) {
      datagram->arrival_time += round_to_duration(random_.draw_uniform(kKernelPathDelayNs));
    }
    if (context_.observe_delay) {
      datagram->stamped_egress_time =
          add_timestamp_error(oscillator_, egress_time, TimestampKind::kTransmit);
    }
    datagram->sequence_number = sent_count_++;
    datagram->sender = node_;
    datagram->receiver = route->path.get_description().receiver;
    datagram->reply_route_index = route->reverse_route_index;
    datagram->channel = packet.channel;
    datagram->is_duplicate = copy_index > 0;
    datagram->payload.assign(packet.payload.data(), packet.payload.data() + packet.payload.size());
    datagram->correction_ns = transit.corrections_ns[copy_index];
    if (route->two_step_clock) {
      // Both copies get the correction of the first, because they share one general message.
      route->two_step_clock->forward_message(datagram->get_payload(), transit.corrections_ns[0]);
    } else if (datagram->correction_ns != 0) {
      correct_event_message(datagram->get_payload(), datagram->correction_ns);
    }
    outbox_.push_back(std::move(datagram));
  }
}

NetworkPort::Route* NetworkPort::find_route(NodeIndex receiver) {
  if (is_server_) {
    const std::uint32_t index = get_route_hint(receiver);
    if (index < routes_.size() && routes_[index].path.get_description().receiver == receiver)
      return &routes_[index];
  }
  const auto peer = std::lower_bound(peers_.begin(), peers_.end(), receiver);
  return peer == peers_.end() || *peer != receiver ? nullptr : &routes_[peers_.index_of(peer)];
}

void NetworkPort::queue_timestamp(ScenarioTime egress_time, TimestampToken token,
                                  NodeIndex receiver) {
  const Scenario& scenario = context_.scenario;
  if (random_.draw_bernoulli(scenario.transmit_timestamp_loss)) return;
  const Duration delay =
      round_to_duration(random_.draw_uniform(scenario.transmit_timestamp_delay_ns));
  timestamps_.push_back({egress_time + delay, token,
                         oscillator_.stamp_packet(egress_time, TimestampKind::kTransmit),
                         receiver});
}

void NetworkPort::deliver_timestamps(ScenarioTime time, NodeProcess& process) {
  // `process` may append to `timestamps_`, so iterators would not stay valid.
  std::size_t pending_count = 0;
  for (std::size_t index = 0; index < timestamps_.size(); ++index) {
    const PendingTimestamp timestamp = timestamps_[index];
    if (timestamp.ready_time > time) {
      timestamps_[pending_count++] = timestamp;
    } else if (!ethernet_links_.deliver_timestamp(timestamp.receiver, timestamp.token,
                                                  timestamp.transmit_time, process.get_node())) {
      process.handle_timestamp(timestamp.token, timestamp.transmit_time);
    }
  }
  timestamps_.resize(pending_count);
}

void NetworkPort::deliver_datagram(Instant now, Datagram& datagram, NodeProcess& process) {
  if (is_server_) get_route_hint(datagram.sender) = datagram.reply_route_index;
  const Route& route = routes_[datagram.reply_route_index];
  if (has_two_step_clocks_ && route.two_step_clock && !datagram.is_duplicate) {
    route.two_step_clock->record_request(datagram.get_payload(), datagram.correction_ns);
  }
  if (is_third_party_) remove_session_tlv(datagram);
  IncomingPacket packet{kSimulatedAddresses.make_endpoint(datagram.sender), datagram.channel,
                        datagram.get_payload()};
  if (packet.channel == Channel::kEvent) {
    packet.receive_time = oscillator_.stamp_packet(datagram.arrival_time);
    if (context_.observe_delay) {
      context_.observe_delay(
          {datagram.sender, node_, datagram.arrival_time,
           add_timestamp_error(oscillator_, datagram.arrival_time, TimestampKind::kReceive) -
               round_to_duration(datagram.correction_ns) - datagram.stamped_egress_time,
           datagram.correction_ns});
    }
  }
  if (is_server_) service_detector_.observe_received_packet(datagram.sender, packet.payload);
  if (!datagram.is_duplicate && completes_exchange(packet.payload)) {
    context_.checker.observe_exchanges(node_, datagram.sender);
  } else if (!datagram.is_duplicate && is_timeless_answer(packet.payload)) {
    context_.checker.observe_timeless_answer(node_, datagram.sender);
  }
  prefetcher_.load_portion();
  if (!ethernet_links_.deliver_packet(now, datagram.sender, packet, process.get_node()))
    process.handle_packet(now, packet);
}

void NetworkPort::deliver_input(ScenarioTime time, Instant now, NodeProcess& process) {
  const std::size_t arrived_count = datagrams_.empty() ? 0 : drop_arrived(time, socket_capacity_);
  deliver_timestamps(time, process);
  for (std::size_t index = 0; index < arrived_count; ++index) {
    if (is_server_) {
      if (index % kClientPrefetchCount == 0) prefetch_clients(index, process.get_node());
      prefetch_datagram(index + 2 * kPrefetchDistance);
      prefetch_peer(index);
    }
    deliver_datagram(now, *datagrams_[index], process);
    release_datagram(std::move(datagrams_[index]));
  }
  datagrams_.erase(datagrams_.begin(), datagrams_.nth(arrived_count));
}

void NetworkPort::discard_input(ScenarioTime time) {
  timestamps_.clear();
  drop_arrived(time, 0);
}

std::size_t NetworkPort::drop_arrived(ScenarioTime time, std::size_t capacity) {
  const std::span datagrams(datagrams_.data(), datagrams_.size());
  const auto is_ready = [time](const DatagramPointer& datagram) {
    return datagram->ready_time <= time;
  };
  const std::size_t arrived_count =
      std::partition(datagrams.begin(), datagrams.end(), is_ready) - datagrams.begin();
  // The key is a total order, so the order in which threads sent the datagrams has no effect.
  std::ranges::sort(datagrams.first(arrived_count), {}, [](const DatagramPointer& datagram) {
    return std::tuple(datagram->arrival_time.count(), datagram->sender, datagram->sequence_number);
  });
  if (arrived_count <= capacity) return arrived_count;
  datagrams_.erase(datagrams_.nth(capacity), datagrams_.nth(arrived_count));
  return capacity;
}

ScenarioTime NetworkPort::find_next_timestamp_time() const {
  ScenarioTime time = kNever;
  for (const PendingTimestamp& timestamp : timestamps_) time = std::min(time, timestamp.ready_time);
  return time;
}

ScenarioTime NetworkPort::find_next_arrival_time() const {
  ScenarioTime time = kNever;
  for (const DatagramPointer& datagram : datagrams_) time = std::min(time, datagram->ready_time);
  return time;
}

}  // namespace synctree::lab
