#include "telemetry/report_store.hpp"

#include <algorithm>

#include "core/endpoint_hash.hpp"
#include "ptp/wire/byte_stream.hpp"

namespace synctree {
namespace {

constexpr std::string_view kTableHeader = "synctree reports 1\n";
constexpr std::size_t kRowHeaderSize = 21;

bool is_expired(const StoredReport& report, MonotonicTime now) {
  return now - report.sections[kStateSectionIndex].receive_time >= kReportRetention;
}

void append_row(std::string& table, const IpAddress& address, const StoredSection& section,
                MonotonicTime now) {
  std::array<std::uint8_t, kRowHeaderSize> header{};
  ByteWriter writer(header);
  const Duration age = std::clamp(now - section.receive_time, 0ns, Duration{24h});
  writer.write_bytes(address);
  writer.write(static_cast<std::uint32_t>(age / 1ms));
  writer.write(static_cast<std::uint8_t>(section.bytes.size()));
  for (const std::span<const std::uint8_t> bytes :
       {std::span<const std::uint8_t>(header), std::span(section.bytes)}) {
    table.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
}

}  // namespace

void ReportStore::add_section(MonotonicTime now, const IpAddress& address, ClockIdentity identity,
                              std::span<const std::uint8_t> section) {
  const auto header = decode_header(section);
  if (!header) return;
  const bool is_state = header->index == kStateSectionIndex;
  if (is_state && !decode_state(section)) return;
  Shard& shard = shards_[EndpointHash{}({.address = address}) % kShardCount];
  const std::unique_lock lock(shard.mutex, std::try_to_lock);
  if (!lock) return;
  auto entry = shard.reports.find({address, identity});
  if (entry == shard.reports.end()) {
    if (now >= shard.next_expiry_time) {
      std::erase_if(shard.reports, [&](const auto& item) { return is_expired(item.second, now); });
      shard.next_expiry_time = now + kMaxReportAge;
    }
    if (shard.reports.size() >= kMaxShardSize) return;
    const StoredReport report{address, identity, {{.receive_time = now}}};
    entry = shard.reports.emplace(std::pair{address, identity}, report).first;
  }
  auto& sections = entry->second.sections;
  if (sections.size() <= header->index) sections.resize(header->index + 1);
  StoredSection& stored = sections[header->index];
  stored.bytes.assign(section.begin(), section.end());
  stored.generation = header->generation;
  stored.receive_time = now;
}

void ReportStore::visit_reports(MonotonicTime now,
                                const std::function<void(const StoredReport&)>& visitor) const {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (const auto& [key, report] : shard.reports) {
      if (!report.sections[kStateSectionIndex].bytes.empty() && !is_expired(report, now))
        visitor(report);
    }
  }
}

void ReportStore::set_own_sections(MonotonicTime now, std::vector<Section> sections) {
  const std::scoped_lock lock(own_mutex_);
  own_sections_.clear();
  for (Section& section : sections) own_sections_.push_back({std::move(section), 0, now});
}

std::vector<StoredSection> ReportStore::get_own_sections() const {
  const std::scoped_lock lock(own_mutex_);
  return own_sections_;
}

std::string format_report_table(const ReportStore& store, MonotonicTime now,
                                bool includes_details) {
  std::string table(kTableHeader);
  store.visit_reports(now, [&](const StoredReport& report) {
    const std::uint32_t generation = report.sections[kStateSectionIndex].generation;
    for (std::size_t index = 0; const StoredSection& section : report.sections) {
      const bool is_included =
          index < kFirstClientSectionIndex
              ? section.generation == generation &&
                    (index == kStateSectionIndex || includes_details)
              : !includes_details && now - section.receive_time < kMaxReportAge;
      if (is_included && !section.bytes.empty()) append_row(table, report.address, section, now);
      ++index;
    }
  });
  if (!includes_details) {
    for (const StoredSection& section : store.get_own_sections())
      append_row(table, {}, section, now);
  }
  return table;
}

}  // namespace synctree
