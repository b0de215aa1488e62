#include <gmock/gmock.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>

#include <thread>

#include "tests/lab_device/device_fixture.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kFloor = 50ms;

/// Every PHC reads true time, and each packet takes `kFloor`.
TestScenario make_ideal_scenario(const std::string& settings = "", const std::string& link = "") {
  return {
      .settings = "initial_offset_ns = [0, 0]\ntimestamp_quantum_ns = 1\ntimestamp_noise_ns = 0\n" +
                  settings,
      .link = fmt::format("floor_ns = [{0}, {0}]\n{1}", kFloor.count(), link)};
}

/// Returns the least difference between the receive and transmit timestamps of several packets.
Duration measure_min_delay() {
  const EventSocket sender(kFirstRelayNode);
  const EventSocket receiver(kSecondRelayNode);
  Duration min_delay = kNever;
  for (int index = 0; index < 8; ++index) {
    sender.send_payload(kSecondRelayNode, "payload");
    min_delay = std::min(min_delay, receiver.receive_message().value().hardware_time -
                                        sender.receive_message(MSG_ERRQUEUE).value().hardware_time);
  }
  return min_delay;
}

bool wait_with_poll(int descriptor, int timeout_ms) {
  pollfd entry{descriptor, POLLIN};
  return ::poll(&entry, 1, timeout_ms) == 1 && entry.revents == POLLIN;
}

bool wait_with_select(int descriptor, int timeout_ms) {
  fd_set descriptors{};
  FD_SET(descriptor, &descriptors);
  timeval timeout{timeout_ms / 1000, timeout_ms % 1000 * 1000};
  return ::select(descriptor + 1, &descriptors, nullptr, nullptr, &timeout) == 1 &&
         FD_ISSET(descriptor, &descriptors);
}

bool wait_with_epoll(int descriptor, int timeout_ms) {
  const FileDescriptor instance(::epoll_create1(0));
  epoll_event event{EPOLLIN, {.fd = descriptor}};
  ::epoll_ctl(instance.get(), EPOLL_CTL_ADD, descriptor, &event);
  event = {};
  return ::epoll_wait(instance.get(), &event, 1, timeout_ms) == 1 && event.data.fd == descriptor;
}

std::vector<std::uint32_t> list_timestamp_ids(const EventSocket& socket) {
  std::vector<std::uint32_t> ids;
  while (const auto message = socket.receive_message(MSG_ERRQUEUE)) {
    ids.push_back(message->packet_id);
  }
  return ids;
}

TEST(Link, HardwareTimestampsDifferByTheModelledDelay) {
  if (!enter_device_process(make_ideal_scenario())) return;
  EXPECT_EQ(measure_min_delay(), kFloor);
}

TEST(Link, KernelTimestampsAddTheLoopbackDelay) {
  if (!enter_device_process(make_ideal_scenario("timestamping = 'kernel'"))) return;
  const Duration delay = measure_min_delay();
  EXPECT_GT(delay, kFloor);
  EXPECT_LT(delay, kFloor + 5ms);
}

TEST(Link, SlowHostAddsDelay) {
  TestScenario scenario = make_ideal_scenario();
  scenario.link = "floor_ns = [1, 1]";
  if (!enter_device_process(scenario)) return;
  EXPECT_GT(measure_min_delay(), 1ns);
}

TEST(Link, HostClockStepNeitherShortensADelayNorHoldsAPacket) {
  if (!enter_device_process(make_ideal_scenario())) return;
  for (const Duration shift : {-1h, 1h}) {
    shift_kernel_timestamps(shift);
    EXPECT_EQ(measure_min_delay(), kFloor);
  }
}

TEST(Link, SocketIsReadableOnlyFromTheArrivalTime) {
  if (!enter_device_process(make_ideal_scenario())) return;
  const EventSocket sender(kFirstRelayNode);
  const EventSocket receiver(kSecondRelayNode);
  for (const auto wait_for_input : {wait_with_poll, wait_with_select, wait_with_epoll}) {
    EXPECT_FALSE(wait_for_input(receiver.get_descriptor(), 10));
    const ScenarioTime send_time = read_scenario_time();
    sender.send_payload(kSecondRelayNode, "payload");
    EXPECT_TRUE(wait_for_input(receiver.get_descriptor(), 100'000));
    EXPECT_GE(read_scenario_time(), send_time + kFloor);
    EXPECT_TRUE(receiver.receive_message(MSG_DONTWAIT));
  }
}

TEST(Link, WaitEndsForPacketThatIsSentLater) {
  if (!enter_device_process(make_ideal_scenario())) return;
  const EventSocket receiver(kSecondRelayNode);
  const std::jthread sender([] {
    std::this_thread::sleep_for(50ms);
    EventSocket(kFirstRelayNode).send_payload(kSecondRelayNode, "payload");
  });
  ASSERT_TRUE(wait_with_poll(receiver.get_descriptor(), -1));
  const sockaddr_in source = receiver.receive_message(MSG_DONTWAIT).value().source;
  EXPECT_EQ(source.sin_addr.s_addr, make_event_address(kFirstRelayNode).sin_addr.s_addr);
  EXPECT_EQ(ntohs(source.sin_port), 319);
}

TEST(Link, JitterReordersPacketsByArrivalTime) {
  const char* jitter = "jitter_up = { model = 'uniform', range_ns = [0, 100_000_000] }";
  if (!enter_device_process(make_ideal_scenario("", jitter))) return;
  const EventSocket sender(kFirstRelayNode);
  const EventSocket receiver(kSecondRelayNode);
  const std::string sent = "abcdefghijklmnopqrstuvwxyz";
  for (const char letter : sent) sender.send_payload(kSecondRelayNode, {letter});
  std::string received;
  std::vector<Duration> timestamps;
  while (received.size() < sent.size()) {
    const ReceivedMessage message = receiver.receive_message().value();
    received += message.payload;
    timestamps.push_back(message.hardware_time);
  }
  EXPECT_NE(received, sent);
  EXPECT_TRUE(std::ranges::is_permutation(received, sent));
  EXPECT_TRUE(std::ranges::is_sorted(timestamps));
}

TEST(Link, OneWayPartitionKeepsTheOtherDirection) {
  TestScenario scenario = make_ideal_scenario("", "duplicate = 1");
  scenario.events = "{ at_s = 0, action = 'partition', nodes = ['first'], direction = 'out' }";
  if (!enter_device_process(scenario)) return;
  const EventSocket first(kFirstRelayNode);
  const EventSocket second(kSecondRelayNode);
  first.send_payload(kSecondRelayNode, "dropped");
  second.send_payload(kFirstRelayNode, "duplicated");
  EXPECT_EQ(first.receive_message().value().payload, "duplicated");
  EXPECT_EQ(first.receive_message().value().payload, "duplicated");
  EXPECT_FALSE(second.receive_message(MSG_DONTWAIT));
}

TEST(TransmitTimestamps, BusySlotLosesTheTimestampButConsumesItsId) {
  const char* settings = "transmit_timestamp_slots = 1\ntransmit_timestamp_delay_ns = [1e9, 1e9]";
  if (!enter_device_process(make_ideal_scenario(settings))) return;
  const EventSocket sender(kFirstRelayNode);
  for (const std::uint32_t expected_id : {0, 3}) {
    const ScenarioTime send_time = read_scenario_time();
    for (int index = 0; index < 3; ++index) sender.send_payload(kSecondRelayNode, "payload");
    // As in the kernel, a packet without a slot gets its software timestamp at once.
    EXPECT_THAT(list_timestamp_ids(sender), testing::ElementsAre(expected_id + 1, expected_id + 2));
    pollfd entry{sender.get_descriptor()};
    ASSERT_EQ(::poll(&entry, 1, -1), 1);
    EXPECT_EQ(entry.revents, POLLERR);
    EXPECT_GE(read_scenario_time(), send_time + 1s);
    EXPECT_THAT(list_timestamp_ids(sender), testing::ElementsAre(expected_id));
  }
}

TEST(TransmitTimestamps, LossAffectsTimestampsButNotPackets) {
  if (!enter_device_process(make_ideal_scenario("transmit_timestamp_loss = 0.5"))) return;
  const EventSocket sender(kFirstRelayNode);
  const EventSocket receiver(kSecondRelayNode);
  constexpr int kPacketCount = 100;
  for (int index = 0; index < kPacketCount; ++index) sender.send_payload(kSecondRelayNode, "x");
  for (int index = 0; index < kPacketCount; ++index) EXPECT_TRUE(receiver.receive_message());
  EXPECT_NEAR(list_timestamp_ids(sender).size(), 50, 20);
}

}  // namespace
}  // namespace synctree::lab
