// Reads pulses from the output of ts2phc and gpsd.
#pragma once

#include <string>

#include "daemon/control/reference_client.hpp"

namespace synctree {

/// What one line says. Most lines say nothing.
struct FeederEvent {
  std::optional<PulseReport> pulse;
  bool is_loss = false;
};

/// Parses the debug log of a ts2phc that handles one PHC.
class Ts2phcParser {
 public:
  [[nodiscard]] FeederEvent parse_line(const std::string& line);

 private:
  std::string clock_name_;
  bool lacks_fix_ = false;  ///< The next pulse has no valid time of day.
};

/// Parses the JSON reports of a gpsd that handles one receiver.
class GpsdParser {
 public:
  [[nodiscard]] FeederEvent parse_line(const std::string& line);

 private:
  int remaining_pulse_count_ = 0;  ///< That the last fix vouches for.
  std::optional<std::int16_t> utc_offset_s_;
};

}  // namespace synctree
