// The timestamps of one link, as a user recorded them.
#pragma once

#include <string>
#include <vector>

#include "core/sample.hpp"

namespace synctree::lab {

using RecordedExchange = PerDirection<Sample>;

/// Returns the local time at which both packets of `exchange` have been stamped.
[[nodiscard]] inline OscillatorTime get_end_time(const RecordedExchange& exchange) {
  return std::max(exchange[kDownstream].local_time, exchange[kUpstream].local_time);
}

struct Recording {
  std::vector<RecordedExchange> exchanges;  ///< In time order.
  Duration exchange_period{};               ///< The median.
  Duration median_round_trip{};
  /// The largest power of ten, up to 1 ms, that divides every timestamp of the coarser clock.
  Duration resolution{};

  [[nodiscard]] double get_elapsed_s(const RecordedExchange& exchange) const {
    return to_seconds(get_end_time(exchange) - get_end_time(exchanges.front()));
  }
  [[nodiscard]] double get_duration_s() const { return get_elapsed_s(exchanges.back()); }
};

/// Reads a capture if `path` ends in .pcap, .pcapng or .cap, and otherwise a CSV file.
/// `capture_filter` is a pcap-filter(7) expression, or empty. Throws `InputError`.
[[nodiscard]] Recording load_recording(const std::string& path, const std::string& capture_filter);

}  // namespace synctree::lab
