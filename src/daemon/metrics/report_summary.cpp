#include "daemon/metrics/report_summary.hpp"

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "core/text_format.hpp"

namespace synctree {
namespace {

/// Limits the series that an outage of the whole network adds.
constexpr std::size_t kMaxExceptionCount = 8;

}  // namespace

Json summarize_reports(const ReportStore& store, MonotonicTime now) {
  std::map<std::string_view, std::uint32_t> counts{
      {"locked", 0}, {"holdover", 0}, {"free-running", 0}, {"stale", 0}};
  std::map<IpAddress, std::pair<std::string_view, std::string_view>> exceptions;
  std::optional<double> max_bound_ns;
  std::uint32_t address_checksum = 0;
  store.visit_reports(now, [&](const StoredReport& report) {
    const StoredSection& section = report.sections[kStateSectionIndex];
    const auto state = decode_state(section.bytes);
    if (!state || state->is_relay) return;
    const bool is_stale = now - section.receive_time >= kMaxReportAge;
    const std::string_view name = is_stale ? "stale" : to_string(state->state);
    ++counts[name];
    address_checksum += compute_address_checksum(report.address);
    if (!is_stale && std::isfinite(state->bound_ns))
      max_bound_ns = std::max<double>(max_bound_ns.value_or(0), state->bound_ns);
    if (!is_stale && state->state == ClockState::kLocked) return;
    exceptions[report.address] = {name, is_stale ? "" : get_condition_name(state->reason)};
    if (exceptions.size() > kMaxExceptionCount) exceptions.erase(std::prev(exceptions.end()));
  });
  Json summary{{"counts", Json::object()},
               {"max_bound_ns", max_bound_ns ? Json(*max_bound_ns) : Json()},
               {"address_checksum", address_checksum},
               {"exceptions", Json::array()}};
  for (const auto& [name, count] : counts) summary["counts"][std::string(name)] = count;
  for (const auto& [address, texts] : exceptions) {
    summary["exceptions"].push_back(
        {{"address", format_address(address)}, {"state", texts.first}, {"reason", texts.second}});
  }
  return summary;
}

}  // namespace synctree
