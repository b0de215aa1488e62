#include "node/node_monitor.hpp"

#include "ptp/wire/network_match.hpp"
#include "ptp/wire/port_state.hpp"

namespace synctree {

void NodeMonitor::reconfigure(EthernetPortSet* ethernet) {
  const NodeConfig& config = node_.config;
  // The client's timestamps are taken to be as good as the node's.
  const LinkLimits limits{.local_oscillator = config.oscillator,
                          .max_sample_error_ns = 2 * config.max_timestamp_error_ns};
  prober_.reconfigure(config.monitors, limits, [&](const std::string& interface_name) {
    return ProbePort{&node_.port,
                     interface_name.empty() ? nullptr : &ethernet->find_port(interface_name)};
  });
  responder_.discard_answers();
}

void NodeMonitor::handle_message(Instant now, FramePort* ethernet_port,
                                 const IncomingPacket& packet, const Message& message) {
  const ClockRecord* const clock = node_.find_clock();
  if (clock == nullptr) return;
  last_event_time_ = now.monotonic;
  const ProbePort port{&node_.port, ethernet_port};
  if (!message.is_monitor_request)
    return prober_.handle_message(now.monotonic, port, packet, message, *clock);
  const bool is_allowed =
      ethernet_port != nullptr ||
      contains_address(node_.config.server.allowed_networks, packet.source.address);
  if (is_allowed && packet.receive_time && now.oscillator - *packet.receive_time <= kMaxRoundTrip &&
      responder_.try_acquire_answer(now.monotonic, packet.payload.size())) {
    responder_.send_answer(port, packet.source, message, clock->compute_time(*packet.receive_time),
                           describe_node(now, ethernet_port != nullptr));
  }
}

MonitorResponse NodeMonitor::describe_node(Instant now, bool is_serving_port) const {
  const NodeStatus status = node_.get_status(now);
  PortState state = PortState::kServer;
  if (!is_serving_port && status.role != Role::kGrandmaster)
    state =
        status.clock.state == ClockState::kLocked ? PortState::kClient : PortState::kUncalibrated;
  MonitorResponse response{.port_state = static_cast<std::uint8_t>(state),
                           .parent_port = {status.identity, 0},
                           .grandmaster = status.grandmaster};
  if (const ParentStatus* const parent = status.find_active_parent()) {
    const auto& configs = node_.config.parents;
    if (const auto config = std::ranges::find(configs, parent->name, &ParentConfig::name);
        config != configs.end())
      response.parent_address = config->endpoint.address;
    response.parent_port = parent->identity;
    response.offset_ns = -parent->offset_ns.value_or(0);
    response.mean_path_delay_ns = parent->round_trip_floor_ns.value_or(0) / 2;
  }
  return response;
}

void NodeMonitor::handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
  const ClockRecord* const clock = node_.find_clock();
  if (clock == nullptr) return;
  if (token >= kAnswerToken)
    return responder_.handle_timestamp(token, clock->compute_time(transmit_time));
  prober_.handle_timestamp(last_event_time_, token, transmit_time, *clock);
}

void NodeMonitor::send_probes(MonotonicTime now) {
  last_event_time_ = now;
  if (node_.find_clock() != nullptr) prober_.send_probes(now);
}

void NodeMonitor::discard_timestamps() {
  prober_.discard_probes();
  responder_.discard_answers();
}

}  // namespace synctree
