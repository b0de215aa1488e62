#include "ptp/session/announce_record.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <tuple>
#include <utility>

#include "core/clock_accuracy.hpp"
#include "core/leap_second.hpp"
#include "proof/compose.hpp"

namespace synctree {
namespace {

/// The clockAccuracy for an error of more than 10 s, and the limit that stands for it.
constexpr std::uint8_t kUnboundedClockAccuracy = 0x31;
constexpr double kUnboundedErrorNs = 1e16;
/// Half of the step between TAI and UTC.
constexpr Duration kMinTimescaleStep = 17s;
/// UTC timestamps repeat or skip the last second of the day. The rest covers the parent's error.
constexpr Duration kLeapSecondMargin = 2s;

std::optional<double> find_announced_error_ns(std::uint8_t clock_accuracy) {
  if (clock_accuracy > kCoarsestClockAccuracy && clock_accuracy <= kUnboundedClockAccuracy)
    return kUnboundedErrorNs;
  return decode_clock_accuracy(clock_accuracy);
}

}  // namespace

bool is_in_path_trace(std::span<const std::uint8_t> path_trace, ClockIdentity identity) {
  for (std::size_t end = sizeof identity; end <= path_trace.size(); end += sizeof identity) {
    if (boost::endian::load_big_u64(&path_trace[end - sizeof identity]) == identity) return true;
  }
  return false;
}

void AnnounceRecord::discard_announce() {
  const std::uint32_t next_epoch = epoch_ + 1;
  *this = {limits_, *leap_table_};
  epoch_ = next_epoch;
}

void AnnounceRecord::store_announce(MonotonicTime now, const Message& announce, Duration period) {
  // A clock may step when it changes any of these.
  const auto get_clock_state = [this] {
    return std::tuple{grandmaster_.quality.clock_class, is_uncertain_, get_timescale()};
  };
  const auto previous_state = get_clock_state();
  const std::optional<double> previous_error_ns = find_max_error_ns();
  const auto get_utc_fields = [this](const TimeProperties& properties) {
    return std::tuple{properties.current_utc_offset_valid, properties.ptp_timescale,
                      get_timescale() == kUtcTimescale ? properties.current_utc_offset : 0};
  };
  has_changed_timescale_ = get_utc_fields(grandmaster_.time_properties) !=
                           get_utc_fields(announce.grandmaster.time_properties);
  grandmaster_ = announce.grandmaster;
  is_uncertain_ = announce.synchronization_uncertain;
  const bool is_new_epoch = epoch_ == 0 || get_clock_state() != previous_state;
  if (is_new_epoch) ++epoch_;
  if (now >= expiry_ + kLeaseDuration || (is_new_epoch && (!is_in_holdover() || is_uncertain_)))
    locked_set_.reset();
  if (is_new_epoch || now >= expiry_ + kLeaseDuration || find_max_error_ns() < previous_error_ns)
    disciplined_start_ = now;

  if (now >= expiry_ || static_cast<std::int16_t>(sequence_id_ - announce.sequence_id) >= 0) {
    confirmed_clock_offset_ = reply_clock_offset_ = std::nullopt;
  } else if (has_changed_timescale_) {
    reply_clock_offset_ = confirmed_clock_offset_;
  } else {
    confirmed_clock_offset_ = reply_clock_offset_;
  }
  sequence_id_ = announce.sequence_id;
  path_trace_.assign(announce.path_trace.begin(), announce.path_trace.end());
  propagated_tlvs_.assign(announce.propagated_tlvs.begin(), announce.propagated_tlvs.end());
  // A parent that resumes from a pause may not have noticed a loss of its reference yet. The lease
  // of a late Announce therefore starts when it was overdue, but lasts until the next one is.
  const MonotonicTime lease_start =
      now < expiry_ ? std::min(now, std::max(receive_time_, now - kLeaseDuration) + period * 3 / 2)
                    : now;
  // Below 1 Hz, the lease keeps the margin beyond the period that it has at 1 Hz.
  expiry_ = lease_start + kLeaseDuration + std::max<Duration>(period - 1s, 0s);
  receive_time_ = now;
}

/// A parent that does not announce the PTP timescale stamps with UTC.
Timescale AnnounceRecord::get_timescale() const {
  return limits_.tai_offset_s.value_or(grandmaster_.time_properties.ptp_timescale ? kTaiTimescale
                                                                                  : kUtcTimescale);
}

TimeWarning AnnounceRecord::check_reply(MonotonicTime request_time, RemoteTime receive_time) {
  const Duration clock_offset = receive_time.time_since_epoch() - request_time.time_since_epoch();
  // Without currentUtcOffsetValid, ptpd stamps UTC under the flags with which ptp4l stamps TAI.
  // Only the absence of a step shows that a parent has kept TAI since it cleared that flag.
  const bool has_valid_offset =
      grandmaster_.time_properties.current_utc_offset_valid ||
      (confirmed_clock_offset_ && abs(clock_offset - *confirmed_clock_offset_) < kMinTimescaleStep);
  reply_clock_offset_ = has_valid_offset ? std::optional{clock_offset} : std::nullopt;
  if (is_uncertain_) return TimeWarning::kSynchronizationUncertain;
  const Duration time = receive_time.time_since_epoch();
  const std::optional<std::int16_t> offset_s =
      get_timescale() == kUtcTimescale ? find_utc_offset_s(time) : get_timescale();
  if (!offset_s || !is_timescale_known(time, has_valid_offset))
    return TimeWarning::kAmbiguousTimescale;
  // The clock of a parent on UTC steps at a leap second.
  if (std::exchange(tai_offset_s_, offset_s).value_or(*offset_s) != offset_s) {
    ++epoch_;
    locked_set_.reset();
    disciplined_start_ = std::max(disciplined_start_, request_time);
  }
  return TimeWarning::kNone;
}

bool AnnounceRecord::is_timescale_known(Duration time, bool has_valid_offset) const {
  const TimeProperties& properties = grandmaster_.time_properties;
  const int announced_s = properties.current_utc_offset;
  const bool has_possible_offset = is_possible_utc_offset(announced_s, ReferenceTime{time});
  // A relay repeats its grandmaster's flags, although ptp4l on software timestamps stamps UTC.
  if (properties.ptp_timescale && grandmaster_.steps_removed == 0 && has_valid_offset &&
      (has_possible_offset || (properties.time_traceable && announced_s != 0))) {
    return get_timescale() != kUtcTimescale;
  }
  return limits_.tai_offset_s ||
         (!properties.ptp_timescale && has_possible_offset && properties.current_utc_offset_valid);
}

std::optional<std::int16_t> AnnounceRecord::find_utc_offset_s(Duration utc_time) const {
  const TimeProperties& properties = grandmaster_.time_properties;
  const int flag_s = properties.get_leap_s();
  if (is_near_leap_time(utc_time, kLeapSecondMargin) &&
      (flag_s != 0 ||
       leap_table_->find_leap_s(find_next_leap_time(utc_time - kLeapSecondMargin)).value_or(0) !=
           0))
    return std::nullopt;
  // ptp4l keeps its flag and its old offset after a leap second, until an operator changes them.
  if (flag_s != 0 && is_leap_flag_stale(utc_time) &&
      flag_s != leap_table_->get_last_leap_s(utc_time))
    return std::nullopt;
  const std::int16_t announced_s = properties.current_utc_offset;
  const bool is_outdated = leap_table_->is_outdated(announced_s, utc_time);
  const bool is_plausible =
      is_possible_utc_offset(announced_s, ReferenceTime{utc_time}) && !is_outdated;
  const std::optional<std::int16_t> listed_s = leap_table_->find_offset_s(utc_time);
  if (listed_s) return is_plausible && announced_s != listed_s ? std::nullopt : listed_s;
  // An offset that is not valid may be an old default, unless no old one can have its value.
  const bool is_current = properties.current_utc_offset_valid ||
                          leap_table_->includes_every_leap(announced_s, utc_time);
  return is_plausible && is_current ? std::optional{announced_s} : std::nullopt;
}

std::optional<double> AnnounceRecord::find_max_error_ns() const {
  const bool is_relay = grandmaster_.steps_removed > 0;
  if (is_relay && !(limits_.no_synctree_ancestor && limits_.max_error_ns)) return std::nullopt;
  return std::max(is_in_holdover() ? limits_.holdover_budget_ns : limits_.max_error_ns,
                  find_announced_error_ns(grandmaster_.quality.clock_accuracy));
}

bool AnnounceRecord::is_in_holdover() const {
  return limits_.holdover_budget_ns &&
         grandmaster_.quality.clock_class == kClassGrandmasterHoldover;
}

void AnnounceRecord::store_status(const SourceStatus& status) {
  // A relay may change to another grandmaster, whose holdover began earlier.
  if (grandmaster_.quality.clock_class == kClassLockedGrandmaster && !is_uncertain_ &&
      grandmaster_.steps_removed == 0 && find_max_error_ns())
    locked_set_ = status.served.time;
}

SourceStatus AnnounceRecord::derive_status(MonotonicTime now, RemoteTime receive_time,
                                           RemoteTime confirmed_time) const {
  const DisciplinedClock clock{.limits = limits_.clock,
                               .max_error_ns = find_max_error_ns().value_or(0),
                               .tai_offset = tai_offset_s_.value_or(get_timescale()) * 1s};
  const OscillatorTime parent_time{receive_time.time_since_epoch()};
  SourceStatus status;
  status.served.time =
      clock.compute_set(OscillatorTime{confirmed_time.time_since_epoch()},
                        now - disciplined_start_ - (receive_time - confirmed_time));
  if (is_in_holdover()) {
    status.served.time = compute_holdover_set(status.served.time, locked_set_, limits_.clock);
    status.served.max_steering_ppb = round_steering_ppb(limits_.max_steering_ppb);
  }
  status.served.is_confirmed = true;
  // A third-party relay follows any step of its grandmaster, so it is no independent witness.
  if (grandmaster_.steps_removed == 0)
    status.served.lock_age_s = static_cast<std::uint32_t>((now - disciplined_start_) / 1s);
  status.estimate = status.served.time.compute_midpoint();
  status.label = {status.estimate.time, grandmaster_.steps_removed};
  status.grandmaster = grandmaster_;
  TimeProperties& properties = status.grandmaster.time_properties;
  properties.ptp_timescale = true;
  if (get_timescale() == kUtcTimescale && tai_offset_s_ &&
      std::exchange(properties.current_utc_offset, *tai_offset_s_) != tai_offset_s_)
    properties.leap61 = properties.leap59 = false;
  if (!is_in_holdover()) status.chain_expiry = parent_time + (expiry_ - now);
  status.oscillator_epoch = epoch_;
  return status;
}

}  // namespace synctree
