// A parent's latest Announce, and the source status that it implies for a third-party parent.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "ptp/session/parent_config.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

/// Why a parent's own messages rule out its time.
enum class TimeWarning : std::uint8_t {
  kNone,
  kAmbiguousTimescale,
  kImpossibleDate,
  kSynchronizationUncertain,
};

/// `path_trace` has 8 bytes for each identity.
[[nodiscard]] bool is_in_path_trace(std::span<const std::uint8_t> path_trace,
                                    ClockIdentity identity);

class AnnounceRecord {
 public:
  /// `leap_table` may change.
  AnnounceRecord(const ThirdPartyLimits& limits, const LeapTable& leap_table)
      : limits_(limits), leap_table_(&leap_table) {}

  /// `period` is the granted interval between Announce messages.
  void store_announce(MonotonicTime now, const Message& announce, Duration period);

  /// Discards everything about the parent, because another clock has replaced it.
  void discard_announce();

  /// Takes a result of `derive_status`, from which a later holdover starts.
  void store_status(const SourceStatus& status);

  /// Returns the end of the lease on a third party's health, which only Announce reports.
  [[nodiscard]] MonotonicTime get_expiry() const { return expiry_; }
  /// Changes whenever the parent's clock may have stepped.
  [[nodiscard]] std::uint32_t get_epoch() const { return epoch_; }
  [[nodiscard]] bool has_in_path(ClockIdentity identity) const {
    return is_in_path_trace(path_trace_, identity);
  }
  /// Returns the limit on a third-party parent's time error; empty if it lacks a declaration.
  [[nodiscard]] std::optional<double> find_max_error_ns() const;
  /// Call for each reply of a third party, whose request it received at `receive_time`, before
  /// `derive_status`.
  [[nodiscard]] TimeWarning check_reply(MonotonicTime request_time, RemoteTime receive_time);
  /// Returns whether the stored Announce describes the timescale differently. Timestamps
  /// since the previous one may then be on another timescale.
  [[nodiscard]] bool has_changed_timescale() const { return has_changed_timescale_; }
  /// Returns the status of a third-party parent that received a request at `receive_time`, and sent
  /// the stored Announce after `confirmed_time`.
  [[nodiscard]] SourceStatus derive_status(MonotonicTime now, RemoteTime receive_time,
                                           RemoteTime confirmed_time) const;

  [[nodiscard]] const std::vector<std::uint8_t>& get_path_trace() const { return path_trace_; }
  [[nodiscard]] const std::vector<std::uint8_t>& get_propagated_tlvs() const {
    return propagated_tlvs_;
  }

 private:
  [[nodiscard]] Timescale get_timescale() const;
  /// Returns whether Announce or the declaration gives the timescale at `time`, without conflict.
  [[nodiscard]] bool is_timescale_known(Duration time, bool has_valid_offset) const;
  /// Returns TAI minus the timestamp `utc_time`; empty if that is in doubt.
  [[nodiscard]] std::optional<std::int16_t> find_utc_offset_s(Duration utc_time) const;
  /// Returns whether the parent announces class 7, and has declared limits for it.
  [[nodiscard]] bool is_in_holdover() const;

  ThirdPartyLimits limits_;
  const LeapTable* leap_table_;
  GrandmasterData grandmaster_;
  std::vector<std::uint8_t> path_trace_;
  std::vector<std::uint8_t> propagated_tlvs_;
  MonotonicTime receive_time_;
  MonotonicTime expiry_ = MonotonicTime::min();
  MonotonicTime disciplined_start_;    ///< The error has been within its present limit since then.
  std::optional<TimeSet> locked_set_;  ///< The last one at class 6, until any class but 7.
  /// The parent's clock minus the timer clock, at the last reply and at the last one that an
  /// Announce confirmed. Empty if the timescale may have changed since currentUtcOffsetValid.
  std::optional<Duration> reply_clock_offset_;
  std::optional<Duration> confirmed_clock_offset_;
  std::uint32_t epoch_ = 0;
  std::optional<std::int16_t>
      tai_offset_s_;  ///< TAI minus the last timestamp that was not in doubt.
  std::uint16_t sequence_id_ = 0;
  bool is_uncertain_ = false;
  bool has_changed_timescale_ = false;
};

}  // namespace synctree
