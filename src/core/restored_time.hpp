// What a restarted node recovers from its clock page.
#pragma once

#include <cstdint>
#include <optional>

#include "core/clock_map.hpp"
#include "core/data_sets.hpp"

namespace synctree {

/// The two sides of a dispute, relative to a time map that covers both.
struct DisputeRecord {
  Interval held_error_ns;  ///< Zero without a dispute.
  Interval held_rate_ppb;
  /// Holds the oscillator epoch while `grandmaster` is zero, because the page has no free bytes.
  double refused_offset_ns = 0;
  double refused_rate_ppb = 0;
  ClockIdentity grandmaster = 0;

  /// Does nothing while a grandmaster is refused, when the oscillator may have jumped anyway.
  void set_oscillator_epoch(std::uint32_t epoch) {
    if (grandmaster == 0) refused_offset_ns = epoch;
  }
  [[nodiscard]] std::optional<std::uint32_t> get_oscillator_epoch() const {
    if (grandmaster != 0 || !Interval{1, UINT32_MAX}.contains(refused_offset_ns)) return {};
    return static_cast<std::uint32_t>(refused_offset_ns);
  }
};

/// The held clock, and the offer of the grandmaster that contradicts it.
struct Dispute {
  TimeMap held_time;
  TimeMap refused_time;
  ClockIdentity grandmaster = 0;  ///< Zero if no directly measured grandmaster is refused.

  [[nodiscard]] DisputeRecord to_record(const TimeMap& covering) const {
    const TimeMap held = align_map(covering, held_time);
    return {held.error_ns, held.slow_rate_ppb,
            to_nanoseconds(refused_time.compute_estimate(covering.anchor) - covering.estimate),
            refused_time.rate_ppb, grandmaster};
  }

  [[nodiscard]] static Dispute from_record(const DisputeRecord& record, const TimeMap& covering) {
    Dispute dispute{covering, covering, record.grandmaster};
    dispute.held_time.error_ns = record.held_error_ns;
    dispute.held_time.slow_rate_ppb = record.held_rate_ppb;
    dispute.refused_time.estimate += round_to_duration(record.refused_offset_ns);
    dispute.refused_time.rate_ppb = record.refused_rate_ppb;
    dispute.refused_time.error_ns = {};
    dispute.refused_time.slow_rate_ppb = Interval{}.shift(record.refused_rate_ppb);
    return dispute;
  }
};

/// The knowledge of time on the clock page that a restarted daemon continues.
struct RestoredTime {
  TimeMap time;
  std::optional<Dispute> dispute;
};

}  // namespace synctree
