// The receive path and the error queue of `SimulatedSocket`.
#include <ctime>
// <linux/errqueue.h> needs timespec from <ctime>.
#include <linux/errqueue.h>
#include <linux/if_packet.h>
#include <linux/net_tstamp.h>

#include "lab/device/address_translation.hpp"
#include "lab/device/host_calls.hpp"
#include "lab/device/simulated_socket.hpp"
#include "lab/model/transparent_clock.hpp"

namespace synctree::lab {
namespace {

/// A bundled packet that takes longer through the lab arrives late by the excess. This is within
/// the history of `ClockSteering`, from which its timestamp is computed.
constexpr Duration kMaxHiddenLatency = 100ms;

}  // namespace

int SimulatedSocket::receive_messages(std::span<mmsghdr> messages, int flags) {
  const std::scoped_lock lock(mutex_);
  const bool reads_timestamps = (flags & MSG_ERRQUEUE) != 0;
  if (!reads_timestamps && uses_bundle_socket_) {
    bundle_socket_.load()->poll_packets(get_device().read_true_time());
    drain_inbox();
  } else if (!reads_timestamps) {
    drain_host_socket();
  }
  const auto get_ready_time = [&] {
    return reads_timestamps ? timestamps_.get_ready_time() : packets_.get_ready_time();
  };
  if (get_ready_time() == kNever) return fail_with_errno(EAGAIN);

  const ScenarioTime now = get_device().read_true_time();
  int count = 0;
  for (; count < std::ssize(messages) && get_ready_time() <= now; ++count) {
    if (reads_timestamps) {
      deliver_timestamp(messages[count]);
    } else {
      deliver_packet(messages[count], flags);
    }
  }
  return count > 0 ? count : fail_with_errno(EAGAIN);
}

void SimulatedSocket::drain_host_socket() {
  // Most sockets hold at most two datagrams, and preparing a whole batch would cost more than they.
  constexpr std::size_t kFirstBatchSize = 8;
  const std::span<Datagram> buffers = get_datagram_buffers();
  node_->port.prefetch_counters();
  for (std::size_t batch_size = kFirstBatchSize; !packets_.is_full(); batch_size = kMaxBatchSize) {
    const std::span<Datagram> datagrams = receive_datagrams(descriptor_, buffers.first(batch_size));
    if (datagrams.size() > 2) node_->port.prefetch_links(datagrams);
    for (Datagram& datagram : datagrams) hold_datagram(datagram);
    if (datagrams.size() < batch_size) return;
  }
}

void SimulatedSocket::drain_inbox() {
  if (inbox_.empty()) return;
  node_->port.prefetch_counters();
  for (std::span<const std::uint8_t> bytes = inbox_; !bytes.empty();) {
    Duration::rep receive_time_ns = 0;
    std::memcpy(&receive_time_ns, bytes.data(), sizeof receive_time_ns);
    bytes = bytes.subspan(sizeof receive_time_ns);
    if (const auto packet = take_packet(bytes)) {
      hold_bundled_packet(*packet, Duration{receive_time_ns});
    }
  }
  inbox_.clear();
}

void SimulatedSocket::hold_datagram(Datagram& datagram) {
  if (datagram.address.sin_port == htons(kBundlePort)) {
    std::span<const std::uint8_t> bundle = datagram.get_payload();
    node_->port.prefetch_links(bundle);
    while (const auto packet = take_packet(bundle)) {
      hold_bundled_packet(*packet, datagram.host_receive_time);
    }
    return;
  }
  read_egress_time(datagram);
  hold_packet(to_program_address(datagram.address), datagram.egress_time,
              datagram.host_receive_time, datagram.get_payload());
}

void SimulatedSocket::hold_bundled_packet(const BundledPacket& packet, ScenarioTime receive_time) {
  // The wait for a bundle is like the latency between a NIC and its host, which no timestamp sees.
  // It must not put a timestamp before a restart or a step of the clock.
  const ScenarioTime earliest_time = std::max(
      {receive_time - kMaxHiddenLatency, bind_time_, node_->clocks.find_last_event(receive_time)});
  hold_packet(make_node_address(packet.header.source_node, packet.header.source_port),
              packet.header.egress_time, earliest_time, packet.get_payload());
}

void SimulatedSocket::hold_packet(const sockaddr_in& source, ScenarioTime egress_time,
                                  ScenarioTime earliest_time,
                                  std::span<const std::uint8_t> payload) {
  if (payload.empty() || packets_.is_full() || (ethernet_ && !accepts_frame(payload))) return;
  const std::optional<std::uint32_t> link_index = node_->port.find_link(to_node_index(source));
  if (!link_index) return;
  if (connected_peer_ && (connected_peer_->sin_addr.s_addr != source.sin_addr.s_addr ||
                          connected_peer_->sin_port != source.sin_port)) {
    return;
  }
  const Transit transit = node_->port.draw_transit(*link_index, egress_time, get_message(payload));
  for (std::uint32_t copy_index = 0; copy_index < transit.copy_count; ++copy_index) {
    const ScenarioTime modelled_time = egress_time + transit.delays[copy_index];
    node_->port.record_received_packet(earliest_time - modelled_time);
    HeldPacket packet{.ready_time = std::max(modelled_time, earliest_time),
                      .source = source,
                      .link_index = *link_index,
                      .is_duplicate = copy_index > 0};
    if (!free_payloads_.empty()) {
      packet.payload = std::move(free_payloads_.back());
      free_payloads_.pop_back();
    }
    packet.payload.assign(payload.begin(), payload.end());
    correct_event_message(get_message(std::span(packet.payload)),
                          transit.corrections_ns[copy_index]);
    packets_.push_item(std::move(packet));
  }
}

void SimulatedSocket::deliver_packet(mmsghdr& message, int flags) {
  const HeldPacket& packet = packets_.get_next_item();
  MessageWriter writer(message.msg_hdr);
  ethernet_ ? write_link_address(writer, packet.payload) : writer.write_address(packet.source);
  const auto payload =
      std::span(packet.payload).subspan(ethernet_ ? ethernet_->hidden_header_size : 0);
  const std::size_t copied_size = writer.write_payload(payload);
  message.msg_len = (flags & MSG_TRUNC) != 0 ? payload.size() : copied_size;

  if (receive_timestamp_option_ != 0) {
    const Duration timestamp = node_->clocks.stamp_packet(ClockKind::kSystem, packet.ready_time);
    if (receive_timestamp_option_ == SO_TIMESTAMPNS) {
      writer.append_control(SOL_SOCKET, SCM_TIMESTAMPNS, to_timespec(timestamp));
    } else {
      writer.append_control(SOL_SOCKET, SCM_TIMESTAMP, to_timeval(timestamp));
    }
  }
  write_timestamps(writer, packet.ready_time, has_timestamping(SOF_TIMESTAMPING_RX_SOFTWARE),
                   has_timestamping(SOF_TIMESTAMPING_RX_HARDWARE));
  write_packet_info(writer);

  if ((flags & MSG_PEEK) != 0) return;
  const std::span ptp_message = get_message(std::span(packet.payload));
  if (!packet.is_duplicate) node_->port.record_delivered_packet(packet.link_index, ptp_message);
  if (ethernet_)
    node_->port.record_delivered_frame(packet.link_index, packet.ready_time, ptp_message);
  free_payloads_.push_back(packets_.pop_item().payload);
}

void SimulatedSocket::deliver_timestamp(mmsghdr& message) {
  const HeldTimestamp& timestamp = timestamps_.get_next_item();
  MessageWriter writer(message.msg_hdr);
  message.msg_hdr.msg_namelen = 0;
  message.msg_hdr.msg_flags |= MSG_ERRQUEUE;
  message.msg_len = writer.write_payload(timestamp.frame);
  write_timestamps(writer, timestamp.egress_time,
                   (timestamp.timestamping_flags & SOF_TIMESTAMPING_TX_SOFTWARE) != 0,
                   (timestamp.timestamping_flags & SOF_TIMESTAMPING_TX_HARDWARE) != 0);
  struct {
    sock_extended_err error{.ee_errno = ENOMSG, .ee_origin = SO_EE_ORIGIN_TIMESTAMPING};
    sockaddr_in offender{};
  } report;
  report.error.ee_data = timestamp.packet_id;
  if (has_timestamping(SOF_TIMESTAMPING_OPT_CMSG)) write_packet_info(writer);
  if (ethernet_) {
    writer.append_control(SOL_PACKET, PACKET_TX_TIMESTAMP, report.error);
  } else {
    writer.append_control(SOL_IP, IP_RECVERR, report);
  }
  timestamps_.pop_item();
}

void SimulatedSocket::write_packet_info(MessageWriter& writer) const {
  if (!reports_packet_info_) return;
  const in_addr address = local_address_.sin_addr;
  writer.append_control(IPPROTO_IP, IP_PKTINFO,
                        in_pktinfo{to_interface_index(node_->index), address, address});
}

void SimulatedSocket::write_timestamps(MessageWriter& writer, ScenarioTime time,
                                       bool software_generated, bool hardware_generated) {
  const bool has_software = software_generated && has_timestamping(SOF_TIMESTAMPING_SOFTWARE);
  const bool has_hardware = hardware_generated && has_timestamping(SOF_TIMESTAMPING_RAW_HARDWARE);
  if (!has_software && !has_hardware) return;
  scm_timestamping timestamps{};
  NodeClocks& clocks = node_->clocks;
  if (has_software) timestamps.ts[0] = to_timespec(clocks.stamp_packet(ClockKind::kSystem, time));
  if (has_hardware) timestamps.ts[2] = to_timespec(clocks.stamp_packet(ClockKind::kHardware, time));
  writer.append_control(SOL_SOCKET, SCM_TIMESTAMPING, timestamps);
}

}  // namespace synctree::lab
