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

using RequestRingDeathTest = BpfTest;

Bytes make_request(std::size_t size = 44) {
  Bytes request(size);
  request.at(0) = static_cast<std::uint8_t>(MessageType::kDelayReq);
  request.at(1) = 2;  // versionPTP
  return request;
}

/// Sends `count` copies of `payload`, which includes the padding of IPv6.
void send_packets(RecordingPort& client, const Endpoint& server, const Bytes& payload,
                  std::size_t count = 1) {
  const std::size_t padding_size = get_address_family(server.address) == AF_INET6 ? 2 : 0;
  for (std::size_t index = 0; index < count; ++index) {
    client.transport.send_packet(
        {server, Channel::kEvent, std::span(payload).first(payload.size() - padding_size)});
  }
  client.transport.flush_packets();
}

/// Expects `count` copies of `payload`. Returns how many came through the ring.
std::uint64_t expect_packets(RecordingPort& client, RecordingPort& server, const Bytes& payload,
                             std::size_t count, OscillatorTime send_time) {
  const std::uint64_t previous_count = server.transport.get_counters().raw_request_count;
  EXPECT_TRUE(server.poll_until([&] { return server.packets.size() >= count; }));
  EXPECT_THAT(std::exchange(server.packets, {}),
              testing::AllOf(testing::SizeIs(count),
                             testing::Each(testing::FieldsAre(client.endpoint, Channel::kEvent,
                                                              payload, testing::Ge(send_time)))));
  return server.transport.get_counters().raw_request_count - previous_count;
}

std::uint64_t deliver_packets(RecordingPort& client, RecordingPort& server,
                              const Bytes& payload = make_request(), std::size_t count = 1) {
  const OscillatorTime send_time = client.oscillator.read_time();
  send_packets(client, server.endpoint, payload, count);
  return expect_packets(client, server, payload, count, send_time);
}

/// Answers each request, until `count` of them come through the ring together.
void wait_for_permit(RecordingPort& client, RecordingPort& server,
                     const Bytes& request = make_request(), std::size_t count = 1) {
  EXPECT_TRUE(wait_until(
      client.loop,
      [&] {
        server.send_packet(client.endpoint, 1);
        server.transport.poll_sockets();
        return deliver_packets(client, server, request, count) == count;
      },
      10s));
}

/// A server on the fast path and a client on UDP.
struct Link {
  explicit Link(const Endpoint& endpoint = make_loopback_endpoint(1))
      : fast_port(make_fast_config(endpoint)), client({.bind_endpoint = {endpoint.address, 1500}}) {
    wait_for_receive_timestamps();
  }

  FastPort fast_port;
  RecordingPort& server = fast_port.port;
  RecordingPort client;
};

TEST_F(RequestRingDeathTest, TakesOnlyTheRequestsThatFitARecord) {
  for (const Endpoint& endpoint : {make_loopback_endpoint(1), Endpoint{kIpv6Loopback, 2000}}) {
    expect_success_with_bpf([&] {
      Link link(endpoint);
      const bool has_short_header = get_address_family(endpoint.address) == AF_INET;
      const Bytes request = make_request(kMaxRawRequestSize + (has_short_header ? 20 : 0));
      wait_for_permit(link.client, link.server, request);
      RecordingPort other_port({.bind_endpoint = {endpoint.address, 1600}});
      EXPECT_EQ(deliver_packets(link.client, other_port, request), 0);
      EXPECT_EQ(deliver_packets(link.client, link.server, make_request(request.size() + 1)), 0);
      EXPECT_EQ(deliver_packets(link.client, link.server, Bytes(request.size())), 0);
      for (int round = 0; round < 20; ++round)  // More than the ring holds.
        wait_for_permit(link.client, link.server, request, 500);
    });
  }
}

TEST_F(RequestRingDeathTest, ClientThatGetsNoReplyStaysOnUdp) {
  expect_success_with_bpf([] {
    Link link;
    RecordingPort other_client({make_loopback_endpoint(2)});
    wait_for_permit(link.client, link.server);
    for (int round = 0; round < 5; ++round)
      EXPECT_EQ(deliver_packets(other_client, link.server), 0);
  });
}

TEST_F(RequestRingDeathTest, RequestsBeyondAFullRingTakeTheUdpSocket) {
  expect_success_with_bpf([] {
    Link link;
    wait_for_permit(link.client, link.server);
    constexpr std::size_t kCount = RequestFilter::kRingSize / sizeof(RequestRecord) + 100;
    send_packets(link.client, link.server.endpoint, make_request(), kCount);
    const RuntimeCounters& counters = link.server.transport.get_counters();
    EXPECT_TRUE(link.server.poll_until(
        [&] { return link.server.packets.size() + counters.shed_request_count == kCount; }));
  });
}

TEST_F(RequestRingDeathTest, PermitEndsWithinTwoSecondsOfTheLastUdpRequest) {
  expect_success_with_bpf([] {
    Link link;
    wait_for_permit(link.client, link.server);
    const MonotonicTime end_time = read_monotonic_time() + 2s - kMaxBacklogAge;
    link.server.poll_until([&] { return read_monotonic_time() >= end_time; });
    EXPECT_EQ(deliver_packets(link.client, link.server), 0);
  });
}

TEST_F(RequestRingDeathTest, FilterPassesEveryPacketOneSecondAfterTheLastPoll) {
  expect_success_with_bpf([] {
    Link link;
    wait_for_permit(link.client, link.server);
    link.client.loop.run_for(1s);
    send_packets(link.client, link.server.endpoint, make_request());
    pollfd socket{link.server.transport.get_sockets().get_descriptor(Channel::kEvent), POLLIN};
    EXPECT_EQ(::poll(&socket, 1, 10'000), 1);
    EXPECT_NE(socket.revents & POLLIN, 0);
  });
}

TEST_F(RequestRingDeathTest, SecondFilterReplacesTheFirstOnlyOnRequest) {
  expect_success_with_bpf([] {
    Link link;
    { const FastPath unbound_path(make_fast_config(link.server.endpoint)); }
    wait_for_permit(link.client, link.server);
    FastPath(make_fast_config(link.server.endpoint)).restore_attachment();
    EXPECT_EQ(deliver_packets(link.client, link.server), 0);
    link.fast_port.fast_path.restore_attachment();
    wait_for_permit(link.client, link.server);
  });
}

TEST_F(RequestRingDeathTest, RequestReachesTheWorkerOfItsGeneralPackets) {
  expect_success_with_bpf([] {
    RuntimeConfig config = make_fast_config(make_loopback_endpoint(1));
    config.worker_count = 3;
    FastPath fast_path(config);
    std::deque<RecordingPort> workers;
    for (std::uint32_t index = 0; index < config.worker_count; ++index)
      workers.emplace_back(config, index, &fast_path);
    const auto steer_clients = [&](std::span<const IpAddress> parents) {
      for (RecordingPort& worker : workers)
        worker.transport.attach_steering_program(build_steering_program(workers.size(), parents));
    };
    wait_for_receive_timestamps();
    for (int index = 4; index < 16; ++index) {
      steer_clients({});
      RecordingPort client({make_loopback_endpoint(index)});
      client.send_packet(config.bind_endpoint, 0, Channel::kGeneral);
      client.transport.flush_packets();
      auto owner = workers.end();
      ASSERT_TRUE(wait_until(client.loop, [&] {
        owner = std::ranges::find_if(workers, [](RecordingPort& worker) {
          worker.transport.poll_sockets();
          return !std::exchange(worker.packets, {}).empty();
        });
        return owner != workers.end();
      }));
      wait_for_permit(client, *owner);
      steer_clients({&client.endpoint.address, 1});
      EXPECT_EQ(deliver_packets(client, workers.front()), 0);
    }
    for (const RecordingPort& worker : workers)
      EXPECT_GT(worker.transport.get_counters().raw_request_count, 0);
  });
}

TEST_F(RequestRingDeathTest, TakesNoSoftwareTimeAsAHardwareTimestamp) {
  expect_success_with_bpf([] {
    RecordingPort port({make_loopback_endpoint(1)});
    wait_for_receive_timestamps();
    for (const TimestampMode mode : {TimestampMode::kSoftware, TimestampMode::kHardware}) {
      RuntimeConfig config = make_fast_config(port.endpoint);
      config.timestamp_mode = mode;
      FastPath fast_path(config);
      RequestRing& ring = fast_path.get_worker(0).request_ring;
      const MonotonicTime late_time = read_monotonic_time() + 1min;
      ring.permit_client(port.endpoint, port.endpoint.address, late_time);
      ring.renew_lease(late_time);
      send_packets(port, port.endpoint, make_request());
      ASSERT_TRUE(
          port.poll_until([&] { return ring.receive_requests() + port.packets.size() == 1; }));
      EXPECT_EQ(port.packets.size(), mode == TimestampMode::kHardware ? 1 : 0);
    }
  });
}

TEST(FastPathTest, DefaultExcludesLoopbackAndUnknownInterfaces) {
  EXPECT_THAT(find_fast_path_obstacle({}), testing::Optional(testing::HasSubstr("interface")));
  for (const char* name : {"lo", "no-such-port"}) {
    EXPECT_THAT(find_fast_path_obstacle({.interface_name = name}),
                testing::Optional(testing::HasSubstr("not an Ethernet interface")));
  }
  // The lab's nodes have such addresses.
  for (const Endpoint& endpoint : {make_loopback_endpoint(1), Endpoint{kIpv6Loopback}}) {
    EXPECT_THAT(find_fast_path_obstacle({.bind_endpoint = endpoint, .interface_name = "eth0"}),
                testing::Optional(testing::HasSubstr("loopback address")));
  }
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
