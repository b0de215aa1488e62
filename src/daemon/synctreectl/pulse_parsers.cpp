#include "daemon/synctreectl/pulse_parsers.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <regex>
#include <utility>

#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr int kTaiMinusGpsS = 19;
constexpr int kMinFixMode = 2;
/// Values of a fix's `status` whose time is not from satellites.
constexpr int kDeadReckoningStatus = 5;
constexpr int kSimulatedStatus = 8;
constexpr int kPulsesPerFix = 2;

Duration read_time(const Json& report, const std::string& prefix) {
  return report.at(prefix + "_sec").get<std::uint32_t>() * 1s +
         report.at(prefix + "_nsec").get<std::uint32_t>() * 1ns;
}

}  // namespace

FeederEvent Ts2phcParser::parse_line(const std::string& line) {
  static const std::regex kNoFix(
      "nmea: (no valid rmc fix|rmc time stamp stale|unable to find|utc time stamp is|failed)");
  static const std::regex kPulse(
      R"(\]: (\S+) extts index \d+ at \S+ corr \S+ src (\d{1,10})\.\d+ diff (-?\d{1,19})\s*$)");
  constexpr std::size_t kMaxLineLength = 1024;
  if (line.size() > kMaxLineLength) return {};
  if (std::regex_search(line, kNoFix)) {
    lacks_fix_ = true;
    return {.is_loss = true};
  }
  std::smatch match;
  if (!std::regex_search(line, match, kPulse) || std::exchange(lacks_fix_, false)) return {};
  if (clock_name_.empty()) clock_name_ = match[1];
  if (clock_name_ != match[1]) {
    throw InputError(
        fmt::format("ts2phc must handle one clock, got {:?} and {:?}", clock_name_, match.str(1)));
  }
  if (std::stod(match[2]) * 1e9 + std::abs(std::stod(match[3])) > to_nanoseconds(kMaxPulseTime))
    return {};
  const Duration time = std::stoll(match[2]) * 1s;
  return {.pulse = PulseReport{
              .clock_time = time + std::stoll(match[3]) * 1ns, .true_time = time, .is_phc = true}};
}

FeederEvent GpsdParser::parse_line(const std::string& line) try {
  if (line.find_first_not_of(" \t\r") == std::string::npos) return {};
  const Json report = Json::parse(line);
  if (report.at("class") == "TPV") {
    const int status = report.value("status", 0);
    const bool has_fix = report.at("mode") >= kMinFixMode && status != kDeadReckoningStatus &&
                         status != kSimulatedStatus;
    remaining_pulse_count_ = has_fix ? kPulsesPerFix : 0;
    if (report.contains("leapseconds"))
      utc_offset_s_ = report["leapseconds"].get<std::uint8_t>() + kTaiMinusGpsS;
    return {.is_loss = !has_fix};
  }
  if (report["class"] != "PPS" || remaining_pulse_count_ == 0) return {};
  --remaining_pulse_count_;
  return {.pulse = PulseReport{.clock_time = read_time(report, "clock"),
                               .true_time = read_time(report, "real"),
                               .utc_offset_s = utc_offset_s_}};
} catch (const Json::exception& error) {
  throw InputError(fmt::format("the input must be gpsd's JSON reports: {}", error.what()));
}

}  // namespace synctree
