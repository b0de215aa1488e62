// Reads pulses from the JSON reports of a gpsd that handles one receiver.
#pragma once

#include "feeder/feeder_event.hpp"
#include "feeder/second_counter.hpp"

namespace synctree {

class GpsdParser {
 public:
  /// Throws `InputError` if `line` is no report of gpsd.
  [[nodiscard]] FeederEvent parse_line(const std::string& line, const HostClocks& clocks);

 private:
  SecondCounter counter_;
  int remaining_pulse_count_ = 0;  ///< That the last fix vouches for.
  int fix_count_ = 0;              ///< Consecutive ones since the last pulse.
  std::optional<std::int16_t> utc_offset_s_;
};

}  // namespace synctree
