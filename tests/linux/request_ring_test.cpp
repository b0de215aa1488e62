#include "linux/udp/request_ring.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <deque>

#include "linux/udp/steering_program.hpp"
#include "namespace_test.hpp"
#include "recording_port.hpp"

namespace synctree {
namespace {

using Bytes = std::vector<std::uint8_t>;

constexpr auto kRequestType = static_cast<std::uint8_t>(MessageType::kDelayReq);

RuntimeConfig make_ring_config(const Endpoint& endpoint) {
  return {.bind_endpoint = endpoint, .interface_name = "lo", .raw_requests = true};
}

Bytes make_request(std::size_t size) {
  Bytes request(size);
  request.at(0) = kRequestType;
  return request;
}

/// Expects each of `count` copies of `payload` once. Returns how many came through the ring.
std::uint64_t deliver_packets(RecordingPort& client, RecordingPort& server, const Bytes& payload,
                              std::size_t count) {
  const std::uint64_t previous_count = server.transport.get_counters().raw_request_count;
  const std::size_t padding_size = get_address_family(server.endpoint.address) == AF_INET6 ? 2 : 0;
  const OscillatorTime send_time = client.oscillator.read_time();
  for (std::size_t index = 0; index < count; ++index) {
    client.transport.send_packet({server.endpoint, Channel::kEvent,
                                  std::span(payload).first(payload.size() - padding_size)});
  }
  client.transport.flush_packets();
  EXPECT_TRUE(server.poll_until([&] { return server.packets.size() >= count; }));
  EXPECT_THAT(std::exchange(server.packets, {}),
              testing::AllOf(testing::SizeIs(count),
                             testing::Each(testing::FieldsAre(client.endpoint, Channel::kEvent,
                                                              payload, testing::Ge(send_time)))));
  return server.transport.get_counters().raw_request_count - previous_count;
}

TEST(RequestRingDeathTest, TakesOnlyTheRequestsThatFitASlot) {
  for (const Endpoint& endpoint : {make_loopback_endpoint(1), Endpoint{kIpv6Loopback, 2000}}) {
    expect_success_in_namespace([&] {
      RecordingPort server(make_ring_config(endpoint));
      RecordingPort client({.bind_endpoint = {endpoint.address, 1500}});
      wait_for_receive_timestamps();
      const Bytes request = make_request(kMaxRawRequestSize);
      EXPECT_EQ(deliver_packets(client, client, request, 1), 0);
      EXPECT_EQ(deliver_packets(client, server, make_request(request.size() + 1), 1), 0);
      EXPECT_EQ(deliver_packets(client, server, Bytes(request.size()), 1), 0);
      Bytes numbered_request = request;
      std::uint64_t ring_count = 0;
      for (int index = 0; index < kFilteredRequestPeriod; ++index) {
        numbered_request[31] += 2;
        ring_count += deliver_packets(client, server, numbered_request, 1);
      }
      EXPECT_EQ(ring_count, kFilteredRequestPeriod - 1) << "one must pass the input firewall";
      for (int round = 0; round < 40; ++round) {  // More than the ring has slots.
        ASSERT_EQ(deliver_packets(client, server, request, 500), 500);
      }
    });
  }
}

TEST(RequestRingDeathTest, RequestReachesTheWorkerOfItsGeneralPackets) {
  expect_success_in_namespace([] {
    RuntimeConfig config = make_ring_config(make_loopback_endpoint(1));
    config.worker_count = 3;
    const std::array parents{make_loopback_endpoint(4).address, make_loopback_endpoint(5).address};
    std::deque<RecordingPort> workers;
    for (std::uint32_t index = 0; index < config.worker_count; ++index) {
      workers.emplace_back(config, index);
    }
    for (RecordingPort& worker : workers) {
      worker.transport.attach_steering_program(
          build_steering_program(config.worker_count, parents));
    }
    for (int index = 4; index < 16; ++index) {
      RecordingPort client({make_loopback_endpoint(index)});
      for (const Channel channel : {Channel::kEvent, Channel::kGeneral}) {
        client.send_packet(config.bind_endpoint, kRequestType, channel);
      }
      client.transport.flush_packets();
      std::vector<std::size_t> packet_counts;
      wait_until(client.loop, [&] {
        packet_counts.clear();
        for (RecordingPort& worker : workers) {
          worker.transport.poll_sockets();
          packet_counts.push_back(
              std::ranges::count(worker.packets, client.endpoint, &RecordingPort::Packet::source));
        }
        return std::ranges::max(packet_counts) >= 2;
      });
      ASSERT_THAT(packet_counts, testing::UnorderedElementsAre(0, 0, 2));
    }
    for (const RecordingPort& worker : workers)
      EXPECT_GT(worker.transport.get_counters().raw_request_count, 0);
  });
}

TEST(RequestRingDeathTest, GivesNoSoftwareTimeAsAHardwareTimestamp) {
  expect_success_in_namespace([] {
    RecordingPort port({make_loopback_endpoint(1)});
    RuntimeConfig config = make_ring_config(port.endpoint);
    config.timestamp_mode = TimestampMode::kHardware;
    RequestRing ring(config, 0, port.transport.get_sockets().get_descriptor(Channel::kEvent));
    wait_for_receive_timestamps();
    port.send_packet(port.endpoint, kRequestType);
    ASSERT_TRUE(port.poll_until([&] { return ring.receive_requests() == 1; }));
    EXPECT_FALSE(ring.find_timestamp(0, TimestampMode::kHardware));
  });
}

Bytes extract_payload(const Bytes& frame) {
  const auto header = parse_frame_header(frame);
  if (!header) return {};
  const auto payload = extract_udp_payload(frame, *header, false);
  return {payload.begin(), payload.end()};
}

TEST(UdpPayloadTest, IsEmptyAfterTruncationOrCorruption) {
  // From the EtherType on, with the offset of the first byte that a checksum or a length covers.
  for (const auto& [text, first_offset] :
       {std::pair{"08004500001f000040004011b6cac0000201c0000202"
                  "013f013f000b7554010203",
                  14U},
        {"86dd60000000000b114020010db800000000000000000000000120010db8000000000000000000000002"
         "013f013f000b9de3010203",
         22U}}) {
    Bytes frame(2 * sizeof(MacAddress));
    boost::algorithm::unhex(text, std::back_inserter(frame));
    for (std::size_t offset = first_offset; offset < frame.size(); ++offset) {
      Bytes changed_frame = frame;
      changed_frame[offset] ^= 8U;
      EXPECT_EQ(extract_payload(changed_frame), Bytes{}) << offset;
      changed_frame.resize(offset);
      EXPECT_EQ(extract_payload(changed_frame), Bytes{}) << offset;
    }
    frame.push_back(0xFF);  // Ethernet padding.
    EXPECT_EQ(extract_payload(frame), (Bytes{1, 2, 3}));
  }
}

}  // namespace
}  // namespace synctree
