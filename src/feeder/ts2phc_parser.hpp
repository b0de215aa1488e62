// Reads pulses from the debug log of a ts2phc 3.1 or 4.x that handles one PHC.
#pragma once

#include <map>
#include <string>

#include "core/timescale.hpp"
#include "feeder/feeder_event.hpp"
#include "feeder/pulse_counter.hpp"
#include "feeder/ts2phc_options.hpp"

namespace synctree {

class Ts2phcParser {
 public:
  Ts2phcParser() = default;
  explicit Ts2phcParser(LeapTable leap_table) : leap_table_(std::move(leap_table)) {}

  /// An unknown line is a loss. Throws `InputError` if the log has pulses of two clocks.
  [[nodiscard]] FeederEvent parse_line(const std::string& line, const HostClocks& clocks);

 private:
  struct RmcSentence {
    Duration log_time;
    Duration time_in_minute;  ///< As ts2phc reads it: the fraction's digits count milliseconds.
    Duration fraction_error;  ///< The time in the sentence minus `time_in_minute`.
  };

  /// Why ts2phc may take the wrong second.
  struct Doubt {
    std::string reason;
    bool may_be_late = true;  ///< A late RMC may be the cause, which can grow beyond 1 s unnoticed.
  };

  struct MislabelledPulse {
    PulseReport pulse;
    std::optional<Doubt> doubt;
    PulseReport counted_pulse;
  };

  /// Stores what a later pulse depends on. Returns false if `line` is no such line.
  [[nodiscard]] bool try_store_context(const std::string& line);
  [[nodiscard]] FeederEvent handle_unknown_line(const std::string& line);
  [[nodiscard]] FeederEvent handle_loss(const std::string& cause);
  [[nodiscard]] FeederEvent handle_ambiguous_time();
  [[nodiscard]] FeederEvent handle_holdover_offset(Duration offset);
  [[nodiscard]] FeederEvent make_event(const std::string& clock_name, Duration clock_time,
                                       Duration true_time);
  /// Returns the event of a `pulse` that the options, the clock or the edge rule out.
  [[nodiscard]] std::optional<FeederEvent> check_edge(const PulseReport& pulse) const;
  [[nodiscard]] std::optional<Doubt> find_doubt(std::optional<Duration> nmea_phase,
                                                Duration handling_delay) const;
  /// Compares the `true_time` of a log without options with the time of its RMC sentence.
  [[nodiscard]] std::optional<Doubt> find_shifted_second(Duration true_time,
                                                         Duration handling_delay) const;
  /// Returns the time from the edge at `clock_time` to its log line, or 0 if that is unknown.
  [[nodiscard]] Duration measure_handling_delay(Duration clock_time) const;
  /// Counts `pulse`, and refuses it if there is a `doubt`.
  [[nodiscard]] FeederEvent count_second(const PulseReport& pulse,
                                         const std::optional<Doubt>& doubt);
  /// Returns the event of `mislabelled_pulse_`, if any, once the log shows whether it
  /// `has_steered`.
  [[nodiscard]] FeederEvent release_mislabelled_pulse(bool has_steered);
  void add_edge(Duration clock_time);
  [[nodiscard]] std::optional<int> find_phc_index() const;
  /// Returns `nmea_time_` for version 4's "nmea delay" message; empty if the log does not give it.
  [[nodiscard]] std::optional<Duration> find_nmea_time(Duration logged_delay) const;

  LeapTable leap_table_;
  Ts2phcOptions options_;
  PulseCounter counter_;
  HostClocks clocks_;
  std::optional<MislabelledPulse> mislabelled_pulse_;
  Duration log_time_{};        ///< On CLOCK_MONOTONIC_RAW.
  bool is_ambiguous_ = false;  ///< `loss_reason_` is a leap second, and ts2phc ignores the pulse.
  std::string clock_name_;
  std::map<std::string, int> phc_indices_;  ///< By the clock names that the log has resolved.
  std::optional<Duration> clock_time_;      ///< Version 4 logs it before the offset.
  /// The fraction of a second in ts2phc's NMEA time at the next pulse.
  std::optional<Duration> nmea_phase_;
  std::optional<Duration> nmea_time_;        ///< That whole time, in UTC. Only version 4 logs it.
  std::optional<RmcSentence> rmc_sentence_;  ///< The last one in the log.
  std::optional<Duration> edge_time_;        ///< Of the last edge that ts2phc did not skip.
  std::optional<Duration> edge_interval_;    ///< From the one before.
  bool is_edge_reported_ = false;            ///< An event has had the offset of that edge.
  std::optional<Duration> skipped_edge_time_;
  std::string loss_reason_;  ///< Why the next pulse has no valid time of day.
};

}  // namespace synctree
