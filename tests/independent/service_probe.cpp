#include "service_probe.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/endian/conversion.hpp>
#include <span>

namespace audit {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;

constexpr std::uint64_t kRoundsPerRequest = 4;

// IEEE 1588-2019, clauses 13 and 16.1.
constexpr std::uint8_t kSync = 0x0;
constexpr std::uint8_t kFollowUp = 0x8;
constexpr std::uint8_t kSignaling = 0xC;
constexpr std::uint16_t kRequestTlv = 4;
constexpr std::uint16_t kGrantTlv = 5;
constexpr std::size_t kTlvOffset = 44;
constexpr std::size_t kDurationOffset = kTlvOffset + 6;
constexpr std::size_t kRequestSize = kDurationOffset + 4;

/// Returns a request for one Sync a second for 10 s.
std::array<std::uint8_t, kRequestSize> encode_request(std::uint16_t sequence_id) {
  std::array<std::uint8_t, kRequestSize> bytes{kSignaling, /*versionPTP=*/2};
  store_big_u16(&bytes[2], kRequestSize);
  bytes[4] = 44;                      // domainNumber
  bytes[6] = 0x04;                    // unicastFlag
  std::fill_n(&bytes[20], 10, 0x02);  // sourcePortIdentity
  store_big_u16(&bytes[30], sequence_id);
  bytes[33] = 0x7F;                   // logMessageInterval
  std::fill_n(&bytes[34], 10, 0xFF);  // targetPortIdentity
  store_big_u16(&bytes[kTlvOffset], kRequestTlv);
  store_big_u16(&bytes[kTlvOffset + 2], 6);
  store_big_u32(&bytes[kDurationOffset], 10);
  return bytes;
}

bool is_service(std::span<const std::uint8_t> packet) {
  if (packet.empty()) return false;
  const int message_type = packet[0] & 0xF;
  if (message_type == kSync || message_type == kFollowUp) return true;
  return message_type == kSignaling && packet.size() >= kRequestSize &&
         load_big_u16(&packet[kTlvOffset]) == kGrantTlv &&
         load_big_u32(&packet[kDurationOffset]) > 0;
}

}  // namespace

ServiceProbe::ServiceProbe(boost::asio::io_context& context, PageSet& pages,
                           const Udp::endpoint& event_endpoint, RelayPorts relay_ports,
                           const std::filesystem::path& output_path)
    : pages_(pages),
      address_(event_endpoint.address()),
      relay_ports_(std::move(relay_ports)),
      event_port_{0, {context, event_endpoint}},
      general_port_{1, {context, Udp::endpoint(address_, event_endpoint.port() + 1)}},
      readings_(output_path) {
  receive_packet(event_port_);
  receive_packet(general_port_);
}

void ServiceProbe::send_requests(std::uint64_t round_index) {
  if (round_index % kRoundsPerRequest != 0) return;
  readings_.flush_records();
  const auto request = encode_request(sequence_id_++);
  for (const auto& [event_port, node_index] : relay_ports_) {
    general_port_.socket.send_to(boost::asio::buffer(request),
                                 Udp::endpoint(address_, event_port + 1));
  }
}

void ServiceProbe::receive_packet(Port& port) {
  port.socket.async_receive_from(
      boost::asio::buffer(port.buffer), port.sender,
      [this, &port](boost::system::error_code error, std::size_t size) {
        const auto relay = relay_ports_.find(port.sender.port() - port.offset);
        if (!error && relay != relay_ports_.end() && is_service({port.buffer.data(), size})) {
          readings_.append_record(pages_.read_page(relay->second));
        }
        receive_packet(port);
      });
}

}  // namespace audit
