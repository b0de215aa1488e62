#include "feeder/gpsd_parser.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr int kTaiMinusGpsS = 19;
constexpr int kUnknownMode = 0;
constexpr int kMinFixMode = 2;
/// Values of a fix's `status` whose time is not from satellites.
constexpr int kDeadReckoningStatus = 5;
constexpr int kSimulatedStatus = 8;
constexpr int kPulsesPerFix = 2;
/// Two seconds at 25 Hz.
constexpr int kMaxFixesPerPulse = 50;

Duration read_time(const Json& report, const std::string& prefix) {
  return report.at(prefix + "_sec").get<std::uint32_t>() * 1s +
         report.at(prefix + "_nsec").get<std::uint32_t>() * 1ns;
}

}  // namespace

FeederEvent GpsdParser::parse_line(const std::string& line, const HostClocks& clocks) try {
  if (line.find_first_not_of(" \t\r") == std::string::npos) return {};
  const Json report = Json::parse(line);
  if (report.at("class") == "TPV") {
    if (report.at("mode") == kUnknownMode) return {};
    const int status = report.value("status", 0);
    const bool has_fix = report.at("mode") >= kMinFixMode && status != kDeadReckoningStatus &&
                         status != kSimulatedStatus;
    remaining_pulse_count_ = has_fix ? kPulsesPerFix : 0;
    if (report.contains("leapseconds"))
      utc_offset_s_ = report["leapseconds"].get<std::uint8_t>() + kTaiMinusGpsS;
    fix_count_ = has_fix ? std::min(fix_count_, kMaxFixesPerPulse) + 1 : 0;
    if (fix_count_ > kMaxFixesPerPulse) {
      return {.loss_reason =
                  "gpsd reports a fix but no pulse; check its PPS device, or restart gpsd if the "
                  "receiver has sent a date in the future"};
    }
    return {.loss_reason = has_fix ? "" : kNoFixReason};
  }
  if (report["class"] != "PPS") return {};
  fix_count_ = 0;
  if (remaining_pulse_count_ == 0) return {};
  --remaining_pulse_count_;
  PulseReport pulse{.clock_time = read_time(report, "clock"),
                    .true_time = read_time(report, "real"),
                    .utc_offset_s = utc_offset_s_,
                    .is_receiver_offset = utc_offset_s_.has_value()};
  counter_.add_pulse(pulse, clocks.realtime - pulse.clock_time, clocks);
  counter_.mark_changed_second(pulse);
  return {pulse};
} catch (const Json::exception& error) {
  throw InputError(fmt::format("the input must be gpsd's JSON reports: {}", error.what()));
}

}  // namespace synctree
