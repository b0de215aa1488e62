// Fuzzes Node::handle_packet by editing the traffic of a grandmaster, a relay and a radio. Random
// packets would almost never match an outstanding request, and so would not reach the estimator.
// Node::handle_frame likewise gets the edited frames of two servers on a G.8275.1 client port.
#include <fmt/core.h>
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "tests/node/ethernet_link.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::test {
namespace {

constexpr int kMaxEditCount = 12;
constexpr Duration kMaxRunDuration = 8s;
/// Nodes lock on their first samples, before they have learned a delay floor.
constexpr double kPhaseBudgetNs = 1e6;

/// Adds `addends` to the bytes at `offset` in a run of packets.
struct PacketEdit {
  explicit PacketEdit(FuzzedDataProvider& input)
      : source(make_endpoint(input.ConsumeIntegralInRange(0, 2))),
        type(input.PickValueInArray({MessageType::kSync, MessageType::kDelayReq,
                                     MessageType::kFollowUp, MessageType::kDelayResp,
                                     MessageType::kAnnounce, MessageType::kSignaling})),
        offset(input.ConsumeIntegral<std::uint8_t>()),
        first_index(input.ConsumeIntegralInRange(0, type >= MessageType::kAnnounce ? 7 : 127)),
        packet_count(1 << input.ConsumeIntegralInRange(0, 8)),
        addends(input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(1, 8))) {}

  void edit_packet(InFlightPacket& packet) {
    if (packet.source != source || MessageType{packet.payload[0]} != type) return;
    const int index = match_count++;
    if (index < first_index || index >= first_index + packet_count) return;
    for (std::size_t position = 0; position < addends.size(); ++position) {
      packet.payload[(offset + position) % packet.payload.size()] += addends[position];
    }
  }

  Endpoint source;
  MessageType type;
  std::size_t offset;
  int first_index;
  int packet_count;
  samples::Bytes addends;
  int match_count = 0;
};

std::vector<PacketEdit> read_edits(FuzzedDataProvider& input) {
  std::vector<PacketEdit> edits;
  while (input.remaining_bytes() > 0 && edits.size() < kMaxEditCount) edits.emplace_back(input);
  return edits;
}

/// Makes the receiver of `packet` answer as a third-party server does.
void remove_session(InFlightPacket& packet) {
  Message message;
  if (!decode_message(packet.payload, message)) std::abort();
  message.session.reset();
  packet.payload = samples::encode_bytes(message);
}

/// Aborts if a clock that has locked steps, or slews too fast, between two 1 ms network steps.
class ClockMonitor {
 public:
  void check_clock(const TestNetwork::Host& host) {
    const OscillatorTime now = host.read_clocks().oscillator;
    if (now >= newest_record_.activation_time) active_record_ = newest_record_;
    newest_record_ = host.record.value_or(ClockRecord{});
    const ClockReading reading = active_record_.compute_reading(now);
    const Duration slew = reading.time - previous_.time - 1ms;
    const bool had_locked = previous_.state != ClockState::kFreeRunning;
    if (!(reading.bound_ns >= 0) || (had_locked && std::chrono::abs(slew) > kMaxSlewPerStep)) {
      fmt::print(stderr, "host {}: slew {} ns, bound {} ns\n", host.index, slew.count(),
                 reading.bound_ns);
      std::abort();
    }
    previous_ = reading;
  }

 private:
  static constexpr Duration kMaxSlewPerStep = 108ns;  // The promise: 100 ppm and 8 ns.

  ClockRecord newest_record_;
  ClockRecord active_record_;
  ClockReading previous_;
};

void fuzz_nodes(FuzzedDataProvider& input) {
  TestNetwork network;
  const std::array hosts{&network.add_host(Role::kGrandmaster),
                         &network.add_host(Role::kRelay, {0}),
                         &network.add_host(Role::kRadio, {1, 0})};
  for (auto* host : hosts) {
    host->config.phase_budget_ns = kPhaseBudgetNs;
    for (ParentConfig& parent : host->config.parents) parent.short_exchange = !input.ConsumeBool();
    host->start_node();
  }
  const bool has_third_party = input.ConsumeBool();
  const Duration duration = kMaxRunDuration / input.ConsumeIntegralInRange(1, 4);
  std::vector<PacketEdit> edits = read_edits(input);

  network.packet_filter = [&](InFlightPacket& packet) {
    if (has_third_party && packet.destination == make_endpoint(0)) remove_session(packet);
    for (PacketEdit& edit : edits) edit.edit_packet(packet);
    return true;
  };
  std::array<ClockMonitor, hosts.size()> monitors;
  network.run_until(
      [&] {
        for (const auto* host : hosts) monitors.at(host->index).check_clock(*host);
        return false;
      },
      duration);
  for (const auto* host : hosts) std::ignore = host->get_status();
}

void fuzz_client_port(FuzzedDataProvider& input) {
  EthernetLinkHarness link;
  link.servers = {{.identity = 1, .is_two_step = input.ConsumeBool()}, {.identity = 2}};
  link.host.config.phase_budget_ns = kPhaseBudgetNs;
  link.host.start_node();
  std::vector<PacketEdit> edits = read_edits(input);
  link.edit_packet = [&](InFlightPacket& packet) {
    for (PacketEdit& edit : edits) edit.edit_packet(packet);
  };
  ClockMonitor monitor;
  link.run_for(kMaxRunDuration, [&] { monitor.check_clock(link.host); });
  std::ignore = link.host.get_status();
}

}  // namespace
}  // namespace synctree::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  synctree::test::fuzz_nodes(input);
  FuzzedDataProvider port_input(data, size);
  synctree::test::fuzz_client_port(port_input);
  return 0;
}
