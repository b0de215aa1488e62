#include "feeder/ts2phc_options.hpp"

#include <fmt/format.h>
#include <linux/ptp_clock.h>

#include <regex>

namespace synctree {

void Ts2phcOptions::set_option(const std::string& name, const std::string& value) {
  // The other lines of the log show all that these do to a pulse and to the clock.
  static const std::regex kNeutralOption(
      "verbose|use_syslog|logging_level|message_tag|sa_file|leapfile|max_frequency|"
      "(first_)?step_threshold|servo_(num_offset_values|offset_threshold)|ntpshm_segment|"
      "refclock_sock_address|pi_(integral|proportional)_(const|exponent|norm_max|scale)|"
      R"(ts2phc\.(channel|extts_correction|holdover|pin_index|pin_name|pulsewidth|tod_source|)"
      "nmea_(baudrate|remote_host|remote_port))");
  constexpr double kMaxDelayNs = 1e12;
  const double number = std::strtod(value.c_str(), nullptr);
  if (name == "ts2phc.nmea_delay" && std::abs(number) < kMaxDelayNs) {
    nmea_delay = round_to_duration(number);
  } else if (name == "ts2phc.nmea_serialport") {
    has_nmea_source = true;
  } else if (name == "ts2phc.extts_polarity") {
    stamps_both_edges = number == (PTP_RISING_EDGE | PTP_FALLING_EDGE);
  } else if (name == "free_running") {
    is_steering = number != 1;
    has_clock = true;
  } else if (name == "clock_servo") {
    has_unknown_servo |= number != 0;  // The PI servo is 0.
  } else if (!std::regex_match(name, kNeutralOption)) {
    // A feature of linuxptp is off while its option is 0 or empty.
    const bool is_off = name == "ts2phc.pulserate"
                            ? value == "1"
                            : value == "0" || value == "0.000000" || value == "''";
    if (!is_off) unsupported_option = fmt::format("{} {}", name, value);
  }
}

std::string Ts2phcOptions::find_conflict() const {
  if (!unsupported_option.empty()) {
    return fmt::format(
        "the feeder does not support the ts2phc option {:?}; remove it from ts2phc.conf",
        unsupported_option);
  }
  return has_clock && !has_nmea_source ? "ts2phc must run with -s nmea" : "";
}

}  // namespace synctree
