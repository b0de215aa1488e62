#include "linux/udp/steering_program.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "core/text_format.hpp"
#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/port_sockets.hpp"
#include "loopback.hpp"

namespace synctree {
namespace {

constexpr std::uint32_t kWorkerCount = 3;
constexpr std::size_t kClientCount = 60;
constexpr std::size_t kParentCount = 6;

void send_datagram(const IpAddress& source_address, const Endpoint& server, Channel channel) {
  const sa_family_t family = get_address_family(source_address);
  const FileDescriptor socket(::socket(family, SOCK_DGRAM, 0));
  // IPv6 has only one loopback address.
  set_socket_option(socket.get(), SOL_IP, IP_FREEBIND, 1, "IP_FREEBIND");
  const auto source = SocketAddress::create(family, {source_address, 0}, Channel::kEvent);
  const auto destination = SocketAddress::create(family, server, channel);
  check_system_call(::bind(socket.get(), &source.generic, source.get_size()), "bind");
  check_system_call(::sendto(socket.get(), "", 1, 0, &destination.generic, destination.get_size()),
                    "sendto");
}

/// The clients' addresses differ from `base_address` in the byte at `byte_index`.
void expect_steering(const Endpoint& server, IpAddress base_address, std::size_t byte_index) {
  std::vector<IpAddress> addresses(kClientCount, base_address);
  for (std::size_t index = 0; index < kClientCount; ++index)
    addresses[index].at(byte_index) = static_cast<std::uint8_t>(10 + index);
  const auto parents = std::span(addresses).first(kParentCount);
  std::vector<PortSockets> workers;
  for (std::uint32_t index = 0; index < kWorkerCount; ++index) {
    workers.emplace_back(RuntimeConfig{.bind_endpoint = server, .worker_count = kWorkerCount},
                         Role::kRelay, index);
  }
  workers[0].attach_steering_program(build_steering_program(kWorkerCount, parents));

  EventLoop loop;
  ReceiveBatch& batch = loop.get_packet_buffers().receive_batch;
  const auto find_worker = [&](const IpAddress& address, Channel channel) {
    send_datagram(address, server, channel);
    auto worker = workers.end();
    EXPECT_TRUE(wait_until(loop, [&] {
      worker = std::ranges::find_if(workers, [&](const PortSockets& sockets) {
        return batch.receive_messages(sockets.get_descriptor(channel)) > 0;
      });
      return worker != workers.end();
    }));
    return worker - workers.begin();
  };
  std::map<std::ptrdiff_t, std::size_t> client_counts;
  for (const IpAddress& address : addresses) {
    const auto worker_index = find_worker(address, Channel::kEvent);
    EXPECT_EQ(find_worker(address, Channel::kGeneral), worker_index);
    ++client_counts[worker_index];
  }
  for (std::uint32_t index = 0; index < kWorkerCount; ++index) EXPECT_GE(client_counts[index], 15);
  for (const IpAddress& parent : parents) EXPECT_EQ(find_worker(parent, Channel::kEvent), 0);
}

TEST(SteeringProgramTest, SteersIpv4ClientsByAddressAndParentsToTheFirstWorker) {
  const Endpoint server = make_loopback_endpoint(1);
  expect_steering(server, server.address, 15);
}

TEST(SteeringProgramTest, SteersIpv6ClientsByEachWordOfTheAddress) {
  const Endpoint server{parse_address("::1").value(), make_loopback_endpoint(1).event_port};
  for (const std::size_t byte_index : {3, 7, 11, 15}) {
    SCOPED_TRACE(byte_index);
    expect_steering(server, parse_address("fd00::1").value(), byte_index);
  }
}

}  // namespace
}  // namespace synctree
