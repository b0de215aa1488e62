#include "synctreectl/oran_sync.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/text_format.hpp"

namespace synctree {
namespace {

constexpr double kMaxDecimalNs = 9e15;  // A decimal64 with three fraction digits.

std::string format_hexadecimal_identity(const Json& identity) {
  return fmt::format("0x{:016x}", parse_identity(identity.get<std::string>()).value_or(0));
}

const char* select_source_state(const Json& source) {
  if (source.at("condition") == "no_response") return "DISABLED";
  if (source.at("active") == true) return "PARENT";
  return source.at("condition") == "usable" ? "OK" : "NOK";
}

Json encode_source(const Json& source, std::size_t source_number) {
  Json result{{"local-port-number", source_number}, {"state", select_source_state(source)}};
  if (source.at("identity").is_null() || source.at("grandmaster").is_null()) return result;
  result["source-clock-identity"] = format_hexadecimal_identity(source.at("identity"));
  result["grandmaster-clock-identity"] = format_hexadecimal_identity(source.at("grandmaster"));
  for (const auto& [leaf, pointer] : {std::pair{"leap61", "/flags/leap61"},
                                      {"leap59", "/flags/leap59"},
                                      {"current-utc-offset-valid", "/flags/utc_offset_valid"},
                                      {"ptp-timescale", "/flags/ptp_timescale"},
                                      {"time-traceable", "/flags/time_traceable"},
                                      {"frequency-traceable", "/flags/frequency_traceable"},
                                      {"current-utc-offset", "/utc_offset_s"},
                                      {"priority1", "/priority1"},
                                      {"priority2", "/priority2"},
                                      {"clock-class", "/clock_class"},
                                      {"clock-accuracy", "/clock_accuracy"},
                                      {"offset-scaled-log-variance", "/offset_scaled_log_variance"},
                                      {"steps-removed", "/steps_removed"},
                                      {"time-source", "/time_source"}}) {
    result[leaf] = source.at(Json::json_pointer(pointer));
  }
  return result;
}

Json encode_sync_status(const Json& status) {
  const Json& state = status.at("state");
  Json result{{"sync-state", state == "locked"     ? "LOCKED"
                             : state == "holdover" ? "HOLDOVER"
                                                   : "FREERUN"}};
  if (const Json& bound_ns = status.at("bound_ns"); !bound_ns.is_null())
    result["time-error"] = fmt::format("{:.1f}", std::min(bound_ns.get<double>(), kMaxDecimalNs));
  Json& types = result["supported-reference-types"] = Json::array();
  if (!status.at("sources").empty()) types.push_back({{"item", "PTP"}});
  if (types.empty() || !status.at("local_reference").empty()) types.push_back({{"item", "GNSS"}});
  return result;
}

Json encode_ptp_status(const Json& status) {
  const bool is_locked = status.at("state") == "locked" && !status.at("parent").is_null();
  Json result{{"lock-state", is_locked ? "LOCKED" : "UNLOCKED"},
              {"clock-class", status.at("clock_class")},
              {"clock-identity", format_hexadecimal_identity(status.at("identity"))},
              {"partial-timing-supported", true}};
  for (std::size_t source_number = 0; const Json& source : status.at("sources"))
    result["sources"].push_back(encode_source(source, ++source_number));
  return result;
}

}  // namespace

Json encode_oran_sync(const Json& status) {
  return {{"o-ran-sync:sync",
           {{"sync-status", encode_sync_status(status)},
            {"sync-capability", {{"boundary-clock-supported", true}}},
            {"ptp-status", encode_ptp_status(status)}}}};
}

}  // namespace synctree
