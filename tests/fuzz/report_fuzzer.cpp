// Fuzzes a server's store of reports, and all that it exports from them.
#include <nlohmann/json.hpp>

#include "daemon/metrics/report_summary.hpp"
#include "ptp/wire/byte_stream.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  synctree::ReportStore store;
  synctree::MonotonicTime now;
  for (synctree::ByteReader reader({data, size}); reader.get_remaining_size() > 0;) {
    now += std::chrono::seconds{reader.read<std::uint8_t>()};
    const synctree::IpAddress address{reader.read<std::uint8_t>()};
    store.add_section(now, address, 1, reader.read_bytes(reader.read<std::uint8_t>()));
  }
  const std::string table = synctree::format_report_table(store, now, true);
  const std::string summary = synctree::summarize_reports(store, now).dump();
  return table.empty() || summary.empty() ? -1 : 0;
}
