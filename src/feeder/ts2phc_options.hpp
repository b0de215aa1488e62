// The options of ts2phc, which it logs as it reads them.
#pragma once

#include <optional>
#include <string>

#include "core/time.hpp"

namespace synctree {

/// A member keeps its default if the log does not show the option.
struct Ts2phcOptions {
  /// `value` is a number, or a text in single quotes.
  void set_option(const std::string& name, const std::string& value);
  /// Returns why no pulse can be used with these options, or an empty string.
  [[nodiscard]] std::string find_conflict() const;

  /// Added to the NMEA time. The versions that have it, from 4.4 on, round the sum up to a second.
  /// Earlier ones take the nearest second.
  std::optional<Duration> nmea_delay;
  bool is_steering = false;
  bool has_unknown_servo = false;  ///< As in `PulseReport`.
  bool stamps_both_edges = false;
  bool has_clock = false;
  bool has_nmea_source = false;
  std::string unsupported_option;  ///< With its value.
};

}  // namespace synctree
