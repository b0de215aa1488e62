#include "feeder/ts2phc_parser.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <regex>
#include <utility>

#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxLineLength = 1024;
/// Covers the resolution of the log's times.
constexpr Duration kPhaseMargin = 5ms;
/// A sentence with a longer delay may precede its pulse instead.
constexpr Duration kMaxNmeaDelay = 500ms - kPhaseMargin;
constexpr Duration kMaxHandlingDelay = 2500ms;
/// The two-digit year of an RMC sentence counts from 2000. This is 1999, in UTC since 1970.
constexpr Duration kMinRmcTime = std::chrono::years{29};
/// With a wider pulse, the order of the edges does not show which one starts the second.
constexpr Duration kMaxPulseWidth = 450ms;

/// Saturates beyond `kMaxPulseTime`, so that sums and differences of two results do not overflow.
Duration parse_duration(const std::string& text, Duration unit) {
  const std::int64_t limit = kMaxPulseTime / unit + 1;
  return std::clamp<std::int64_t>(std::strtoll(text.c_str(), nullptr, 10), -limit, limit) * unit;
}

Duration compute_fraction(Duration time) {
  return time - std::chrono::floor<std::chrono::seconds>(time);
}

/// Returns the time whose seconds and fraction are the first two groups of `match`.
Duration parse_time(const std::smatch& match, Duration fraction_unit) {
  return parse_duration(match[1], 1s) + parse_duration(match[2], fraction_unit);
}

PulseReport make_pulse(Duration clock_time, Duration true_time) {
  return {.clock_time = std::clamp(clock_time, Duration{}, kMaxPulseTime),
          .true_time = std::clamp(true_time, Duration{}, kMaxPulseTime),
          .is_phc = true};
}

}  // namespace

FeederEvent Ts2phcParser::parse_line(const std::string& line, const HostClocks& clocks) {
  static const std::regex kLogTime(R"(\[(\d{1,9})\.(\d{3})\]: )");
  static const std::regex kLoss(
      "nmea: (no valid rmc fix|rmc time stamp stale|unable to find|utc time|(file status "
      ")?failed).*");
  static const std::regex kSteering(" s[1-9] freq ");
  static const std::regex kVersion3Offset(R"( master offset +-?\d+( s\d freq +\S+)?\s*$)");
  // The fraction of "src" is a count of nanoseconds without leading zeros.
  static const std::regex kVersion3Pulse(
      R"( (\S+) extts index \d+ at \S+ corr \S+ src (\d+)\.(\d{1,9}) diff (-?\d+)\s*$)");
  static const std::regex kVersion4Offset(
      R"( (\S+) offset +(-?\d+)( s\d freq +\S+( holdover)?)?\s*$)");
  // None of these adjusts the clock, and each leaves a pulse that it affects without an offset.
  static const std::regex kRoutine(
      R"(^\s*$|(source ts not valid|invalid master time stamp|timestamp not valid, skipping|)"
      R"(poll returns zero, no events|lost holdover lock \(offset +-?\d+\)|is using pin \d+|)"
      R"(updating leap seconds file)\s*$|PTP_MASK_\w+ request failed|)"
      R"(SKIP extts index |: connecting to server )");
  static const std::regex kNotice(
      "nmea source|checksum mismatch |cannot open |: (getaddrinfo|socket|connect) failed|"
      "PTP_\\w+( request)? failed|ioctl \\w+ failed|failed to "
      "(open|create|add|initialize|read|parse) |"
      "unknown (clock|option) |does not have a PHC|(bad|malformed|out of range) value");
  if (line.size() > kMaxLineLength) return handle_unknown_line(line);
  std::smatch match;
  const auto matches = [&](const std::regex& pattern) {
    return std::regex_search(line, match, pattern);
  };
  clocks_ = clocks;
  // phc2sys slews CLOCK_MONOTONIC by up to 10%.
  if (matches(kLogTime)) log_time_ = parse_time(match, 1ms) + clocks.raw - clocks.monotonic;
  if (try_store_context(line)) return {};
  options_.is_steering |= !options_.has_clock && matches(kSteering);
  if (matches(kLoss)) return handle_loss(match.str());
  if (matches(kVersion3Offset)) return release_mislabelled_pulse(matches(kSteering));
  if (matches(kVersion3Pulse)) {
    nmea_phase_ = parse_duration(match[3], 1ns);
    const Duration true_time = parse_duration(match[2], 1s);
    add_edge(true_time + parse_duration(match[4], 1ns));
    return make_event(match[1], edge_time_.value(), true_time);
  }
  if (matches(kVersion4Offset)) {
    const Duration offset = parse_duration(match[2], 1ns);
    const std::optional<Duration> time = std::exchange(clock_time_, {});
    if (match[4].matched || !time) return handle_holdover_offset(offset);
    const FeederEvent event = make_event(match[1], *time, *time - offset);
    return mislabelled_pulse_ ? release_mislabelled_pulse(matches(kSteering)) : event;
  }
  if (matches(kRoutine)) return {};
  return matches(kNotice) ? FeederEvent{.notice = line} : handle_unknown_line(line);
}

bool Ts2phcParser::try_store_context(const std::string& line) {
  static const std::regex kOption(R"(config item \S*?\.((?:ts2phc\.)?\w+) is (.*?)\s*$)");
  static const std::regex kServoGains(R"(PI servo: sync interval \S+ kp (\S+) ki (\S+)\s*$)");
  static const std::regex kRmcSentence(R"(nmea sentence: G.RMC,\d{4}(\d\d)(?:\.(\d{1,9}))?,)");
  static const std::regex kClockIndex(R"((\S+) has ptp index (\d{1,4})\s*$)");
  static const std::regex kSkippedEdge(R"( SKIP extts index \d+ at (\d+)\.(\d{9}) )");
  static const std::regex kNmeaDelay(R"(nmea delay: (-?\d+) ns\s*$)");
  static const std::regex kVersion4Time(R"(adding tstamp (\d+)\.(\d{9}) to clock )");
  constexpr std::size_t kFractionDigitCount = 9;
  constexpr double kMaxGainSum = 1.0005;  // The log rounds kp to three decimals.
  std::smatch match;
  const auto matches = [&](const std::regex& pattern) {
    return std::regex_search(line, match, pattern);
  };
  if (matches(kRmcSentence)) {
    std::string digits = match[2];
    digits.resize(kFractionDigitCount, '0');
    rmc_sentence_ = {log_time_, parse_time(match, 1ms),
                     parse_duration(digits, 1ns) - parse_duration(match[2], 1ms)};
  } else if (line.find("nmea sentence: ") != std::string::npos) {
    return true;
  } else if (matches(kOption)) {
    options_.set_option(match[1], match[2]);
  } else if (matches(kServoGains)) {
    const auto get_gain = [&](int index) { return std::strtod(match.str(index).c_str(), nullptr); };
    options_.has_unknown_servo |= !(get_gain(1) + get_gain(2) <= kMaxGainSum);
  } else if (line.find("linreg: points ") != std::string::npos) {
    options_.has_unknown_servo = true;
  } else if (matches(kClockIndex)) {
    phc_indices_[match[1]] = std::stoi(match[2]);
  } else if (matches(kSkippedEdge)) {
    skipped_edge_time_ = parse_time(match, 1ns);
  } else if (matches(kNmeaDelay)) {
    nmea_time_ = find_nmea_time(parse_duration(match[1], 1ns));
    nmea_phase_ = nmea_time_ ? std::optional{compute_fraction(*nmea_time_)} : std::nullopt;
  } else if (matches(kVersion4Time)) {
    clock_time_ = parse_time(match, 1ns);
    add_edge(*clock_time_);
    loss_reason_.clear();
    is_ambiguous_ = false;
  } else {
    return false;
  }
  return true;
}

FeederEvent Ts2phcParser::handle_unknown_line(const std::string& line) {
  constexpr std::size_t kMaxQuotedLength = 200;
  counter_.stop_counting();
  return {.loss_reason = "ts2phc logged a line that the feeder does not know",
          .notice = fmt::format("unknown line: {:?}", line.substr(0, kMaxQuotedLength)),
          .is_steering_unknown = true};
}

FeederEvent Ts2phcParser::handle_loss(const std::string& cause) {
  if (cause.starts_with("nmea: utc time stamp is ambiguous")) return handle_ambiguous_time();
  clock_time_.reset();
  is_ambiguous_ = false;
  loss_reason_ = cause.starts_with("nmea: no valid rmc fix")
                     ? kNoFixReason
                     : "ts2phc has no time of day; check the receiver and the leapfile: " + cause;
  return {.loss_reason = loss_reason_};
}

FeederEvent Ts2phcParser::handle_ambiguous_time() {
  is_ambiguous_ = true;
  loss_reason_ = "ts2phc has no time of day during a leap second";
  // Version 3 logs the pulse after this message. Version 4 logs it before, and no offset.
  const std::optional<Duration> time = std::exchange(clock_time_, {});
  if (!time) return {};
  FeederEvent event = make_event(clock_name_, *time, *time);
  is_edge_reported_ = event.pulse.has_value();
  return event;
}

// With ts2phc.holdover, a pulse without a time of day steers the clock to its nearest second.
FeederEvent Ts2phcParser::handle_holdover_offset(Duration offset) {
  if (std::exchange(is_edge_reported_, false)) return {};
  const Duration time = edge_time_.value_or(kMaxPulseTime / 2);
  return {make_pulse(time, time - offset),
          loss_reason_.empty() ? "ts2phc has no time of day" : loss_reason_};
}

// `logged_delay` is the system time of the sentence's arrival minus the UTC in the sentence.
// Without CAP_SYS_TIME, ts2phc fails to read the former and uses 0.
std::optional<Duration> Ts2phcParser::find_nmea_time(Duration logged_delay) const {
  const bool has_arrival_time = logged_delay > -kMinRmcTime || logged_delay % 1ms != 0s;
  if (has_arrival_time) return log_time_ + clocks_.realtime - clocks_.raw - logged_delay;
  const Duration rmc_time = -logged_delay;
  // ts2phc also logs sentences that it does not use, such as those with a wrong checksum.
  if (!rmc_sentence_ || (rmc_time - rmc_sentence_->time_in_minute) % 1min != 0s ||
      rmc_sentence_->log_time > log_time_)
    return std::nullopt;
  return rmc_time + (log_time_ - rmc_sentence_->log_time);
}

void Ts2phcParser::add_edge(Duration clock_time) {
  if (const auto previous = std::exchange(edge_time_, clock_time))
    edge_interval_ = clock_time - *previous;
  is_edge_reported_ = false;
}

FeederEvent Ts2phcParser::make_event(const std::string& clock_name, Duration clock_time,
                                     Duration true_time) {
  const Duration handling_delay = measure_handling_delay(clock_time);
  std::optional<Doubt> doubt = find_doubt(std::exchange(nmea_phase_, {}), handling_delay);
  if (!doubt) doubt = find_shifted_second(true_time, handling_delay);
  nmea_time_.reset();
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
  PulseReport pulse = make_pulse(clock_time, true_time);
  if (pulse.clock_time != clock_time || pulse.true_time != true_time)
    return {pulse, "the times of a pulse must be between the years 1970 and 2100"};
  pulse.phc_index = find_phc_index();
  pulse.is_steered = options_.is_steering;
  pulse.has_unknown_servo = options_.has_unknown_servo;
  if (std::optional<FeederEvent> event = check_edge(pulse)) return *event;
  if (counted && counted->true_time != true_time) {
    mislabelled_pulse_ = {pulse, doubt, *counted};
    return {};
  }
  if (counted && (is_ambiguous || doubt)) return {counted};
  return count_second(pulse, doubt);
}

std::optional<FeederEvent> Ts2phcParser::check_edge(const PulseReport& pulse) const {
  if (const std::string conflict = options_.find_conflict(); !conflict.empty())
    return FeederEvent{pulse, conflict};
  if (!pulse.phc_index) {
    return FeederEvent{
        pulse, fmt::format("the PHC of {:?} is unknown; name it as /dev/ptpN in ts2phc.conf",
                           clock_name_)};
  }
  const bool follows_skipped_edge =
      skipped_edge_time_ &&
      compute_fraction(*skipped_edge_time_ - pulse.clock_time) > kMaxPulseWidth;
  // ts2phc 4.4 skips only an edge that follows RMC, so it may take both.
  const bool follows_used_edge = (options_.stamps_both_edges || !options_.has_clock) &&
                                 edge_interval_ > 0s && edge_interval_ < 1s - kMaxPulseWidth;
  const bool is_second_edge = follows_used_edge && edge_interval_ <= kMaxPulseWidth;
  const bool may_be_second_edge = options_.stamps_both_edges && !skipped_edge_time_ &&
                                  (!edge_interval_ || *edge_interval_ > 1s + kPhaseMargin);
  if (!pulse.is_steered && (is_second_edge || may_be_second_edge)) return FeederEvent{};
  if (!follows_skipped_edge && !follows_used_edge) return std::nullopt;
  return FeederEvent{
      pulse,
      fmt::format("ts2phc may use the wrong edge: the second edge must follow the first within {} "
                  "ms, and be skipped; check ts2phc.pulsewidth, the receiver's pulse and the delay "
                  "of RMC",
                  kMaxPulseWidth / 1ms)};
}

// A driver that polls for events delivers them late.
Duration Ts2phcParser::measure_handling_delay(Duration clock_time) const {
  if (!clocks_.phc_offset || clock_time < 0s || clock_time > kMaxPulseTime) return 0s;
  const Duration delay = log_time_ - clock_time + *clocks_.phc_offset;
  // Any other value stems from a step of a clock, or from a pulse that is too old for the daemon.
  return delay > 0s && delay < kMaxHandlingDelay ? delay : 0s;
}

// All times are relative to the whole second of ts2phc's NMEA time.
std::optional<Ts2phcParser::Doubt> Ts2phcParser::find_doubt(std::optional<Duration> nmea_phase,
                                                            Duration handling_delay) const {
  if (!nmea_phase)
    return Doubt{"ts2phc may be 1 s off: its log does not show when the RMC sentence came"};
  const Duration fraction_error = rmc_sentence_ ? rmc_sentence_->fraction_error : 0s;
  const Duration nmea_time = *nmea_phase + fraction_error - handling_delay;
  const Duration pulse_time = std::chrono::floor<std::chrono::seconds>(nmea_time) + 1s;
  if (pulse_time - nmea_time > kMaxNmeaDelay) {
    return Doubt{fmt::format(
        "ts2phc may be 1 s off: the RMC sentence must arrive within {} ms after its pulse; "
        "raise the baud rate or disable other sentences",
        kMaxNmeaDelay / 1ms)};
  }
  // ts2phc takes the start of the second that contains this time.
  const Duration shifted_time =
      *nmea_phase + (options_.nmea_delay ? *options_.nmea_delay + 1s : 500ms);
  if (shifted_time >= pulse_time + kPhaseMargin && shifted_time < pulse_time + 1s - kPhaseMargin)
    return std::nullopt;
  const bool is_ahead = shifted_time > pulse_time + 500ms;
  const bool is_shifted_by_option =
      is_ahead ? options_.nmea_delay > 0s : options_.nmea_delay && *options_.nmea_delay < 0s;
  if (is_shifted_by_option) {
    return Doubt{
        fmt::format(
            "ts2phc may be 1 s off: ts2phc.nmea_delay is {} ms, which changes the second of this "
            "pulse; move it toward 0",
            options_.nmea_delay.value() / 1ms),
        false};
  }
  if (is_ahead || fraction_error == 0s) {
    return Doubt{
        "ts2phc may be 1 s off: the driver delivers the pulse after its RMC sentence; delay "
        "RMC, "
        "or set a negative ts2phc.nmea_delay",
        false};
  }
  return Doubt{
      "ts2phc may be 1 s off: it misreads the fraction of the RMC time; set the receiver to one "
      "RMC sentence per second",
      false};
}

// ts2phc logs its NMEA time before it adds ts2phc.nmea_delay and the UTC offset.
std::optional<Ts2phcParser::Doubt> Ts2phcParser::find_shifted_second(
    Duration true_time, Duration handling_delay) const {
  if (options_.nmea_delay || options_.has_clock || !nmea_time_) return std::nullopt;
  const Duration fraction_error = rmc_sentence_ ? rmc_sentence_->fraction_error : 0s;
  const Duration rmc_time = std::chrono::floor<std::chrono::seconds>(
      std::clamp(*nmea_time_, Duration{}, kMaxPulseTime) + fraction_error - handling_delay);
  if (true_time == rmc_time + 1s + leap_table_.get_last_offset_s(rmc_time) * 1s)
    return std::nullopt;
  return Doubt{
      "ts2phc may be 1 s off: its second does not follow from the RMC sentence and tzdata; correct "
      "ts2phc.nmea_delay, or start ts2phc together with the feeder",
      false};
}

FeederEvent Ts2phcParser::release_mislabelled_pulse(bool has_steered) {
  std::optional<MislabelledPulse> held = std::exchange(mislabelled_pulse_, {});
  if (!held) return {};
  // The servo has restarted, and would estimate its frequency from a further wrong pulse.
  counter_.stop_counting();
  if (has_steered) return count_second(held->pulse, held->doubt);
  if (held->doubt && held->doubt->may_be_late) counter_.add_late_pulse(held->pulse, log_time_);
  return {held->counted_pulse};
}

FeederEvent Ts2phcParser::count_second(const PulseReport& pulse,
                                       const std::optional<Doubt>& doubt) {
  if (!doubt) return {counter_.add_prompt_pulse(pulse, log_time_, clocks_)};
  if (doubt->may_be_late) counter_.add_late_pulse(pulse, log_time_);
  return {pulse, doubt->reason};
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

}  // namespace synctree
