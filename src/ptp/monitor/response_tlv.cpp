#include "ptp/monitor/response_tlv.hpp"

#include <cmath>

#include "ptp/wire/data_set_codec.hpp"
#include "ptp/wire/field_codec.hpp"

namespace synctree {
namespace {

// IEEE 1588-2019 table 3.
constexpr std::uint16_t kIpv4Protocol = 1;
constexpr std::uint16_t kIpv6Protocol = 2;
constexpr std::size_t kIpv4Size = 4;
constexpr IpAddress kIpv4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF};
constexpr std::size_t kParentStatisticsSize = 8;
constexpr std::array<std::uint8_t, 10> kUnknownLastSyncTime{};

void write_address(ByteWriter& writer, const IpAddress& address) {
  const bool is_ipv4 = std::equal(address.begin(), address.end() - kIpv4Size, kIpv4Prefix.begin());
  const auto bytes = std::span(address).last(is_ipv4 ? kIpv4Size : address.size());
  writer.write(is_ipv4 ? kIpv4Protocol : kIpv6Protocol);
  writer.write(static_cast<std::uint16_t>(bytes.size()));
  writer.write_bytes(bytes);
}

IpAddress read_address(ByteReader& reader) {
  reader.read<std::uint16_t>();  // The size implies the protocol.
  const auto bytes = reader.read_bytes(reader.read<std::uint16_t>());
  if (bytes.size() != kIpv4Size && bytes.size() != sizeof(IpAddress)) return {};
  IpAddress address = kIpv4Prefix;
  std::ranges::copy_backward(bytes, address.end());
  return address;
}

double read_time_interval_ns(ByteReader& reader) {
  return std::ldexp(static_cast<double>(reader.read<std::int64_t>()), -16);
}

}  // namespace

MonitorResponseBytes encode_monitor_response(const MonitorResponse& response) {
  MonitorResponseBytes bytes(kMaxMonitorResponseSize);
  ByteWriter writer({bytes.data(), bytes.size()});
  writer.write(response.port_state);
  writer.write<std::uint8_t>(0);
  write_address(writer, response.parent_address);
  layout::write_parent_data_set(writer, response.parent_port, response.grandmaster);
  writer.write(response.grandmaster.steps_removed);
  layout::write_time_interval(writer, response.offset_ns);
  layout::write_time_interval(writer, response.mean_path_delay_ns);
  layout::write_time_properties(writer, response.grandmaster.time_properties);
  writer.write_bytes(kUnknownLastSyncTime);
  bytes.resize(writer.get_written_bytes().size());
  return bytes;
}

std::optional<MonitorResponse> decode_monitor_response(std::span<const std::uint8_t> value) {
  ByteReader reader(value);
  MonitorResponse response{.port_state = reader.read<std::uint8_t>()};
  reader.read_bytes(1);
  response.parent_address = read_address(reader);
  response.parent_port = {reader.read<ClockIdentity>(), reader.read<std::uint16_t>()};
  reader.read_bytes(kParentStatisticsSize);
  GrandmasterData& grandmaster = response.grandmaster;
  layout::read_clock_attributes(reader, grandmaster);
  grandmaster.steps_removed = reader.read<std::uint16_t>();
  response.offset_ns = read_time_interval_ns(reader);
  response.mean_path_delay_ns = read_time_interval_ns(reader);
  grandmaster.time_properties.current_utc_offset = reader.read<std::int16_t>();
  layout::unpack_time_flags(reader.read<std::uint8_t>(), grandmaster.time_properties);
  grandmaster.time_properties.time_source = reader.read<std::uint8_t>();
  return reader.is_valid() ? std::optional(response) : std::nullopt;
}

}  // namespace synctree
