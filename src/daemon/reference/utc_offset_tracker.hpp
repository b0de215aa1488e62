// Follows TAI - UTC of a node's own reference across leap seconds.
#pragma once

#include <filesystem>
#include <optional>

#include "core/data_sets.hpp"
#include "daemon/reference/utc_offset_store.hpp"

namespace synctree {

/// This close to a leap second, a clock or a receiver may be on either side of it.
inline constexpr Duration kLeapStepMargin = 3500ms;

/// What a healthy reference says about UTC.
struct UtcReport {
  std::optional<std::int16_t> utc_offset_s;  ///< Absent if unknown.
  int leap_s = 0;
  bool is_receiver_offset = false;  ///< As in `PulseReport`.

  friend bool operator==(const UtcReport&, const UtcReport&) = default;
};

struct UtcSample {
  Duration utc_time{};
  /// `utc_time` minus a clock that never steps. Absent if the reference keeps TAI.
  std::optional<Duration> realtime_offset;
  UtcReport report;
  /// The reference has been healthy since the last sample, so no slew can have hidden a leap
  /// second.
  bool is_continuous = true;
};

/// At a leap second, UTC steps and the reported offset changes, but at different times. A fixed
/// option never changes. This class changes the offset with the step, so that TAI stays continuous.
class UtcOffsetTracker {
 public:
  explicit UtcOffsetTracker(const UtcState& state, std::filesystem::path table_path =
                                                       "/usr/share/zoneinfo/leap-seconds.list")
      : state_(state), table_path_(std::move(table_path)) {}

  /// Returns the UTC fields at `sample`, whose date and offset must be possible. Empty if the
  /// offset is unknown; a report with an offset and without a leap second ends that.
  [[nodiscard]] std::optional<TimeProperties> add_sample(const UtcSample& sample);
  [[nodiscard]] const UtcState& get_state() const { return state_; }

 private:
  struct Snapshot {
    UtcState state;
    UtcSample sample;
  };

  /// Restores `snapshot_` if `utc_time` returns to its date, so that a wrong date leaves no trace.
  void handle_date_change(Duration utc_time);
  void start_tracking(const UtcSample& sample);
  /// Returns false if the last leap second may have been false, and stepped back unobserved.
  [[nodiscard]] bool verify_leap_step(const UtcSample& sample);
  /// Returns the leap second that UTC has stepped by since the last sample, or 0.
  [[nodiscard]] int detect_step(const UtcSample& sample) const;
  void apply_step(int step_s, const UtcSample& sample);
  /// Moves `state_` past its expiry, if the leap second of that time is known.
  [[nodiscard]] bool try_pass_expiry(const UtcSample& sample);
  void apply_leap(int leap_s, bool is_confirmed);
  /// Returns false if the report may or may not be from before the last leap second.
  [[nodiscard]] bool apply_reported_offset(const UtcSample& sample);
  /// Returns the result of `add_sample`.
  [[nodiscard]] std::optional<TimeProperties> apply_reported_leap(const UtcSample& sample,
                                                                  bool is_near_leap);
  [[nodiscard]] bool is_offset_known(Duration utc_time) const;

  UtcState state_;
  std::filesystem::path table_path_;
  std::optional<UtcSample> previous_;
  std::optional<Snapshot> snapshot_;  ///< From before the last jump of the date.
  int undone_leap_s_ = 0;             ///< The last leap second, while a step back has undone it.
  bool is_observed_ = false;          ///< The samples have been continuous since before the expiry.
  int unapplied_step_s_ = 0;  ///< Sum of the steps since the last leap that kept `offset_s`.
  bool has_observed_leap_step_ = false;  ///< This instance detected the last leap second's step.
  Duration outage_duration_{};           ///< Of the reference, since that step.
  bool is_step_ambiguous_ = false;       ///< `unapplied_step_s_` is the only cause of `!is_known`.
};

}  // namespace synctree
