// What the simulator and the live runner tell the checker.
#pragma once

#include <cstdint>
#include <optional>

#include "clock/clock_record.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// One read of a node's clock page through the public reader code.
struct ClockObservation {
  ScenarioTime time{};
  OscillatorTime oscillator_time;       ///< The node's oscillator at `time`, as the read used it.
  std::optional<ClockReading> reading;  ///< Absent if the read failed or there is no page.
  /// Must change with each power cycle or replaced page, before the first read of the new page.
  std::uint32_t power_cycle_count = 0;
  /// The true rate of a steered PHC against the oscillator.
  std::optional<double> phc_adjustment_ppb;
  /// What a new reader gets, if the read failed only because its time would step from this reader's
  /// last one.
  std::optional<ClockReading> rejected_reading;
};

enum class LifecycleEvent : std::uint8_t {
  kStarted,  ///< The first boot and every restart.
  kCrashed,
  kPaused,
  kResumed,
  kReferenceLost,
  kReferenceRestored,  ///< The grandmaster is told that its reference is back.
  /// The relay sent its first packet since `kStarted` for which `ServiceDetector::is_service`
  /// holds.
  kFirstService,
};

struct LifecycleRecord {
  NodeIndex node = 0;
  ScenarioTime time{};
  LifecycleEvent event = LifecycleEvent::kStarted;
};

}  // namespace synctree::lab
