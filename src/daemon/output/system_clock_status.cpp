#include "daemon/output/system_clock_status.hpp"

#include <nlohmann/json.hpp>

#include "clock/page/page_writer.hpp"

namespace synctree {

std::optional<SystemClockBracket> measure_system_clock(NodeRuntime& runtime) {
  const PageWriter& writer = runtime.get_page_writer();
  SystemClockBracket sample;
  const synctree_result result =
      read_system_clock_bracket({writer.get_page(), runtime.get_clock_id()}, sample);
  return result == SYNCTREE_OK ? std::optional{sample} : std::nullopt;
}

Json encode_system_clocks(const std::optional<SystemClockBracket>& sample) {
  const auto encode_clock = [&](synctree_system_clock clock) -> Json {
    const synctree_system_reading reading =
        sample ? sample->compute_reading(clock)
               : synctree_system_reading{.bound_ns = SYNCTREE_UNBOUNDED};
    const bool is_bounded = reading.bound_ns != SYNCTREE_UNBOUNDED;
    return {{"state", to_string(static_cast<ClockState>(reading.state))},
            {"bound_ns", is_bounded ? Json(reading.bound_ns) : Json()},
            {"offset_ns", is_bounded ? Json(reading.offset_ns) : Json()}};
  };
  return {{"realtime", encode_clock(SYNCTREE_CLOCK_REALTIME)},
          {"tai", encode_clock(SYNCTREE_CLOCK_TAI)}};
}

}  // namespace synctree
