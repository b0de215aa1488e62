#include "linux/udp/transport.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <sys/utsname.h>

#include "core/text_format.hpp"
#include "linux/network_interface.hpp"
#include "linux/udp/socket_option.hpp"
#include "namespace_test.hpp"
#include "ptp/wire/message.hpp"
#include "recording_port.hpp"

namespace synctree {
namespace {

class TransportTest : public testing::Test {
 protected:
  void SetUp() override { wait_for_receive_timestamps(); }

  RecordingPort sender{{make_loopback_endpoint(1)}};
  RecordingPort receiver{{make_loopback_endpoint(2)}};
};

TEST_F(TransportTest, StampsEveryEventPacketOfSeveralBatches) {
  for (TimestampToken token = 1; token <= 200; ++token)
    sender.send_packet(receiver.endpoint, token);
  expect_matched_timestamps(sender, receiver, 200);
  EXPECT_EQ(sender.transport.get_counters().matched_transmit_timestamp_count, 200);
}

TEST_F(TransportTest, RequestsNoTimestampWithoutAToken) {
  expect_timestamps_only_for_tokens(sender, receiver);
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

TEST_F(TransportTest, MatchesTimestampsBesideSendsOnADeletedInterface) {
  Endpoint unreachable = receiver.endpoint;
  unreachable.interface_index = INT32_MAX;
  const auto event_port = static_cast<std::uint16_t>(sender.endpoint.event_port + 2);
  RecordingPort wildcard({.bind_endpoint = {kIpv4AnyAddress, event_port}});
  for (RecordingPort* port : {&wildcard, &sender}) {
    receiver.packets.clear();
    for (TimestampToken token = 1; token <= 50; ++token) {
      port->send_packet(unreachable, 1000 + token);
      port->send_packet(receiver.endpoint, token);
    }
    expect_matched_timestamps(*port, receiver, 50);
    EXPECT_EQ(port->transport.get_counters().send_failure_count, 50);
  }
}

TEST_F(TransportTest, StampsNoPacketToAFailedDestinationUntilOneIsSent) {
  const int socket = sender.transport.get_sockets().get_descriptor(Channel::kEvent);
  set_socket_option(socket, SOL_SOCKET, SO_NO_CHECK, 1, "SO_NO_CHECK");
  for (TimestampToken token = 1; token <= 5; ++token) {
    set_socket_option(socket, SOL_UDP, UDP_SEGMENT, token <= 3 ? 1 : 0, "UDP_SEGMENT");
    sender.transport.send_packet(
        {receiver.endpoint, Channel::kEvent, std::array<std::uint8_t, 4>{}, token});
    sender.transport.flush_packets();
  }
  ASSERT_TRUE(sender.poll_until([&] { return sender.transmit_times.contains(5); }));
  EXPECT_EQ(sender.transmit_times.size(), 1);
}

/// Makes the first port's probes of its timestamp counter fail, so that it restarts the counter.
void block_counter_probes() {
  const std::string command =
      "ip rule add priority 9 lookup local && ip rule del priority 0 && "
      "ip rule add priority 1 prohibit ipproto udp to " +
      format_address(make_loopback_endpoint(1).address);
  ASSERT_EQ(std::system(command.c_str()), 0);
}

void expect_timestamps_beside_failures_and_losses() {
  // The queue drops a packet above its burst size, after the send has succeeded.
  ASSERT_EQ(std::system("/sbin/tc qdisc add dev lo root tbf rate 10gbit burst 1300 limit 1m"), 0);
  wait_for_receive_timestamps();
  RecordingPort sender({make_loopback_endpoint(1)});
  RecordingPort receiver({make_loopback_endpoint(2)});
  Endpoint unreachable = receiver.endpoint;
  unreachable.interface_index = INT32_MAX;
  const auto restart_counter = [&] {
    ++unreachable.event_port;
    sender.send_packet(unreachable, 1000);
  };
  for (TimestampToken token = 1; token <= 50; ++token) {
    for (int index = 0; index < 2; ++index) {
      sender.transport.send_packet(
          {receiver.endpoint, Channel::kEvent, std::array<std::uint8_t, 1450>{}, 1001});
      restart_counter();
    }
    sender.send_packet(receiver.endpoint, token);
    restart_counter();
  }
  expect_matched_timestamps(sender, receiver, 50);
}

TEST(TransportDeathTest, MatchesTimestampsWhileSendsFailAndOtherTimestampsAreLost) {
  expect_success_in_namespace(expect_timestamps_beside_failures_and_losses);
  expect_success_in_namespace([] {
    block_counter_probes();
    expect_timestamps_beside_failures_and_losses();
  });
}

class FrameReportDeathTest : public testing::Test {
 protected:
  void SetUp() override {
    utsname system{};
    ASSERT_EQ(::uname(&system), 0);
    if (::strverscmp(system.release, "6.13") < 0)
      GTEST_SKIP() << "net.core.tstamp_allow_data is not private to a network namespace";
  }

  /// Sends 10 packets with net.core.tstamp_allow_data = 0. They follow a lost timestamp and a
  /// failed send.
  static std::size_t count_timestamps_without_frames() {
    EXPECT_EQ(std::system("/sbin/tc qdisc add dev lo root tbf rate 10gbit burst 1300 limit 1m"), 0);
    EXPECT_TRUE(std::ofstream("/proc/sys/net/core/tstamp_allow_data") << 0 << std::flush);
    RecordingPort sender({make_loopback_endpoint(1)});
    const RecordingPort receiver({make_loopback_endpoint(2)});
    sender.transport.send_packet(
        {receiver.endpoint, Channel::kEvent, std::array<std::uint8_t, 1450>{}, 1001});
    Endpoint unreachable = receiver.endpoint;
    unreachable.interface_index = INT32_MAX;
    sender.send_packet(unreachable, 1000);
    for (TimestampToken token = 1; token <= 10; ++token) {
      sender.send_packet(receiver.endpoint, token);
      sender.transport.flush_packets();
    }
    EXPECT_TRUE(sender.poll_until([&] { return sender.transmit_times.size() >= 9; }));
    return sender.transmit_times.size();
  }
};

TEST_F(FrameReportDeathTest, UniqueIdsKeepTheirTimestampsIfTheKernelWithholdsFrames) {
  expect_success_in_namespace([] {
    block_counter_probes();
    EXPECT_GE(count_timestamps_without_frames(), 9);
  });
}

TEST_F(FrameReportDeathTest, FailedSendReusesNoIdIfTheKernelWithholdsFrames) {
  expect_success_in_namespace([] { EXPECT_EQ(count_timestamps_without_frames(), 10); });
}

TEST_F(FrameReportDeathTest, FailedReplyReusesNoIdOnASocketThatIsBoundToAnInterface) {
  for (const auto& addresses : {std::pair{"192.0.2.", "0.0.0.0"},
                                {"192.0.2.", "192.0.2.1"},
                                {"fd00::", "fd00::1"},
                                {"fe80::", "::"}}) {
    const std::string prefix = addresses.first;
    expect_success_in_namespace([&] {
      // Host 2 is reachable, and packets to host 3 wait for address resolution.
      ASSERT_EQ(std::system(R"(set -e
          echo 0 > /proc/sys/net/core/tstamp_allow_data
          ip link add name a0 type veth peer name b0
          ip link set dev b0 up
          ip link set dev a0 up
          for prefix in 192.0.2. fd00:: fe80::; do
            ip address add ${prefix}1/24 dev a0 nodad
            ip neighbour add ${prefix}2 lladdr 02:00:00:00:00:01 dev a0
          done)"),
                0);
      RecordingPort server(
          {.bind_endpoint = {parse_address(addresses.second).value()}, .interface_name = "a0"});
      const auto send_reply = [&](const char* host, TimestampToken token, bool should_fail) {
        Endpoint client{parse_address(prefix + host).value()};
        if (should_fail) client.event_port = 0;
        EXPECT_TRUE(server.transport.get_local_addresses().record_arrival(
            {parse_address(prefix + "1").value(), find_interface_index("a0")}, client));
        server.send_packet(client, token);
      };
      send_reply("3", 1001, false);
      for (TimestampToken token = 1; token <= 2; ++token) {
        send_reply("4", 1000, true);
        send_reply("2", token, false);
      }
      EXPECT_TRUE(server.poll_until([&] { return server.transmit_times.size() == 2; }))
          << addresses.second;
      EXPECT_TRUE(server.packets.empty());
    });
  }
}

/// Returns whether the reply to a request for `address` on `interface_name` leaves on a1. Both a0
/// and a1 lead to fd09::/64, and a0 is preferred. Only a1 leads to fd08::/64.
bool is_reply_sent_on_a1(const char* client, const char* address, const char* interface_name) {
  // The queue of a0 drops everything, so only a packet that leaves on a1 gets a timestamp.
  EXPECT_EQ(std::system(R"(set -e
      for n in 0 1; do
        ip link add name a$n type veth peer name b$n
        ip link set dev b$n up
        ip link set dev a$n up
        ip address add fd0$n::1/64 dev a$n nodad
        ip route add fd09::/64 via fd0$n::2 metric 1$n
        ip neighbour add fd0$n::2 lladdr 02:00:00:00:00:01 dev a$n
      done
      ip address add fd02::1/128 dev lo
      ip route add fd08::/64 via fd01::2
      /sbin/tc qdisc add dev a0 root tbf rate 1mbit burst 32 limit 1m)"),
            0);
  RecordingPort server(
      {.bind_endpoint = {}, .interface_name = "a0", .extra_interface_names = {"a1"}});
  Endpoint source{parse_address(client).value()};
  EXPECT_TRUE(server.transport.get_local_addresses().record_arrival(
      {parse_address(address).value(), find_interface_index(interface_name)}, source));
  return server.poll_until([&] {
    server.send_packet(source, 1);
    return !server.transmit_times.empty();
  });
}

TEST(TransportDeathTest, Ipv6ReplyLeavesOnItsInterfaceAlthoughAnotherRouteIsPreferred) {
  expect_success_in_namespace([] { EXPECT_TRUE(is_reply_sent_on_a1("fd09::5", "fd01::1", "a1")); });
}

TEST(TransportDeathTest, Ipv6ReplyTakesAnotherInterfaceIfItsOwnHasNoRoute) {
  expect_success_in_namespace([] { EXPECT_TRUE(is_reply_sent_on_a1("fd08::5", "fd00::1", "a0")); });
}

// See journal/bugs/ipv6-reply-follows-preferred-route.md.
TEST(TransportDeathTest, KnownFailureIpv6ReplyFromAnAddressOnLoopbackTakesThePreferredRoute) {
  expect_success_in_namespace([] {
    const bool is_sent_on_a1 = is_reply_sent_on_a1("fd09::5", "fd02::1", "a1");
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_sent_on_a1), "is_sent_on_a1");
  });
}

TEST_F(TransportTest, FailedSendReleasesItsTimestampSlot) {
  RecordingPort port(
      {.bind_endpoint = make_loopback_endpoint(4), .transmit_timestamp_slot_count = 1});
  Endpoint broadcast = receiver.endpoint;
  std::fill_n(&broadcast.address[13], 3, 255);
  for (TimestampToken token = 1; token <= 20; ++token) {
    port.send_packet(broadcast, 1000 + token);
    port.send_packet(receiver.endpoint, token);
  }
  port.transport.poll_sockets();
  EXPECT_EQ(port.transport.get_counters().requested_transmit_timestamp_count, 20);
}

TEST_F(TransportTest, JoinsFollowUpToTheDelayRespOfItsClient) {
  expect_separate_general_datagrams(sender, receiver);
}

TEST_F(TransportTest, SendsJoinedMessagesSeparatelyIfSegmentationFails) {
  set_socket_option(sender.transport.get_sockets().get_descriptor(Channel::kGeneral), SOL_SOCKET,
                    SO_NO_CHECK, 1, "SO_NO_CHECK");
  expect_separate_general_datagrams(sender, receiver);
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
  sender.loop.run_for(kMaxBacklogAge + 5ms);
  receiver.transport.poll_sockets();
  EXPECT_EQ(receiver.transport.get_counters().shed_request_count, 0);

  receiver.packet_callback = [] {};
  receiver.packets.clear();
  sender.send_packet(receiver.endpoint, kSync);
  sender.transport.flush_packets();
  sender.loop.run_for(kMaxBacklogAge + 5ms);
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
  port.transport.poll_sockets();  // Loopback stamps during the send, so one poll sends them all.
  EXPECT_EQ(port.transport.get_counters().requested_transmit_timestamp_count, 20);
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

TEST_F(TransportTest, WakesForATimeoutWithinALongPollInterval) {
  RecordingPort port({.bind_endpoint = make_loopback_endpoint(4), .poll_interval = 50ms});
  port.transport.poll_sockets();
  port.next_timeout = port.transport.get_next_poll_time() - 50ms + to_period(kMinTimingLogInterval);
  port.next_schedule_time = port.next_timeout;
  EXPECT_EQ(port.transport.get_next_poll_time(), port.next_timeout);
}

TEST_F(TransportTest, KeepsALongPollIntervalWithAPendingReply) {
  RecordingPort port({.bind_endpoint = make_loopback_endpoint(4), .poll_interval = 50ms});
  port.transport.poll_sockets();
  const MonotonicTime expected_time = port.transport.get_next_poll_time();
  port.next_timeout = expected_time - 49ms;
  EXPECT_EQ(port.transport.get_next_poll_time(), expected_time);
}

}  // namespace
}  // namespace synctree
