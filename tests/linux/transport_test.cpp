#include "linux/transport.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <map>

#include "linux/socket_option.hpp"
#include "loopback.hpp"
#include "wire/message.hpp"

namespace synctree {
namespace {

constexpr IpAddress kIpv6Loopback{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};

/// A transport that records what it receives.
class RecordingPort final : private TransportHandler {
 public:
  struct Packet {
    Endpoint source;
    Channel channel;
    std::vector<std::uint8_t> payload;
    OscillatorTime receive_time;
  };

  explicit RecordingPort(const RuntimeConfig& config, std::uint32_t worker_index = 0)
      : endpoint(config.bind_endpoint),
        oscillator(config, Role::kRelay),
        transport(config, Role::kRelay, worker_index, oscillator, loop.get_packet_buffers(),
                  *this) {}

  /// The payload is the low byte of `token`.
  void send_packet(const Endpoint& destination, TimestampToken token,
                   Channel channel = Channel::kEvent) {
    transport.send_packet(
        {destination, channel, std::array{static_cast<std::uint8_t>(token)}, token});
  }

  bool poll_until(const std::function<bool()>& predicate) {
    return wait_until(
        loop,
        [&] {
          transport.poll_sockets();
          return predicate();
        },
        10s);
  }

  Endpoint endpoint;
  EventLoop loop;
  Oscillator oscillator;
  Transport transport;
  std::function<void()> packet_callback = [] {};
  std::function<void()> timestamp_callback = [] {};
  std::vector<Packet> packets;
  std::map<TimestampToken, OscillatorTime> transmit_times;

 private:
  void handle_packet(Instant /*now*/, const IncomingPacket& packet) override {
    packets.push_back({packet.source,
                       packet.channel,
                       {packet.payload.begin(), packet.payload.end()},
                       packet.receive_time.value_or(OscillatorTime{})});
    packet_callback();
  }
  void handle_timestamp(TimestampToken token, OscillatorTime time) override {
    transmit_times[token] = time;
    timestamp_callback();
  }
  void handle_timeout(Instant /*now*/) override {}
  [[nodiscard]] MonotonicTime get_next_timeout() const override { return MonotonicTime::max(); }
};

class TransportTest : public testing::Test {
 protected:
  /// The kernel enables receive timestamps asynchronously.
  void SetUp() override {
    RecordingPort probe({make_loopback_endpoint(3)});
    ASSERT_TRUE(probe.poll_until([&] {
      probe.send_packet(probe.endpoint, 1);
      return !probe.packets.empty() && probe.packets.back().receive_time != OscillatorTime{};
    }));
  }

  /// Expects the tokens 1 to `count`. Loopback delivers a packet before it sends the next, so each
  /// transmit time is between two receive times.
  static void expect_matched_timestamps(RecordingPort& source, RecordingPort& destination,
                                        std::size_t count) {
    ASSERT_TRUE(source.poll_until([&] { return source.transmit_times.size() == count; }));
    ASSERT_TRUE(destination.poll_until([&] { return destination.packets.size() == count; }));
    OscillatorTime previous_time;
    for (const auto& packet : destination.packets) {
      const OscillatorTime transmit_time = source.transmit_times.at(packet.payload[0]);
      EXPECT_LE(transmit_time, packet.receive_time);
      EXPECT_GT(transmit_time, std::exchange(previous_time, transmit_time));
    }
  }

  /// Sends a Delay_Resp to both ports, and a Follow_Up to both when a timestamp arrives.
  void expect_separate_general_datagrams() {
    const std::vector<std::uint8_t> delay_resp(54, static_cast<int>(MessageType::kDelayResp));
    const std::vector<std::uint8_t> follow_up(44, static_cast<int>(MessageType::kFollowUp));
    const auto send_to_both = [&](std::span<const std::uint8_t> payload) {
      for (const RecordingPort* port : {&sender, &receiver})
        sender.transport.send_packet({port->endpoint, Channel::kGeneral, payload});
    };
    sender.timestamp_callback = [&] {
      send_to_both(follow_up);
      EXPECT_EQ(sender.loop.get_packet_buffers().general_batch.get_header(1).msg_iovlen, 2);
    };
    send_to_both(delay_resp);
    sender.send_packet(make_loopback_endpoint(3), 1);
    for (RecordingPort* port : {&sender, &receiver}) {
      ASSERT_TRUE(port->poll_until([&] { return port->packets.size() == 2; }));
      EXPECT_EQ(port->packets[0].payload, delay_resp);
      EXPECT_EQ(port->packets[1].payload, follow_up);
    }
    EXPECT_EQ(sender.transport.get_counters().send_failure_count, 0);
  }

  RecordingPort sender{{make_loopback_endpoint(1)}};
  RecordingPort receiver{{make_loopback_endpoint(2)}};
};

TEST_F(TransportTest, StampsEveryEventPacketOfSeveralBatches) {
  for (TimestampToken token = 1; token <= 200; ++token)
    sender.send_packet(receiver.endpoint, token);
  expect_matched_timestamps(sender, receiver, 200);
  EXPECT_EQ(sender.transport.get_counters().matched_transmit_timestamp_count, 200);
}

TEST_F(TransportTest, ReportsEventPortAsSourceOfGeneralPacket) {
  sender.send_packet(receiver.endpoint, 0, Channel::kGeneral);
  sender.transport.flush_packets();
  ASSERT_TRUE(receiver.poll_until([&] { return !receiver.packets.empty(); }));
  EXPECT_EQ(receiver.packets[0].channel, Channel::kGeneral);
  EXPECT_EQ(receiver.packets[0].source, sender.endpoint);
}

TEST_F(TransportTest, MatchesTimestampsAfterRouteErrors) {
  Endpoint broadcast = receiver.endpoint;  // 127.255.255.255 fails without SO_BROADCAST.
  std::fill_n(&broadcast.address[13], 3, 255);
  for (TimestampToken token = 1; token <= 50; ++token) {
    sender.send_packet(broadcast, 1000 + token);
    sender.send_packet(receiver.endpoint, token);
  }
  expect_matched_timestamps(sender, receiver, 50);
  EXPECT_EQ(sender.transport.get_counters().send_failure_count, 50);
}

TEST_F(TransportTest, MatchesTimestampsAfterFailureThatConsumesAnId) {
  // UDP segmentation without checksums fails after the kernel has numbered the packet.
  const int socket = sender.transport.get_sockets().get_descriptor(Channel::kEvent);
  set_socket_option(socket, SOL_SOCKET, SO_NO_CHECK, 1, "SO_NO_CHECK");
  set_socket_option(socket, SOL_UDP, UDP_SEGMENT, 1, "UDP_SEGMENT");
  sender.transport.send_packet(
      {receiver.endpoint, Channel::kEvent, std::array<std::uint8_t, 4>{}, 1000});
  sender.transport.flush_packets();
  ASSERT_EQ(sender.transport.get_counters().send_failure_count, 1);
  set_socket_option(socket, SOL_UDP, UDP_SEGMENT, 0, "UDP_SEGMENT");
  for (TimestampToken token = 1; token <= 5; ++token) sender.send_packet(receiver.endpoint, token);
  expect_matched_timestamps(sender, receiver, 5);
}

TEST_F(TransportTest, JoinsFollowUpToTheDelayRespOfItsClient) {
  expect_separate_general_datagrams();
}

TEST_F(TransportTest, SendsJoinedMessagesSeparatelyIfSegmentationFails) {
  set_socket_option(sender.transport.get_sockets().get_descriptor(Channel::kGeneral), SOL_SOCKET,
                    SO_NO_CHECK, 1, "SO_NO_CHECK");
  expect_separate_general_datagrams();
}

/// Moves the process to a network namespace whose loopback interface has `mtu`.
void enter_network_namespace(int mtu) {
  check_system_call(::unshare(CLONE_NEWUSER | CLONE_NEWNET), "unshare");
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{{"lo"}};
  request.ifr_mtu = mtu;
  check_system_call(::ioctl(socket.get(), SIOCSIFMTU, &request), "SIOCSIFMTU");
  request.ifr_flags = IFF_UP;
  check_system_call(::ioctl(socket.get(), SIOCSIFFLAGS, &request), "SIOCSIFFLAGS");
}

TEST(TransportDeathTest, FragmentsGeneralPacketAboveTheMtu) {
  const auto send_long_packet = [] {
    enter_network_namespace(576);
    RecordingPort port({make_loopback_endpoint(1)});
    const std::vector<std::uint8_t> payload(1400, 1);
    port.transport.send_packet({port.endpoint, Channel::kGeneral, payload});
    return port.poll_until([&] { return !port.packets.empty(); }) &&
           port.packets[0].payload == payload;
  };
  EXPECT_EXIT(std::_Exit(send_long_packet() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST_F(TransportTest, ShedsOnlyStaleRequestsWhileItHasBacklog) {
  constexpr auto kDelayReq = static_cast<TimestampToken>(MessageType::kDelayReq);
  constexpr auto kSync = static_cast<TimestampToken>(MessageType::kSync);
  const auto send_requests = [&](int count) {
    for (int index = 0; index < count; ++index) sender.send_packet(receiver.endpoint, kDelayReq);
    sender.transport.flush_packets();
  };
  // Each handled request causes another, so the first poll ends with a backlog.
  receiver.packet_callback = [&] { send_requests(1); };
  send_requests(100);
  sender.loop.run_for(30ms);
  receiver.transport.poll_sockets();
  EXPECT_EQ(receiver.transport.get_counters().shed_request_count, 0);

  receiver.packet_callback = [] {};
  receiver.packets.clear();
  sender.send_packet(receiver.endpoint, kSync);
  sender.transport.flush_packets();
  sender.loop.run_for(30ms);
  receiver.transport.poll_sockets();
  EXPECT_EQ(receiver.transport.get_counters().shed_request_count, 100);
  EXPECT_EQ(receiver.packets.size(), 1);
}

TEST_F(TransportTest, CountsIpv6DestinationOfIpv4SocketAsFailure) {
  sender.send_packet({kIpv6Loopback, receiver.endpoint.event_port}, 1);
  EXPECT_EQ(sender.transport.get_counters().send_failure_count, 1);
}

TEST_F(TransportTest, StampsAndPadsIpv6EventPackets) {
  RecordingPort port({.bind_endpoint = {kIpv6Loopback, sender.endpoint.event_port}});
  port.send_packet(port.endpoint, 1);
  expect_matched_timestamps(port, port, 1);
  EXPECT_EQ(port.packets.at(0).source, port.endpoint);
  EXPECT_THAT(port.packets.at(0).payload, testing::ElementsAre(1, 0, 0));
}

TEST_F(TransportTest, WildcardSocketExchangesIpv4Packets) {
  Endpoint endpoint = sender.endpoint;
  endpoint.event_port += 2;
  RecordingPort wildcard({{IpAddress{}, endpoint.event_port}, "lo"});
  wildcard.send_packet(receiver.endpoint, 1);
  expect_matched_timestamps(wildcard, receiver, 1);
  sender.send_packet(endpoint, 1);
  expect_matched_timestamps(sender, wildcard, 1);
  EXPECT_EQ(wildcard.packets.at(0).source, sender.endpoint);
}

TEST_F(TransportTest, MarksEachChannelWithItsDscp) {
  RecordingPort port(
      {.bind_endpoint = make_loopback_endpoint(4), .event_dscp = 46, .general_dscp = 10});
  for (const auto& [channel, dscp] : {std::pair{Channel::kEvent, 46}, {Channel::kGeneral, 10}}) {
    const int socket = receiver.transport.get_sockets().get_descriptor(channel);
    set_socket_option(socket, SOL_IP, IP_RECVTOS, 1, "IP_RECVTOS");
    port.send_packet(receiver.endpoint, 0, channel);
    port.transport.flush_packets();
    ReceiveBatch& batch = receiver.loop.get_packet_buffers().receive_batch;
    ASSERT_TRUE(wait_until(receiver.loop, [&] { return batch.receive_messages(socket) > 0; }));
    EXPECT_THAT(batch.find_control_message<std::uint8_t>(0, SOL_IP, IP_TOS),
                testing::Pointee(dscp << 2));
  }
}

TEST_F(TransportTest, SendsOneEventPacketForEachTimestampSlot) {
  RecordingPort port(
      {.bind_endpoint = make_loopback_endpoint(4), .transmit_timestamp_slot_count = 1});
  for (TimestampToken token = 1; token <= 20; ++token) port.send_packet(receiver.endpoint, token);
  port.transport.flush_packets();
  EXPECT_LT(port.transport.get_counters().requested_transmit_timestamp_count, 20);
  expect_matched_timestamps(port, receiver, 20);
}

TEST_F(TransportTest, SecondWorkerGroupCannotBindTheSamePort) {
  const RuntimeConfig config{.bind_endpoint = make_loopback_endpoint(4), .worker_count = 2};
  const RecordingPort first(config, 0);
  const RecordingPort second(config, 1);
  EXPECT_THAT(
      [&] { return PortSockets(config, Role::kRelay); },
      testing::ThrowsMessage<std::system_error>(testing::HasSubstr("cannot bind UDP port")));
}

}  // namespace
}  // namespace synctree
