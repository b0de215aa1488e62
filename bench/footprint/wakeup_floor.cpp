// synctree-wakeup-floor: a radio's wake-ups, and optionally its system calls, without a node.
// Its CPU time is the least that a radio daemon can use on this machine.
#include <CLI/CLI.hpp>

#include "core/text_format.hpp"
#include "daemon/config/command_line.hpp"
#include "linux/loop/event_loop.hpp"
#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/port_sockets.hpp"

namespace synctree::bench {
namespace {

constexpr Duration kExchangePeriod = to_period(-4);
constexpr std::array<std::uint8_t, 44> kRequest{};

/// Reads the previous packet and its transmit timestamp, and sends the next to `endpoint`.
void exchange_packet(int socket, const Endpoint& endpoint, PacketBuffers& buffers) {
  buffers.receive_batch.receive_messages(socket, MSG_ERRQUEUE);
  buffers.receive_batch.receive_messages(socket);
  buffers.event_batch.clear();
  buffers.event_batch.append_message(SocketAddress::create(AF_INET, endpoint, Channel::kEvent),
                                     kRequest);
  check_system_call(buffers.event_batch.send_messages(socket, 0), "sendmmsg");
}

int run_command(int argc, char** argv) {
  std::string address;
  Endpoint endpoint;
  bool is_sleep_only = false;
  CLI::App app("Wakes 16 times a second and exchanges one stamped packet with itself.");
  app.add_option("--address", address, "Local address")->required()->check(CLI::ValidIPV4);
  app.add_option("--port", endpoint.event_port, "Local event port")->required();
  app.add_flag("--sleep-only", is_sleep_only, "Exchange no packets");
  app.callback([&] {
    endpoint.address = parse_address(address).value();

    const PortSockets sockets({.bind_endpoint = endpoint}, Role::kRadio);
    EventLoop loop;
    Timer timer(loop, [&] {
      if (is_sleep_only) return;
      exchange_packet(sockets.get_descriptor(Channel::kEvent), endpoint, loop.get_packet_buffers());
    });
    timer.set_period(kExchangePeriod);
    loop.run();
  });
  return run_command_line(app, argc, argv);
}

}  // namespace
}  // namespace synctree::bench

int main(int argc, char** argv) { return synctree::bench::run_command(argc, argv); }
