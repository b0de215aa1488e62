#include "synctreectl/text_output.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <nlohmann/json.hpp>
#include <vector>

#include "core/time.hpp"

namespace synctree {
namespace {

using Row = std::vector<std::string>;

/// `rows` is not empty, and its rows have equal sizes.
std::string format_table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size() - 1);
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text += row.back() + '\n';
  }
  return text;
}

/// An older daemon, which runs on after a package upgrade, omits the newer members.
std::string format_member(const Json& object, const char* key, int precision = 0) {
  const Json value = object.value(key, Json());
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number()) return fmt::format("{:.{}f}", value.get<double>(), precision);
  const auto& text = value.get_ref<const std::string&>();
  const auto is_control = [](unsigned char character) { return std::iscntrl(character) != 0; };
  return std::ranges::any_of(text, is_control) ? fmt::format("{:?}", text) : text;
}

std::string format_time(Duration time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%F %T}.{:09} TAI", fmt::gmtime(seconds.count()), (time - seconds).count());
}

std::string format_bound(const Json& status) {
  if (status.at("bound_ns").is_null()) return "none";
  return fmt::format("{} ns (budget {} ns)", format_member(status, "bound_ns"),
                     format_member(status, "phase_budget_ns"));
}

std::string format_utc_offset(const Json& status) {
  std::string text = format_member(status, "utc_offset_s") + " s";
  if (status.at("utc_offset_valid") == false) text += " (not valid)";
  if (const int leap_s = status.at("leap_s")) text += fmt::format(", {:+} s at midnight", leap_s);
  return text;
}

std::string format_authentication(const Json& status) {
  std::string mode = format_member(status, "authentication");
  if (status.value("active_key_id", Json()).is_null()) return mode;
  return fmt::format("{}, signs with key {}{}", mode, format_member(status, "active_key_id"),
                     mode == "permissive" ? ", accepts unauthenticated messages" : "");
}

std::string format_port_summary(const Json& ports) {
  const auto count_ports = [&](const char* key, bool value) {
    return std::ranges::count_if(ports, [&](const Json& port) { return port.at(key) == value; });
  };
  return fmt::format("{}: {} serving, {} without a link", ports.size(),
                     count_ports("serving", true), count_ports("link", false));
}

std::string format_survey_progress(const Json& source) {
  const Json ratio = source.value("survey_progress_ratio", Json());
  if (ratio == 1 && !source.value("cooling_allowance_ns", Json()).is_null()) return "capped";
  return ratio.is_null() ? "-" : fmt::format("{}%", static_cast<int>(100 * ratio.get<double>()));
}

}  // namespace

std::string format_state(const Json& status) {
  const std::string state = status.at("state");
  return status.at("reason").is_null() ? state
                                       : state + ": " + format_member(status, "reason_text");
}

std::string format_status(const Json& status) {
  std::vector<Row> rows{{"State", format_state(status)},
                        {"Time", format_time(Duration{status.at("time_ns").get<std::int64_t>()})},
                        {"Bound", format_bound(status)},
                        {"Assurance", format_member(status, "assurance")},
                        {"Frequency", format_member(status, "frequency_ppb", 1) + " ppb"},
                        {"UTC offset", format_utc_offset(status)},
                        {"Role", format_member(status, "role")},
                        {"Identity", format_member(status, "identity")},
                        {"Authentication", format_authentication(status)},
                        {"Parent", format_member(status, "parent")},
                        {"Grandmaster", format_member(status, "grandmaster")},
                        {"Clock class", format_member(status, "clock_class")},
                        {"Steps removed", format_member(status, "steps_removed")}};
  if (status.at("role") != "radio") {
    rows.push_back({"Serving", format_member(status, "serving")});
    rows.push_back({"Draining", format_member(status, "draining")});
    rows.push_back({"Clients", fmt::format("{} active, {} standby, limit {}",
                                           format_member(status, "active_client_count"),
                                           format_member(status, "standby_client_count"),
                                           format_member(status, "max_clients"))});
  }
  if (const Json ports = status.value("ethernet_ports", Json()); !ports.empty())
    rows.push_back({"Ethernet ports", format_port_summary(ports)});
  if (const Json reference = status.value("local_reference", Json()); !reference.empty())
    rows.push_back({"Local reference", format_member(reference, "condition")});
  if (const Json state = status.value("frequency_reference", Json()); state.is_string())
    rows.push_back({"SyncE", state.get<std::string>()});
  if (status.value("healthy_holdover", false))
    rows.push_back({"Reference", "lost; the grandmaster is within its healthy_holdover_ns"});
  if (status.at("disputed") == true) {
    rows.push_back({"Alarm",
                    "sources or the checkpoint contradict each other; if a falseticker is right, "
                    "run synctreectl adopt"});
  }
  const Json alarms = status.value("alarms", Json::object());
  for (const auto& alarm : alarms.items()) {
    rows.push_back({"Alarm", alarm.key() + ": " + format_member(alarms, alarm.key().c_str())});
  }
  return format_table(rows);
}

std::string format_sources(const Json& sources) {
  std::vector<Row> rows{{"NAME", "ADDRESS", "ACTIVE", "CONDITION", "GRANDMASTER", "CLASS",
                         "RATE_HZ", "OFFSET_NS", "BOUND_NS", "ROUND_TRIP_NS", "ASSURANCE", "SURVEY",
                         "DECLARE_NS", "FALSETICKER", "KEY"}};
  for (const Json& source : sources) {
    Row& row = rows.emplace_back();
    for (const char* key : {"name", "address", "active", "condition", "grandmaster", "clock_class",
                            "rate_hz", "offset_ns", "bound_ns", "round_trip_floor_ns"}) {
      row.push_back(format_member(source, key, std::string_view(key) == "rate_hz" ? 1 : 0));
    }
    row.insert(row.end(),
               {format_member(source, "assurance"), format_survey_progress(source),
                format_member(source, "round_trip_to_declare_ns"),
                format_member(source, "falseticker_reason"), format_member(source, "key_id")});
  }
  return format_table(rows);
}

std::string format_calibrations(const Json& sources) {
  std::string text;
  for (const Json& source : sources) {
    text += fmt::format("# [[parent]] {}", format_member(source, "name"));
    if (source.value("asymmetry_to_declare_ns", Json()).is_null()) {
      text += ": not calibrated; that needs max_asymmetry_change_ns and a narrower source\n";
      continue;
    }
    text += fmt::format(
        "\nmin_round_trip_ns = {:.0f}\ndelay_asymmetry_ns = {}\nmax_asymmetry_ns = {}\n",
        std::floor(source.at("assumed_round_trip_ns").get<double>()),
        format_member(source, "asymmetry_to_declare_ns"),
        format_member(source, "max_asymmetry_to_declare_ns"));
  }
  return text;
}

std::string format_ports(const Json& ports) {
  std::vector<Row> rows{{"INTERFACE", "ROLE", "NUMBER", "LINK", "CLASS", "CLIENTS", "MALFORMED",
                         "WRONG_DOMAIN", "RATE_LIMITED", "UNSTAMPED", "ACCURACY"}};
  for (const Json& port : ports) {
    Row& row = rows.emplace_back();
    for (const char* key :
         {"interface", "role", "port_number", "link", "clock_class", "client_count",
          "malformed_count", "wrong_domain_count", "rate_limited_count", "missing_timestamp_count"})
      row.push_back(format_member(port, key));
    const Json& accuracy = port.at("clock_accuracy");
    row.push_back(accuracy.is_null() ? "-" : fmt::format("{:#04x}", accuracy.get<int>()));
  }
  return format_table(rows);
}

std::string format_monitored_clients(const Json& clients) {
  std::vector<Row> rows{{"ADDRESS", "INTERFACE", "SERVICE", "ERROR_NS", "BOUND_NS", "CONFIRMED_NS",
                         "ROUND_TRIP_NS", "CLASS"}};
  for (const Json& client : clients) {
    Row& row = rows.emplace_back();
    for (const char* key : {"address", "interface", "service", "error_ns", "error_bound_ns",
                            "confirmed_error_ns", "round_trip_ns", "clock_class"})
      row.push_back(format_member(client, key));
  }
  return format_table(rows);
}

std::string format_neighbors(const Json& neighbors) {
  std::vector<Row> rows{{"NAME", "CONDITION", "BOUND_NS", "MIN_OFFSET_NS", "MAX_OFFSET_NS",
                         "COMMON_RELAY", "ASSURANCE", "IDENTITY"}};
  for (const Json& neighbor : neighbors) {
    Row& row = rows.emplace_back();
    for (const char* key : {"name", "condition", "bound_ns", "min_offset_ns", "max_offset_ns",
                            "common_relay", "assurance", "identity"})
      row.push_back(format_member(neighbor, key));
  }
  return format_table(rows);
}

std::string format_performance_records(const Json& records) {
  std::vector<Row> rows{{"INDEX", "AGE_S", "COMPLETE", "LOCKED_S", "MAX_BOUND_NS", "OFFSET_NS",
                         "MIN", "MAX", "STDDEV", "PATH_DELAY_NS", "MIN", "MAX", "STDDEV"}};
  for (const Json& record : records) {
    Row& row = rows.emplace_back();
    for (const char* key : {"index", "age_s", "complete", "locked_s", "max_bound_ns"})
      row.push_back(format_member(record, key));
    for (const char* name : {"offset_ns", "mean_path_delay_ns"}) {
      for (const char* key : {"average", "minimum", "maximum", "stddev"})
        row.push_back(format_member(record.at(name), key));
    }
  }
  return format_table(rows);
}

std::string format_clients(const Json& clients) {
  std::vector<Row> rows{
      {"ADDRESS", "IDENTITY", "TYPE", "STANDBY", "RATE_HZ", "REMAINING_S", "KEY"}};
  for (const Json& client : clients) {
    rows.push_back({format_member(client, "address"), format_member(client, "identity"),
                    format_member(client, "type"), format_member(client, "standby"),
                    format_member(client, "rate_hz", 1), format_member(client, "remaining_s"),
                    format_member(client, "key_id")});
  }
  return format_table(rows);
}

}  // namespace synctree
