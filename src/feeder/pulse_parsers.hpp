// Reads pulses from the output of ts2phc and gpsd.
#pragma once

#include <map>
#include <string>

#include "feeder/pulse_counter.hpp"

namespace synctree {

/// What one line says. Most lines say nothing.
struct FeederEvent {
  std::optional<PulseReport> pulse;
  /// If not empty, the reference is lost, and `pulse` only shows how the clock may be steered.
  std::string loss_reason;
  std::string unknown_text;  ///< A message of the program that may be an error.
};

/// Parses the debug log of a ts2phc 3.1 or 4.x that handles one PHC.
class Ts2phcParser {
 public:
  [[nodiscard]] FeederEvent parse_line(const std::string& line);

 private:
  [[nodiscard]] FeederEvent make_event(const std::string& clock_name, Duration clock_time,
                                       Duration true_time);
  /// Checks the second of `pulse`, whose RMC seems to have been `nmea_delay` late.
  [[nodiscard]] FeederEvent check_second(const PulseReport& pulse, Duration nmea_delay);
  /// Returns the event of `mislabelled_pulse_`, if any, once the log shows whether it
  /// `has_steered`.
  [[nodiscard]] FeederEvent release_mislabelled_pulse(bool has_steered);
  [[nodiscard]] FeederEvent handle_ambiguous_time();
  [[nodiscard]] std::optional<int> find_phc_index() const;
  /// Returns `nmea_phase_` for version 4's "nmea delay" message; empty if the log does not give it.
  [[nodiscard]] std::optional<Duration> find_nmea_phase(Duration logged_delay) const;

  struct RmcSentence {
    Duration log_time;
    Duration time_in_minute;
  };

  struct MislabelledPulse {
    PulseReport pulse;
    Duration nmea_delay;
    PulseReport counted_pulse;
  };

  PulseCounter counter_;
  std::optional<MislabelledPulse> mislabelled_pulse_;
  Duration log_time_{};
  bool is_ambiguous_ = false;  ///< `loss_reason_` is a leap second, and ts2phc ignores the pulse.
  std::string clock_name_;
  std::map<std::string, int> phc_indices_;  ///< By the clock names that the log has resolved.
  std::optional<Duration> clock_time_;      ///< Version 4 logs it before the offset.
  /// The fraction of a second in the NMEA time at the next pulse: 1 s less the sentence's delay.
  std::optional<Duration> nmea_phase_;
  std::optional<RmcSentence> rmc_sentence_;  ///< The last one in the log.
  std::optional<Duration> skipped_edge_time_;
  std::string loss_reason_;  ///< Why the next pulse has no valid time of day.
};

/// Parses the JSON reports of a gpsd that handles one receiver.
class GpsdParser {
 public:
  [[nodiscard]] FeederEvent parse_line(const std::string& line);

 private:
  int remaining_pulse_count_ = 0;  ///< That the last fix vouches for.
  int fix_count_ = 0;              ///< Consecutive ones since the last pulse.
  std::optional<std::int16_t> utc_offset_s_;
};

}  // namespace synctree
