#include "linux/ethernet/frame_transport.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

constexpr Duration kLinkCheckInterval = 500ms;
constexpr Duration kSlotPollInterval = 100us;
// Below the Announce receipt timeout. An older frame states what held before a pause.
constexpr Duration kMaxFrameAge = 250ms;
// Some drivers interrupt the link at each request to enable timestamps.
constexpr Duration kMinRequestInterval = 16s;

}  // namespace

FrameTransport::FrameTransport(RuntimeConfig config, std::span<const EthernetPortConfig> ports,
                               WarningCallback warning_callback, bool defers_opening)
    : config_(std::move(config)), warning_callback_(std::move(warning_callback)) {
  if (defers_opening) {
    for (const EthernetPortConfig& port : ports) ports_.push_back({port.interface_name});
  }
  reconfigure(ports);
}

void FrameTransport::open_socket(Port& port) const {
  port.socket.emplace(port.interface_name, config_.timestamp_mode);
  if (config_.timestamp_mode == TimestampMode::kHardware)
    port.is_bonded = enable_frame_timestamps(port.interface_name, config_.interface_name).is_bonded;
}

bool FrameTransport::check_timestamps(const Context& context, const Port& port) {
  return context.check_timestamps() &&
         (!port.is_bonded ||
          find_phc_index(port.interface_name) == context.oscillator.get_attachment().phc_index);
}

void FrameTransport::reconfigure(std::span<const EthernetPortConfig> ports) {
  const auto find_port = [this](const std::string& name) {
    return std::ranges::find(ports_, name, &Port::interface_name);
  };
  std::vector<Port> next_ports(ports.size());
  for (std::size_t index = 0; index < ports.size(); ++index) {
    const std::string& name = next_ports[index].interface_name = ports[index].interface_name;
    if (find_port(name) == ports_.end()) open_socket(next_ports[index]);
  }
  for (Port& port : next_ports) {
    if (!port.socket) std::swap(port, *find_port(port.interface_name));
  }
  ports_ = std::move(next_ports);
  general_frames_.clear();
  event_frames_.clear();
  link_check_time_ = {};
  update_descriptors();
}

void FrameTransport::update_descriptors() {
  descriptors_.clear();
  for (const Port& port : ports_) {
    descriptors_.push_back({port.socket ? port.socket->get_receive_descriptor() : -1, POLLIN});
    descriptors_.push_back({port.socket ? port.socket->get_transmit_descriptor() : -1, 0});
  }
}

void FrameTransport::check_link(Port& port) {
  const std::string& name = port.interface_name;
  if (port.socket && !port.socket->is_current(name)) port.socket.reset();
  const bool had_link = std::exchange(port.has_link, has_carrier(name));
  if (!port.has_link) return;
  try {
    if (!port.socket) {
      open_socket(port);
    } else if (config_.timestamp_mode == TimestampMode::kHardware &&
               (!had_link || port.is_bonded || poll_time_ >= port.next_request_time)) {
      // A failover, a driver reset or another program may have changed the PHC or the filter.
      port.next_request_time = poll_time_ + kMinRequestInterval;
      enable_frame_timestamps(name, config_.interface_name);
    }
    port.has_warned = false;
  } catch (const std::runtime_error& error) {
    port.socket.reset();
    port.has_link = false;
    if (!std::exchange(port.has_warned, true))
      warning_callback_("ethernet_port_failed", error.what());
  }
}

void FrameTransport::receive_frames(const Context& context) {
  if (ports_.empty()) return;
  poll_time_ = read_monotonic_time();
  if (poll_time_ >= link_check_time_) {
    link_check_time_ = poll_time_ + kLinkCheckInterval;
    for (std::size_t index = 0; index < ports_.size(); ++index) {
      check_link(ports_[index]);
      context.node.set_link_state(index, ports_[index].has_link);
    }
    update_descriptors();
  }
  if (::poll(descriptors_.data(), descriptors_.size(), 0) < 0) return;
  for (std::size_t index = 0; index < ports_.size(); ++index) {
    if (descriptors_[2 * index + 1].revents != 0) read_timestamps(context, index);
    const bool has_backlog = descriptors_[2 * index].revents != 0 && read_frames(context, index);
    int& discarded_read_count = ports_[index].discarded_read_count;
    if (discarded_read_count > 0 && !has_backlog) --discarded_read_count;
  }
}

bool FrameTransport::read_frames(const Context& context, std::size_t port_index) {
  const Port& port = ports_[port_index];
  ReceiveBatch& batch = context.batch;
  const std::size_t count = batch.receive_messages(port.socket.value().get_receive_descriptor());
  if (count == 0) return true;  // The call has only cleared the error of a link that went down.
  context.oscillator.prepare_conversion();
  const Instant now = context.oscillator.read_instant();
  const bool is_valid = check_timestamps(context, port) && port.discarded_read_count == 0;
  for (std::size_t index = 0; index < count; ++index) {
    const auto bytes = batch.get_payload(index);
    if (bytes.size() < kEthernetHeaderSize) continue;
    IncomingFrame frame{.port_index = port_index, .payload = bytes.subspan(kEthernetHeaderSize)};
    std::ranges::copy(bytes.subspan(sizeof(MacAddress), sizeof(MacAddress)), frame.source.begin());
    if (const auto stamp = batch.find_timestamp(index, config_.timestamp_mode); stamp && is_valid) {
      if (const auto time = context.oscillator.convert_timestamp(*stamp, PacketDirection::kReceive))
        frame.receive_time = std::min(*time, now.oscillator);
    }
    context.node.handle_frame(now, frame);
  }
  return count == kBatchCapacity;
}

void FrameTransport::read_timestamps(const Context& context, std::size_t port_index) {
  Port& port = ports_[port_index];
  ReceiveBatch& batch = context.batch;
  const std::size_t count =
      batch.receive_messages(port.socket.value().get_transmit_descriptor(), MSG_ERRQUEUE);
  if (count == 0) return;
  if (TransmitPacer* pacer = find_pacer(context))
    pacer->release_frame_slot(port_index, read_monotonic_time());
  context.oscillator.prepare_conversion();
  const bool is_valid = check_timestamps(context, port);
  for (std::size_t index = 0; index < count; ++index) {
    // A switch driver may have added a tag to the frame, and any driver may have padded it.
    const auto sent = std::ranges::find_if(port.pending_frames, [&](const QueuedFrame& frame) {
      const auto bytes = batch.get_payload(index);
      return ::memmem(bytes.data(), bytes.size(), frame.payload.data(), frame.payload.size()) !=
             nullptr;
    });
    const auto stamp = batch.find_timestamp(index, config_.timestamp_mode);
    if (sent == port.pending_frames.end() || !stamp) continue;
    const TimestampToken token = sent->token;
    port.pending_frames.erase(sent);
    port.is_stamping = true;
    const auto time = context.oscillator.convert_timestamp(*stamp, PacketDirection::kTransmit);
    if (time && is_valid) context.node.handle_frame_timestamp(port_index, token, *time);
  }
}

void FrameTransport::enqueue_frame(const OutgoingFrame& frame) {
  QueuedFrame queued{frame.port_index,
                     frame.destination,
                     {frame.payload.begin(), frame.payload.end()},
                     frame.token,
                     poll_time_};
  if (frame.token == 0) {
    general_frames_.push_back(std::move(queued));
  } else {
    event_frames_.push_back(std::move(queued));
  }
}

bool FrameTransport::transmit_frame(const QueuedFrame& frame) {
  auto& socket = ports_.at(frame.port_index).socket;
  const bool is_sent = socket && read_monotonic_time() - frame.poll_time <= kMaxFrameAge &&
                       socket->send_frame(frame.destination, frame.payload, frame.token != 0);
  if (!is_sent) ++send_failure_count_;
  return is_sent;
}

void FrameTransport::send_frames(const Context& context) {
  while (true) {
    for (const QueuedFrame& frame : general_frames_) std::ignore = transmit_frame(frame);
    general_frames_.clear();
    if (event_frames_.empty()) return;
    TransmitPacer* const pacer = find_pacer(context);
    if (pacer != nullptr &&
        !pacer->request_frame_slot(event_frames_.front().poll_time, read_monotonic_time()))
      return;
    QueuedFrame frame = std::move(event_frames_.front());
    event_frames_.pop_front();
    if (!transmit_frame(frame)) continue;
    const std::size_t port_index = frame.port_index;
    Port& port = ports_[port_index];
    // A port whose timestamps have stopped does not delay the others.
    if (std::exchange(port.is_stamping, false) && pacer != nullptr)
      pacer->occupy_frame_slot(port_index, read_monotonic_time());
    port.pending_frames.push_back(std::move(frame));
    read_timestamps(context, port_index);
  }
}

TransmitPacer* FrameTransport::find_pacer(const Context& context) const {
  return config_.timestamp_mode == TimestampMode::kHardware ? &context.transport.get_pacer()
                                                            : nullptr;
}

MonotonicTime FrameTransport::get_next_poll_time() const {
  if (ports_.empty()) return MonotonicTime::max();
  return poll_time_ + (event_frames_.empty() ? kDefaultPollInterval : kSlotPollInterval);
}

void FrameTransport::discard_queued_timestamps() {
  for (Port& port : ports_) {
    port.pending_frames.clear();
    port.discarded_read_count = 2;  // Includes the poll in progress.
  }
}

}  // namespace synctree
