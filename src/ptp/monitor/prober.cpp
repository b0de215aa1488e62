#include "ptp/monitor/prober.hpp"

#include <cmath>
#include <utility>

#include "path/round_trip.hpp"
#include "ptp/monitor/response_tlv.hpp"
#include "ptp/multicast/server.hpp"

namespace synctree {
namespace {

constexpr unsigned kClientIndexShift = 16;

}  // namespace

void Prober::reconfigure(std::span<const MonitorConfig> configs, const LinkLimits& node_limits,
                         const PortFinder& find_port) {
  const std::vector<Group> previous_groups = std::exchange(groups_, {});
  std::vector<Client> previous_clients = std::exchange(clients_, {});
  const auto previous_indices = std::exchange(client_indices_, {});
  for (const MonitorConfig& config : configs) {
    LinkLimits limits = node_limits;
    limits.path = config.path;
    for (const Endpoint& endpoint : config.clients) {
      client_indices_[endpoint.address] = clients_.size();
      Client& client = clients_.emplace_back();
      if (const auto known = previous_indices.find(endpoint.address);
          known != previous_indices.end() && config.sends_probes) {
        const Group& group = previous_groups[previous_clients[known->second].group_index];
        if (group.interface_name == config.interface_name && group.stamps_utc == config.stamps_utc)
          client = std::move(previous_clients[known->second]);
      }
      client.endpoint = endpoint;
      client.group_index = groups_.size();
    }
    groups_.push_back({config.interface_name, find_port(config.interface_name), DelayLimits(limits),
                       config.stamps_utc, config.sends_probes});
  }
  discard_probes();
}

void Prober::discard_probes() {
  for (Client& client : clients_) client.probe.reset();
}

void Prober::send_probes(MonotonicTime now) {
  for (std::size_t count = 0; count < clients_.size(); ++count, ++next_index_) {
    Client& client = clients_[next_index_ %= clients_.size()];
    const Group& group = groups_[client.group_index];
    Duration interval = kProbeInterval;
    if (client.miss_count >= kMaxMissCount) {
      interval = kSilentInterval;
    } else if (client.miss_count == 0 && client.meter.is_warming_up()) {
      interval = kWarmUpInterval;
    }
    if (!group.sends_probes || now < client.send_time + interval) continue;
    if (!limiter_.try_acquire(now, kMinSendInterval, kMaxBurstCount)) return;
    client.send_time = now;
    client.miss_count = std::min(client.miss_count + 1, kMaxMissCount);
    client.probe = {.sequence_id = ++sequence_id_};
    Message probe{.type = MessageType::kDelayReq, .sequence_id = sequence_id_};
    probe.is_monitor_request = true;
    group.port.send_message(client.endpoint, probe,
                            kProbeToken | next_index_ << kClientIndexShift | sequence_id_);
  }
}

void Prober::handle_timestamp(MonotonicTime now, TimestampToken token, OscillatorTime transmit_time,
                              const ClockRecord& clock) {
  const std::size_t index = (token ^ kProbeToken) >> kClientIndexShift;
  if (index >= clients_.size()) return;
  Client& client = clients_[index];
  if (!client.probe || client.probe->sequence_id != static_cast<std::uint16_t>(token)) return;
  client.probe->transmit_time = transmit_time;
  complete_probe(now, client, clock);
}

void Prober::handle_message(MonotonicTime now, const ProbePort& port, const IncomingPacket& packet,
                            const Message& message, const ClockRecord& clock) {
  const auto entry = client_indices_.find(packet.source.address);
  if (entry == client_indices_.end()) return;
  Client& client = clients_[entry->second];
  if (groups_[client.group_index].port.ethernet != port.ethernet) return;
  if (message.type == MessageType::kDelayReq) {
    // A client that returns may answer now.
    if (std::exchange(client.request_time, now) + MulticastServer::kClientTimeout < now)
      client.miss_count = 0;
  } else if (client.probe && client.probe->sequence_id == message.sequence_id &&
             message.is_unicast) {
    add_answer(client, *client.probe, port.get_identity(), packet, message);
    complete_probe(now, client, clock);
  }
}

void Prober::add_answer(Client& client, Probe& probe, PortIdentity own_port,
                        const IncomingPacket& packet, const Message& message) {
  const bool is_sync = message.type == MessageType::kSync;
  Direction direction = kUpstream;
  if (message.type == MessageType::kDelayResp) {
    const auto response = decode_monitor_response(message.monitor_response);
    if (!response || message.target_port != own_port || probe.client_receive_time) return;
    client.port_state = response->port_state;
    client.clock_class = response->grandmaster.quality.clock_class;
    probe.client_receive_time = message.timestamp;
    direction = kDownstream;
  } else if (is_sync && packet.receive_time && !probe.receive_time) {
    probe.receive_time = packet.receive_time;
    if (!message.two_step) probe.client_transmit_time = message.timestamp;
  } else if (message.type == MessageType::kFollowUp && !probe.client_transmit_time) {
    probe.client_transmit_time = message.timestamp;
  } else {
    return;
  }
  probe.corrections[direction] += message.get_correction();
  probe.residence_time += abs(message.get_correction());
}

void Prober::complete_probe(MonotonicTime now, Client& client, const ClockRecord& clock) {
  const Probe probe = client.probe.value_or(Probe{});
  if (!probe.transmit_time || !probe.receive_time || !probe.client_receive_time ||
      !probe.client_transmit_time) {
    return;
  }
  client.probe.reset();
  client.miss_count = 0;
  const Group& group = groups_[client.group_index];
  const std::chrono::seconds offset{group.stamps_utc ? clock.time_properties.current_utc_offset
                                                     : 0};
  const Duration downstream = *probe.client_receive_time + offset -
                              clock.compute_time(*probe.transmit_time) -
                              probe.corrections[kDownstream];
  const Duration upstream = clock.compute_time(*probe.receive_time) - *probe.client_transmit_time -
                            offset - probe.corrections[kUpstream];
  const Sample corrections{.residence_time = probe.residence_time};
  // A clock that has never been set is decades off, which a double cannot hold exactly.
  const double rounding_error_ns = std::ldexp(to_nanoseconds(abs(downstream)), -52);
  client.meter.add_exchange({now,
                             {to_nanoseconds(downstream), to_nanoseconds(upstream)},
                             group.limits.get_sample_error_ns() + rounding_error_ns +
                                 compute_correction_error_ns(corrections, group.limits.get_path()),
                             std::max(clock.compute_bound_ns(*probe.transmit_time),
                                      clock.compute_bound_ns(*probe.receive_time))});
}

std::vector<MonitoredClient> Prober::list_clients(MonotonicTime now) const {
  std::vector<MonitoredClient> result;
  result.reserve(clients_.size());
  for (const Client& client : clients_) {
    const Group& group = groups_[client.group_index];
    auto measurement = client.miss_count < kMaxMissCount
                           ? client.meter.measure_error(now, group.limits)
                           : std::nullopt;
    if (measurement) {
      measurement->port_state = client.port_state;
      measurement->clock_class = client.clock_class;
    }
    result.push_back({.address = client.endpoint.address,
                      .interface_name = group.interface_name,
                      .is_active = now <= client.request_time + MulticastServer::kClientTimeout,
                      .measurement = measurement});
  }
  return result;
}

}  // namespace synctree
