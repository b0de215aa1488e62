#include "feeder/pulse_parsers.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <regex>
#include <utility>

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
constexpr const char* kNoFixReason = "the receiver has no fix";
/// ts2phc before 4.4 takes the nearest second. The rest covers the resolution of the log's times.
constexpr Duration kMaxNmeaDelay = 495ms;
/// The two-digit year of an RMC sentence counts from 2000. This is 1999, in UTC since 1970.
constexpr Duration kMinRmcTime = std::chrono::years{29};
/// With a wider pulse, the order of the edges does not show which one starts the second.
constexpr Duration kMaxPulseWidth = 450ms;

Duration read_time(const Json& report, const std::string& prefix) {
  return report.at(prefix + "_sec").get<std::uint32_t>() * 1s +
         report.at(prefix + "_nsec").get<std::uint32_t>() * 1ns;
}

/// Saturates beyond `kMaxPulseTime`, so that sums and differences of two results do not overflow.
Duration parse_duration(const std::string& text, Duration unit) {
  const std::int64_t limit = kMaxPulseTime / unit + 1;
  return std::clamp<std::int64_t>(std::strtoll(text.c_str(), nullptr, 10), -limit, limit) * unit;
}

Duration compute_fraction(Duration time) {
  return time - std::chrono::floor<std::chrono::seconds>(time);
}

/// Converts `log_time`, which is on CLOCK_MONOTONIC, to CLOCK_REALTIME.
Duration to_system_time(Duration log_time) {
  return log_time + std::chrono::system_clock::now().time_since_epoch() -
         std::chrono::steady_clock::now().time_since_epoch();
}

}  // namespace

FeederEvent Ts2phcParser::parse_line(const std::string& line) {
  static const std::regex kLoss(
      "nmea: (no valid rmc fix|rmc time stamp stale|unable to find|utc time|(file status "
      ")?failed).*|"
      "source ts not valid|invalid master time stamp");
  static const std::regex kClockIndex(R"((\S+) has ptp index (\d{1,4})\s*$)");
  static const std::regex kSkippedEdge(R"( SKIP extts index \d+ at (\d+)\.(\d{9}) )");
  static const std::regex kLogTime(R"(\[(\d{1,9})\.(\d{3})\]: )");
  static const std::regex kNmeaDelay(R"(nmea delay: (-?\d+) ns)");
  // ts2phc takes the digits of the fraction as a count of milliseconds.
  static const std::regex kRmcSentence(
      R"(\[(\d{1,9})\.(\d{3})\]: .*nmea sentence: G.RMC,\d{4}(\d\d)(?:\.(\d{1,9}))?,)");
  static const std::regex kAmbiguousTime("nmea: utc time stamp is ambiguous");
  static const std::regex kVersion3Offset(" master offset ");
  static const std::regex kSteering(" s[1-9] freq ");
  // The fraction of "src" is a count of nanoseconds without leading zeros.
  static const std::regex kVersion3Pulse(
      R"( (\S+) extts index \d+ at \S+ corr \S+ src (\d+)\.(\d{1,9}) diff (-?\d+)\s*$)");
  static const std::regex kVersion4Time(R"(adding tstamp (\d+)\.(\d{9}) to clock )");
  static const std::regex kVersion4Offset(R"( (\S+) offset +(-?\d+)( s\d freq +\S+)?\s*$)");
  static const std::regex kRoutine(R"(config item |nmea sentence: | holdover\s*$|^\s*$)");
  constexpr std::size_t kMaxLineLength = 1024;
  std::smatch match;
  const auto matches = [&](const std::regex& pattern) {
    return std::regex_search(line, match, pattern);
  };
  const auto get_time = [&](Duration fraction_unit) {
    return parse_duration(match[1], 1s) + parse_duration(match[2], fraction_unit);
  };
  if (line.size() > kMaxLineLength) return {};
  if (matches(kRmcSentence)) {
    rmc_sentence_ = {get_time(1ms), parse_duration(match[3], 1s) + parse_duration(match[4], 1ms)};
  }
  if (matches(kRoutine)) return {};
  if (matches(kLogTime)) log_time_ = get_time(1ms);
  if (matches(kVersion3Offset)) return release_mislabelled_pulse(matches(kSteering));
  if (matches(kAmbiguousTime)) return handle_ambiguous_time();
  if (matches(kLoss)) {
    // A general message follows the one with the cause. After it, no offset is logged.
    const bool has_cause = match[1].matched;
    clock_time_.reset();
    if (!has_cause) return {};
    is_ambiguous_ = false;
    loss_reason_ =
        match[1] == "no valid rmc fix"
            ? kNoFixReason
            : "ts2phc has no time of day; check the receiver and the leapfile: " + match.str();
    return {.loss_reason = loss_reason_};
  }
  if (matches(kClockIndex)) {
    phc_indices_[match[1]] = std::stoi(match[2]);
  } else if (matches(kSkippedEdge)) {
    skipped_edge_time_ = get_time(1ns);
  } else if (matches(kNmeaDelay)) {
    nmea_phase_ = find_nmea_phase(parse_duration(match[1], 1ns));
  } else if (matches(kVersion4Time)) {
    clock_time_ = get_time(1ns);
    loss_reason_.clear();
    is_ambiguous_ = false;
  } else if (matches(kVersion3Pulse)) {
    nmea_phase_ = parse_duration(match[3], 1ns);
    const Duration time = parse_duration(match[2], 1s);
    return make_event(match[1], time + parse_duration(match[4], 1ns), time);
  } else if (matches(kVersion4Offset)) {
    const std::optional<Duration> time = std::exchange(clock_time_, {});
    if (!time) return {};
    const FeederEvent event = make_event(match[1], *time, *time - parse_duration(match[2], 1ns));
    return mislabelled_pulse_ ? release_mislabelled_pulse(matches(kSteering)) : event;
  } else {
    return {.unknown_text = line};
  }
  return {};
}

// `logged_delay` is the system time of the sentence's arrival minus the UTC in the sentence.
// Without CAP_SYS_TIME, ts2phc fails to read the former and uses 0.
std::optional<Duration> Ts2phcParser::find_nmea_phase(Duration logged_delay) const {
  const bool has_arrival_time = logged_delay > -kMinRmcTime || logged_delay % 1ms != 0s;
  if (has_arrival_time)
    return compute_fraction(compute_fraction(to_system_time(log_time_)) - logged_delay);
  const Duration rmc_time = -logged_delay;
  // ts2phc also logs sentences that it does not use, such as those with a wrong checksum.
  if (!rmc_sentence_ || (rmc_time - rmc_sentence_->time_in_minute) % 1min != 0s ||
      rmc_sentence_->log_time > log_time_)
    return std::nullopt;
  return compute_fraction(rmc_time + (log_time_ - rmc_sentence_->log_time));
}

FeederEvent Ts2phcParser::handle_ambiguous_time() {
  is_ambiguous_ = true;
  loss_reason_ = "ts2phc has no time of day during a leap second";
  // Version 3 logs the pulse after this message. Version 4 logs it before, and no offset.
  const std::optional<Duration> time = std::exchange(clock_time_, {});
  return time ? make_event(clock_name_, *time, *time) : FeederEvent{};
}

FeederEvent Ts2phcParser::make_event(const std::string& clock_name, Duration clock_time,
                                     Duration true_time) {
  const bool has_nmea_phase = nmea_phase_.has_value();
  const Duration nmea_delay = 1s - std::exchange(nmea_phase_, {}).value_or(0s);
  const std::optional<PulseReport> counted = counter_.count_pulse(clock_time, log_time_);
  const bool is_ambiguous = std::exchange(is_ambiguous_, false);
  const std::string loss_reason = std::exchange(loss_reason_, {});
  mislabelled_pulse_.reset();
  if (is_ambiguous && counted) {
    true_time = counted->true_time;
  } else if (!loss_reason.empty()) {
    return {.loss_reason = loss_reason};
  }
  if (clock_name_.empty()) clock_name_ = clock_name;
  if (clock_name_ != clock_name) {
    throw InputError(
        fmt::format("ts2phc must handle one clock, got {:?} and {:?}", clock_name_, clock_name));
  }
  if (std::min(clock_time, true_time) < 0s || std::max(clock_time, true_time) > kMaxPulseTime)
    return {.loss_reason = "the times of a pulse must be between the years 1970 and 2100"};

  const PulseReport pulse{.clock_time = clock_time,
                          .true_time = true_time,
                          .is_phc = true,
                          .phc_index = find_phc_index()};
  if (!pulse.phc_index) {
    return {pulse, fmt::format("the PHC of {:?} is unknown; name it as /dev/ptpN in ts2phc.conf",
                               clock_name_)};
  }
  if (skipped_edge_time_ && compute_fraction(*skipped_edge_time_ - clock_time) > kMaxPulseWidth) {
    return {pulse,
            fmt::format("ts2phc may use the wrong edge: the skipped one must follow within {} ms; "
                        "check ts2phc.pulsewidth and the receiver's pulse",
                        kMaxPulseWidth / 1ms)};
  }
  if (counted && counted->true_time != true_time) {
    mislabelled_pulse_ = {pulse, nmea_delay, *counted};
    return {};
  }
  if (counted && (is_ambiguous || nmea_delay > kMaxNmeaDelay)) return {counted};
  FeederEvent event = check_second(pulse, nmea_delay);
  if (!has_nmea_phase)
    event.loss_reason = "ts2phc may be 1 s off: its log does not show when the RMC sentence came";
  return event;
}

FeederEvent Ts2phcParser::release_mislabelled_pulse(bool has_steered) {
  std::optional<MislabelledPulse> held = std::exchange(mislabelled_pulse_, {});
  if (!held) return {};
  // The servo has restarted, and would estimate its frequency from a further wrong pulse.
  counter_.stop_counting();
  if (has_steered) return check_second(held->pulse, held->nmea_delay);
  if (held->nmea_delay > kMaxNmeaDelay) counter_.add_late_pulse(held->pulse, log_time_);
  return {held->counted_pulse};
}

FeederEvent Ts2phcParser::check_second(const PulseReport& pulse, Duration nmea_delay) {
  if (nmea_delay > kMaxNmeaDelay) {
    counter_.add_late_pulse(pulse, log_time_);
    return {pulse,
            fmt::format(
                "ts2phc may be 1 s off: the RMC sentence must arrive within {} ms after its pulse; "
                "raise the baud rate or disable other sentences",
                kMaxNmeaDelay / 1ms)};
  }
  return {counter_.add_prompt_pulse(pulse, log_time_)};
}

std::optional<int> Ts2phcParser::find_phc_index() const {
  static const std::regex kDevicePath(R"(/dev/ptp(\d{1,4}))");
  std::error_code error;
  const std::string target = std::filesystem::canonical(clock_name_, error);
  const std::string& path = error ? clock_name_ : target;
  if (std::smatch match; std::regex_match(path, match, kDevicePath)) return std::stoi(match[1]);
  const auto entry = phc_indices_.find(clock_name_);
  return entry != phc_indices_.end() ? std::optional{entry->second} : std::nullopt;
}

FeederEvent GpsdParser::parse_line(const std::string& line) try {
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
  return {.pulse = PulseReport{.clock_time = read_time(report, "clock"),
                               .true_time = read_time(report, "real"),
                               .utc_offset_s = utc_offset_s_,
                               .is_receiver_offset = utc_offset_s_.has_value()}};
} catch (const Json::exception& error) {
  throw InputError(fmt::format("the input must be gpsd's JSON reports: {}", error.what()));
}

}  // namespace synctree
