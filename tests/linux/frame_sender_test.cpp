#include "linux/udp/frame_sender.hpp"

#include <gmock/gmock.h>

#include "namespace_test.hpp"
#include "recording_port.hpp"

namespace synctree {
namespace {

using FrameSenderDeathTest = BpfTest;

/// Sends `count` event packets, checks their timestamps, and returns how many were raw frames.
std::uint64_t send_event_packets(RecordingPort& sender, RecordingPort& receiver,
                                 std::size_t count) {
  const std::uint64_t previous_count = sender.transport.get_counters().raw_frame_count;
  for (TimestampToken token = 1; token <= count; ++token)
    sender.send_packet(receiver.endpoint, token);
  expect_matched_timestamps(sender, receiver, count);
  for (const auto& packet : receiver.packets) EXPECT_EQ(packet.source, sender.endpoint);
  sender.transmit_times.clear();
  receiver.packets.clear();
  return sender.transport.get_counters().raw_frame_count - previous_count;
}

/// Repeats the batch, because a stall of the test can expire the next hop.
void wait_for_raw_batch(RecordingPort& sender, RecordingPort& receiver) {
  EXPECT_TRUE(
      wait_until(sender.loop, [&] { return send_event_packets(sender, receiver, 100) == 100; }));
}

TEST_F(FrameSenderDeathTest, SendsStampedFramesAfterOneUdpPacket) {
  for (const Endpoint& endpoint : {make_loopback_endpoint(1), Endpoint{kIpv6Loopback, 2000}}) {
    expect_success_with_bpf([&] {
      FastPort server(make_fast_config(endpoint));
      RecordingPort& sender = server.port;
      RecordingPort receiver({.bind_endpoint = {endpoint.address, 1500}});
      wait_for_receive_timestamps();
      EXPECT_EQ(send_event_packets(sender, receiver, 1), 0);
      wait_for_raw_batch(sender, receiver);
      expect_timestamps_only_for_tokens(sender, receiver);
      const RuntimeCounters& counters = sender.transport.get_counters();
      EXPECT_EQ(counters.matched_transmit_timestamp_count,
                counters.requested_transmit_timestamp_count);
    });
  }
}

TEST_F(FrameSenderDeathTest, MatchesTimestampsOfBatchThatUsesBothSockets) {
  expect_success_with_bpf([] {
    FastPort server(make_fast_config(make_loopback_endpoint(1)));
    RecordingPort& sender = server.port;
    RecordingPort known_client({make_loopback_endpoint(2)});
    RecordingPort new_client({make_loopback_endpoint(4)});
    wait_for_receive_timestamps();
    wait_for_raw_batch(sender, known_client);
    for (TimestampToken token = 1; token <= 20; ++token) {
      sender.send_packet((token % 2 == 0 ? known_client : new_client).endpoint, token);
    }
    ASSERT_TRUE(sender.poll_until([&] { return sender.transmit_times.size() == 20; }));
    for (RecordingPort* client : {&known_client, &new_client}) {
      ASSERT_TRUE(client->poll_until([&] { return client->packets.size() == 10; }));
      expect_ordered_timestamps(sender, *client);
    }
  });
}

TEST_F(FrameSenderDeathTest, DeliversJoinedMessagesAsSeparateDatagrams) {
  expect_success_with_bpf([] {
    FastPort server(make_fast_config(make_loopback_endpoint(1)));
    RecordingPort& sender = server.port;
    RecordingPort receiver({make_loopback_endpoint(2)});
    wait_for_receive_timestamps();
    wait_for_raw_batch(sender, receiver);
    const std::uint64_t frame_count = sender.transport.get_counters().raw_frame_count;
    expect_separate_general_datagrams(sender, receiver, /*uses_ring=*/true);
    EXPECT_EQ(sender.transport.get_counters().raw_frame_count, frame_count + 1);
  });
}

TEST_F(FrameSenderDeathTest, UsesUdpAfterFailedFrameAndThenResumes) {
  expect_success_with_bpf([] {
    // The queueing discipline drops frames above `burst`, after the kernel has numbered them.
    ASSERT_EQ(std::system("/sbin/tc qdisc add dev lo root tbf rate 100mbit burst 300 limit 1m"), 0);
    FastPort server(make_fast_config(make_loopback_endpoint(1)));
    RecordingPort& sender = server.port;
    RecordingPort receiver({make_loopback_endpoint(2)});
    wait_for_receive_timestamps();
    wait_for_raw_batch(sender, receiver);
    const std::vector<std::uint8_t> long_payload(400, 1);
    const std::uint64_t frame_count = sender.transport.get_counters().raw_frame_count;
    sender.send_packet(receiver.endpoint, 1);
    sender.transport.send_packet({receiver.endpoint, Channel::kEvent, long_payload, 9});
    sender.send_packet(receiver.endpoint, 2);
    expect_matched_timestamps(sender, receiver, 2);
    // The packet after the failed frame arrived by UDP.
    EXPECT_LE(sender.transport.get_counters().raw_frame_count, frame_count + 1);
    sender.transmit_times.clear();
    receiver.packets.clear();
    wait_for_raw_batch(sender, receiver);
  });
}

TEST_F(FrameSenderDeathTest, MatchesEveryTimestampWhileFramesKeepFailing) {
  expect_success_with_bpf([] {
    ASSERT_EQ(std::system("/sbin/tc qdisc add dev lo root tbf rate 100mbit burst 300 limit 1m"), 0);
    FastPort server(make_fast_config(make_loopback_endpoint(1)));
    RecordingPort& sender = server.port;
    RecordingPort receiver({make_loopback_endpoint(2)});
    wait_for_receive_timestamps();
    wait_for_raw_batch(sender, receiver);
    for (TimestampToken token = 1; token <= 200; ++token) {
      // Longer than the uncertainty of a software timestamp.
      sender.loop.run_for(5ms);
      sender.transport.poll_sockets();
      sender.send_packet(receiver.endpoint, token);
      // Failures at uneven intervals lose the timestamps of different identifiers.
      if (token % 7 == 0 || token % 5 == 0) {
        sender.transport.send_packet(
            {receiver.endpoint, Channel::kEvent, std::vector<std::uint8_t>(400, 1), 1000 + token});
      }
      ASSERT_TRUE(wait_until(sender.loop, [&] {
        sender.transport.poll_sockets();
        receiver.transport.poll_sockets();
        return receiver.packets.size() == token;
      }));
    }
    EXPECT_TRUE(sender.poll_until([&] { return sender.transmit_times.size() == 200; }))
        << sender.transmit_times.size();
    for (const auto& [token, transmit_time] : sender.transmit_times) {
      EXPECT_LE(transmit_time, receiver.packets.at(token - 1).receive_time);
      EXPECT_TRUE(token == 1 || transmit_time > receiver.packets.at(token - 2).receive_time);
    }
  });
}

TEST_F(FrameSenderDeathTest, SendsToParentsByUdp) {
  expect_success_with_bpf([] {
    FastPort server(make_fast_config(make_loopback_endpoint(1)));
    RecordingPort& sender = server.port;
    for (TimestampToken token = 1; token <= 3; ++token) {
      sender.send_packet(make_loopback_endpoint(2), token | kClientTokenFlag);
      ASSERT_TRUE(sender.poll_until([&] { return sender.transmit_times.size() == token; }));
    }
    EXPECT_EQ(sender.transport.get_counters().raw_frame_count, 0);
  });
}

TEST(PacketSocketDeathTest, NamesTheMissingCapability) {
  const auto create_unprivileged_sender = [] {
    check_system_call(::unshare(CLONE_NEWUSER), "unshare");
    EXPECT_THAT([] { return FrameSender(make_fast_config(make_loopback_endpoint(1))); },
                testing::ThrowsMessage<std::system_error>(testing::HasSubstr("CAP_NET_RAW")));
  };
  EXPECT_EXIT(run_and_exit(create_unprivileged_sender), testing::ExitedWithCode(0), "");
}

/// Returns the frame in which the kernel sends `payload` from `endpoint` to itself.
std::vector<std::uint8_t> capture_kernel_frame(const Endpoint& endpoint,
                                               std::span<const std::uint8_t> payload) {
  PortSockets sockets({endpoint}, Role::kRadio);
  sockets.set_frame_reports(true, read_monotonic_time());
  const int socket = sockets.get_descriptor(Channel::kEvent);
  const sa_family_t family = get_address_family(endpoint.address);
  constexpr int kAutoFlowLabelOption = 70;  // The C library does not define IPV6_AUTOFLOWLABEL.
  if (family == AF_INET6)
    set_socket_option(socket, SOL_IPV6, kAutoFlowLabelOption, 0, "IPV6_AUTOFLOWLABEL");
  EventLoop loop;
  PacketBuffers& buffers = loop.get_packet_buffers();
  buffers.event_batch.append_message(SocketAddress::create(family, endpoint, Channel::kEvent),
                                     payload);
  EXPECT_EQ(buffers.event_batch.send_messages(socket, 0), 1);
  EXPECT_TRUE(wait_until(
      loop, [&] { return buffers.receive_batch.receive_messages(socket, MSG_ERRQUEUE) > 0; }));
  const auto frame = buffers.receive_batch.get_payload(0);
  return {frame.begin(), frame.end()};
}

TEST(FrameHeaderTest, WritesTheBytesThatTheKernelWrites) {
  const std::vector<std::uint8_t> payload(44, 0xA5);
  const Endpoint ipv4_endpoint = make_loopback_endpoint(1);
  const std::uint16_t port = ipv4_endpoint.event_port;
  for (const IpAddress& address : {ipv4_endpoint.address, kIpv6Loopback}) {
    const auto kernel_frame = capture_kernel_frame({address, port}, payload);
    const FrameHeader header{{}, {}, RuntimeConfig{}.event_dscp, address, address, port, port};
    std::vector<std::uint8_t> frame(kernel_frame.size());
    ByteWriter writer(frame);
    write_frame_header(writer, header, payload.size());
    const auto header_bytes = writer.get_written_bytes();
    writer.write_bytes(payload);
    EXPECT_EQ(frame, kernel_frame);
    EXPECT_EQ(parse_frame_header(kernel_frame), header);
    EXPECT_FALSE(parse_frame_header(header_bytes.first(header_bytes.size() - 5)));
  }
}

TEST(FrameHeaderTest, RejectsFramesThatAreNotPlainUdp) {
  const auto udp_frame =
      capture_kernel_frame(make_loopback_endpoint(1), std::array<std::uint8_t, 44>{});
  // A VLAN tag, IP options, and IPsec.
  for (const auto& [offset, value] : {std::pair{12, 0x81}, {14, 0x46}, {23, IPPROTO_ESP}}) {
    auto frame = udp_frame;
    frame.at(offset) = value;
    EXPECT_FALSE(parse_frame_header(frame)) << "offset " << offset;
  }
}

}  // namespace
}  // namespace synctree
