// Measures the time from each radio's last power-on to a stable lock, and to transmission.
#pragma once

#include <optional>
#include <vector>

#include "lab/checker/check_result.hpp"
#include "lab/checker/network_history.hpp"

namespace synctree::lab {

/// A lock or a transmission counts as a start only if it lasts this long.
inline constexpr Duration kStableStartDuration = 10s;

/// Logs when one radio's reads stay within the limits of `transmit_ratio`, warm-up included.
class TransmitMonitor {
 public:
  void observe_sample(const ClockObservation& sample);

  /// Returns the start of each span of at least `kStableStartDuration`, in time order.
  [[nodiscard]] const std::vector<ScenarioTime>& get_start_times() const { return start_times_; }

  void transfer_members(auto& archive) { archive.transfer_values(start_times_); }

 private:
  ScenarioTime span_start_ = kNever;  ///< `kNever` outside the limits, and once it is logged.
  bool is_transmitting_ = false;
  std::vector<ScenarioTime> start_times_;
};

/// Returns the start of each lock of at least `kStableStartDuration`, in time order.
[[nodiscard]] std::vector<ScenarioTime> list_stable_lock_times(const NodeHistory& history);

/// Returns the longest time from a radio's last power-on to the next of `list_times(radio)`, or
/// nothing if a radio has none.
[[nodiscard]] std::optional<Extremum> find_slowest_start(
    const NetworkHistory& history,
    const std::function<std::vector<ScenarioTime>(NodeIndex)>& list_times);

}  // namespace synctree::lab
