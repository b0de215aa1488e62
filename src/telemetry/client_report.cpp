#include "telemetry/client_report.hpp"

#include "ptp/wire/layout.hpp"

namespace synctree {
namespace {

constexpr std::size_t kEntrySize = 20;

void write_client(ByteWriter& writer, const MonitoredClient& client) {
  const ClientMeasurement measurement = client.measurement.value_or(ClientMeasurement{});
  const auto error_ns = static_cast<float>(measurement.error_ns);
  writer.write(compute_address_checksum(client.address));
  writer.write(
      layout::pack_flags(client.is_active, client.is_standby, client.measurement.has_value()));
  writer.write(measurement.port_state);
  writer.write(measurement.clock_class);
  writer.write<std::uint8_t>(0);
  writer.write(error_ns);
  writer.write(
      round_up_to_float(measurement.error_bound_ns + std::abs(measurement.error_ns - error_ns)));
  writer.write(static_cast<float>(measurement.confirmed_error_ns));
}

}  // namespace

std::vector<Section> encode_client_sections(std::span<const MonitoredClient> clients) {
  std::vector<Section> sections;
  while (!clients.empty()) {
    std::array<std::uint8_t, kClientsPerSection * kEntrySize> body{};
    ByteWriter writer(body);
    const std::size_t count = std::min(clients.size(), kClientsPerSection);
    for (const MonitoredClient& client : clients.first(count)) write_client(writer, client);
    clients = clients.subspan(count);
    const std::size_t index = kFirstClientSectionIndex + sections.size() % kMaxClientSectionCount;
    sections.push_back(
        make_section({static_cast<std::uint8_t>(index)}, writer.get_written_bytes()));
  }
  return sections;
}

}  // namespace synctree
