#include "lab/simulator/site_ports.hpp"

#include <algorithm>

namespace synctree::lab {
namespace {

/// The time that one PTP frame occupies a 10 Gbit/s port.
constexpr Duration kSerializationTime = 200ns;
/// Small frames that fit in Linux's default receive buffer.
constexpr std::size_t kSocketCapacity = 256;

auto find_first_in_flight(std::vector<VendorRadio::Frame>& frames, ScenarioTime time) {
  return std::ranges::upper_bound(frames, time, {}, &VendorRadio::Frame::arrival_time);
}

}  // namespace

SitePorts::SitePorts(const SimulationContext& context, NodeIndex node, Oscillator& oscillator)
    : context_(context),
      node_(node),
      oscillator_(oscillator),
      random_(context.scenario.derive_node_seed(node, "ethernet ports")) {
  for (const NodeIndex radio : context.scenario.nodes[node].vendor_radios) {
    radios_.emplace_back(context, radio);
  }
}

void SitePorts::advance_time(ScenarioTime time) {
  for (VendorRadio& radio : radios_) {
    radio.advance_time(time);
    std::vector<VendorRadio::Frame>& frames = radio.get_sent_frames();
    if (frames.size() > kSocketCapacity) frames.resize(kSocketCapacity);
  }
}

void SitePorts::finish_run(ScenarioTime end_time) {
  advance_time(end_time);
  for (const VendorRadio& radio : radios_) {
    context_.checker.observe_sent_packets(node_, radio.get_sent_count());
  }
}

void SitePorts::send_frame(ScenarioTime time, const OutgoingFrame& frame) {
  const Scenario& scenario = context_.scenario;
  last_egress_time_ = std::max(time, last_egress_time_) + kSerializationTime;
  if (claims_.observe_message(frame.port_index, last_egress_time_, frame.payload)) {
    context_.checker.observe_class_claim(node_, claims_.find_end_time());
  }
  radios_[frame.port_index].send_to_radio(last_egress_time_, frame.payload);
  if (frame.token == 0 || random_.draw_bernoulli(scenario.transmit_timestamp_loss)) return;
  const Duration delay =
      round_to_duration(random_.draw_uniform(scenario.transmit_timestamp_delay_ns));
  timestamps_.push_back({last_egress_time_ + delay, frame.port_index, frame.token,
                         oscillator_.stamp_packet(last_egress_time_, TimestampKind::kTransmit)});
}

void SitePorts::deliver_input(ScenarioTime time, Instant now, Node& node) {
  // `node` may append to `timestamps_`, so iterators would not stay valid.
  for (std::size_t index = 0; index < timestamps_.size();) {
    if (const PendingTimestamp timestamp = timestamps_[index++]; timestamp.ready_time <= time) {
      node.handle_frame_timestamp(timestamp.port_index, timestamp.token, timestamp.transmit_time);
    }
  }
  std::erase_if(timestamps_, [time](const auto& entry) { return entry.ready_time <= time; });
  for (std::size_t index = 0; index < radios_.size(); ++index) {
    std::vector<VendorRadio::Frame>& frames = radios_[index].get_sent_frames();
    const auto end = find_first_in_flight(frames, time);
    for (const VendorRadio::Frame& frame : std::span(frames.begin(), end)) {
      node.handle_frame(now, {.port_index = index,
                              .payload = frame.message,
                              .receive_time = oscillator_.stamp_packet(frame.arrival_time)});
    }
    frames.erase(frames.begin(), end);
  }
}

void SitePorts::discard_input(ScenarioTime time) {
  timestamps_.clear();
  for (VendorRadio& radio : radios_) {
    std::vector<VendorRadio::Frame>& frames = radio.get_sent_frames();
    frames.erase(frames.begin(), find_first_in_flight(frames, time));
  }
}

ScenarioTime SitePorts::find_next_timestamp_time() const {
  ScenarioTime time = kNever;
  for (const PendingTimestamp& timestamp : timestamps_) time = std::min(time, timestamp.ready_time);
  return time;
}

}  // namespace synctree::lab
