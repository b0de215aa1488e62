// Reads and writes the fields that several messages and items share.
#pragma once

#include <algorithm>
#include <cmath>

#include "ptp/wire/codec.hpp"
#include "ptp/wire/layout.hpp"

namespace synctree::layout {

/// Far beyond any real timestamp's error. It keeps later arithmetic finite.
inline constexpr double kMaxTimestampErrorNs = 1e10;

/// Returns the next value. If it is NaN or outside [`low`, `high`], invalidates `reader`.
template <typename Value>
Value read_in_range(ByteReader& reader, Value low, Value high) {
  const auto value = reader.read<Value>();
  if (value >= low && value <= high) [[likely]] {
    return value;
  }
  reader.require(false);
  return Value{};
}

template <typename Time>
Time read_time(ByteReader& reader) {
  return Time{Duration{read_in_range(reader, kMinWireTime.count(), kMaxWireTime.count())}};
}

template <typename Time>
void write_time(ByteWriter& writer, Time time) {
  writer.write<std::int64_t>(time.time_since_epoch().count());
}

template <typename Time>
Time clamp_time(Time time) {
  return std::clamp(time, Time{kMinWireTime}, Time{kMaxWireTime});
}

/// Maps NaN to a limit.
inline double clamp_rate_ppb(double rate_ppb) {
  return std::fmax(std::fmin(rate_ppb, kMaxRatePpb), -kMaxRatePpb);
}

/// Returns the least `Real` that is not below `value`.
template <typename Real>
Real round_up(double value) {
  const auto rounded = static_cast<Real>(value);
  return rounded < value ? std::nextafter(rounded, std::numeric_limits<Real>::infinity()) : rounded;
}

template <typename Real>
Interval read_interval(ByteReader& reader, double max_magnitude) {
  const Real limit = round_up<Real>(max_magnitude);
  const Real low = read_in_range(reader, -limit, limit);
  return {low, read_in_range(reader, low, limit)};
}

/// Clips `interval` to `max_magnitude` and rounds it outward. One that lies wholly outside is sent
/// as the full range, which claims nothing.
template <typename Real>
void write_interval(ByteWriter& writer, Interval interval, double max_magnitude) {
  const Interval range = Interval{}.widen(round_up<Real>(max_magnitude));
  const Interval clipped = interval.intersect(range).value_or(range);
  writer.write(-round_up<Real>(-clipped.low));
  writer.write(round_up<Real>(clipped.high));
}

/// Limits are sent exactly, because a client compares them with those that it has stored.
inline void write_oscillator_limits(ByteWriter& writer, const OscillatorLimits& limits) {
  writer.write(limits.max_drift_ppb_per_s);
  writer.write(limits.max_wander_ppb);
  writer.write(limits.max_offset_ppb);
}

inline OscillatorLimits read_oscillator_limits(ByteReader& reader) {
  OscillatorLimits limits;
  limits.max_drift_ppb_per_s = read_in_range(reader, 0.0, kMaxRatePpb);
  limits.max_wander_ppb = read_in_range(reader, 0.0, kMaxRatePpb);
  limits.max_offset_ppb = read_in_range(reader, 0.0, kMaxRatePpb);
  return limits;
}

/// Writes the Announce body after originTimestamp, with `flags` in its reserved octet.
inline void write_grandmaster(ByteWriter& writer, const GrandmasterData& grandmaster,
                              std::uint8_t flags) {
  writer.write(grandmaster.time_properties.current_utc_offset);
  writer.write(flags);
  write_clock_attributes(writer, grandmaster);
  writer.write(grandmaster.steps_removed);
  writer.write(grandmaster.time_properties.time_source);
}

inline void read_clock_attributes(ByteReader& reader, GrandmasterData& grandmaster) {
  grandmaster.priority1 = reader.read<std::uint8_t>();
  grandmaster.quality.clock_class = reader.read<std::uint8_t>();
  grandmaster.quality.clock_accuracy = reader.read<std::uint8_t>();
  grandmaster.quality.offset_scaled_log_variance = reader.read<std::uint16_t>();
  grandmaster.priority2 = reader.read<std::uint8_t>();
  grandmaster.identity = reader.read<ClockIdentity>();
}

/// Reads the Announce body after originTimestamp, and returns its reserved octet.
inline std::uint8_t read_grandmaster(ByteReader& reader, GrandmasterData& grandmaster) {
  grandmaster.time_properties.current_utc_offset = reader.read<std::int16_t>();
  const auto reserved = reader.read<std::uint8_t>();
  read_clock_attributes(reader, grandmaster);
  grandmaster.steps_removed = reader.read<std::uint16_t>();
  grandmaster.time_properties.time_source = reader.read<std::uint8_t>();
  return reserved;
}

/// Writes the label and the grandmaster of `status`.
inline void write_chain(ByteWriter& writer, const SourceStatus& status) {
  write_time(writer, clamp_time(status.label.origin_time));
  writer.write(status.label.hop_count);
  write_grandmaster(writer, status.grandmaster,
                    pack_time_flags(status.grandmaster.time_properties));
}

inline void read_chain(ByteReader& reader, SourceStatus& status) {
  status.label.origin_time = read_time<ReferenceTime>(reader);
  status.label.hop_count = reader.read<std::uint16_t>();
  const std::uint8_t time_flags = read_grandmaster(reader, status.grandmaster);
  unpack_time_flags(time_flags, status.grandmaster.time_properties);
}

/// Returns `pause` in units of `kChainPauseUnit`, rounded up and saturated.
inline std::uint8_t pack_chain_pause(Duration pause) {
  return static_cast<std::uint8_t>(
      std::clamp<Duration::rep>((pause + kChainPauseUnit - 1ns) / kChainPauseUnit, 0, 0xFF));
}

}  // namespace synctree::layout
