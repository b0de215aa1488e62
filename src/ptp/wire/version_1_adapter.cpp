#include "ptp/wire/version_1_adapter.hpp"

#include "ptp/wire/field_codec.hpp"

namespace synctree::layout::version_1 {

void append_generation_item(ByteWriter& writer, std::uint32_t generation) {
  append_extension(writer, Extension::kVersion1Generation, kGenerationSize).write(generation);
}

void append_revocation_item(ByteWriter& writer, const RevocationTlv& revocation) {
  ByteWriter data = append_extension(writer, Extension::kVersion1Revocation, kRevocationSize);
  data.write(revocation.count);
  data.write(pack_duration(round_to_duration(revocation.shift_ns)));
  data.write(std::fmin(revocation.radius_ns, kMaxErrorNs));
}

RevocationTlv read_revocation_item(ByteReader& data) {
  RevocationTlv revocation;
  revocation.count = data.read<std::uint8_t>();
  revocation.shift_ns = to_nanoseconds(unpack_duration(data.read<std::uint8_t>()));
  revocation.radius_ns = read_in_range(data, 0.0, kMaxErrorNs);
  return revocation;
}

void append_status_item(ByteWriter& writer, const SourceStatus& status) {
  ByteWriter data = append_extension(writer, Extension::kVersion1Status, kStatusSize);
  const ServedTime& served = status.served;
  // The chain's pause replaces the last octet of its expiry.
  const std::uint8_t pause_count = pack_chain_pause(status.chain_pause);
  const OscillatorTime expiry_with_pause{
      Duration{(status.chain_expiry.time_since_epoch().count() & ~0xFF) | pause_count}};
  const bool has_pause = pause_count > 0 && clamp_time(expiry_with_pause) == expiry_with_pause;
  data.write(pack_flags(status.draining, false, served.followed_time.has_value(),
                        served.follows_suspect, served.is_confirmed, has_pause));
  data.write(served.withdrawal_count);
  data.write(status.oscillator_epoch);
  write_chain(data, status);
  write_time(data, has_pause ? expiry_with_pause : clamp_time(status.chain_expiry));
  const ReferenceTime origin = clamp_time(status.estimate.time);
  const TimeSet& time = served.time;
  write_time(data, time.get_anchor());
  write_time(data, origin);
  data.write(clamp_rate_ppb(status.estimate.rate_ppb));
  write_interval<double>(data, time.compute_error_ns(origin), kMaxErrorNs);
  write_interval<double>(data, time.get_rate_ppb(), kMaxRatePpb);
  write_oscillator_limits(data, time.get_limits());
  data.write(status.max_timestamp_error_ns);
  // The followed set and the confirmed radius share a field.
  const std::optional<TimeSet>& followed = served.followed_time;
  write_interval<double>(
      data, followed ? followed->compute_error_ns(origin) : Interval{0, served.confirmed_radius_ns},
      kMaxErrorNs);
  data.write(served.max_steering_ppb);
  write_interval<double>(data, followed ? followed->get_rate_ppb() : Interval{}, kMaxRatePpb);
  data.write(served.lock_age_s);
  data.write(status.lease_age_ms);
  data.write(time.get_assurance());
  data.write(served.revocation_count);
  data.write(status.limit_summary.digest);
  data.write(static_cast<std::uint16_t>(2 * status.limit_summary.process_id +
                                        (status.limit_summary.lacks_record ? 1 : 0)));
}

void read_status_item(ByteReader& data, SourceStatus& status) {
  ServedTime& served = status.served;
  bool reserved_flag = false;
  bool has_followed_time = false;
  bool has_pause = false;
  unpack_flags(data.read<std::uint8_t>(), status.draining, reserved_flag, has_followed_time,
               served.follows_suspect, served.is_confirmed, has_pause);
  served.follows_suspect &= has_followed_time;
  served.withdrawal_count = data.read<std::uint8_t>();
  status.oscillator_epoch = data.read<std::uint32_t>();
  read_chain(data, status);
  status.chain_expiry = read_time<OscillatorTime>(data);
  const auto pause_count =
      static_cast<std::uint8_t>(status.chain_expiry.time_since_epoch().count());
  status.chain_pause = has_pause ? pause_count * kChainPauseUnit : 0s;
  const auto anchor = read_time<OscillatorTime>(data);
  const auto origin = read_time<ReferenceTime>(data);
  status.estimate = {anchor, origin, read_in_range(data, -kMaxRatePpb, kMaxRatePpb)};
  const Interval error_ns = read_interval<double>(data, kMaxErrorNs);
  const Interval rate_ppb = read_interval<double>(data, kMaxRatePpb);
  const OscillatorLimits limits = read_oscillator_limits(data);
  status.max_timestamp_error_ns = read_in_range(data, 0.0, kMaxTimestampErrorNs);
  const Interval second_error_ns = read_interval<double>(data, kMaxErrorNs);
  served.max_steering_ppb = read_in_range(data, 0U, static_cast<std::uint32_t>(kMaxRatePpb));
  const Interval second_rate_ppb = read_interval<double>(data, kMaxRatePpb);
  served.lock_age_s = data.read<std::uint32_t>();
  status.lease_age_ms = data.read<std::uint16_t>();
  const auto assurance = read_in_range(data, Assurance::kUnknown, Assurance::kProven);
  served.revocation_count = data.read<std::uint8_t>();
  const auto digest = data.read<std::uint32_t>();
  const auto process = data.read<std::uint16_t>();
  status.limit_summary = {digest, static_cast<std::uint16_t>(process / 2), process % 2 != 0};
  if (!data.is_valid()) return;
  served.time = {anchor, origin, error_ns, rate_ppb, limits, assurance};
  if (has_followed_time) {
    served.followed_time = {anchor, origin, second_error_ns, second_rate_ppb, limits, assurance};
  } else {
    served.confirmed_radius_ns = std::max(0.0, second_error_ns.high);
  }
}

}  // namespace synctree::layout::version_1
