#include "ptp/wire/status_item.hpp"

#include "ptp/wire/field_codec.hpp"

namespace synctree::layout {
namespace {

void write_edit_time(ByteWriter& data, EditTime time_ms) {
  data.write(static_cast<std::uint16_t>(time_ms >> 32));
  data.write(static_cast<std::uint32_t>(time_ms));
}

EditTime read_edit_time(ByteReader& data) {
  const EditTime high_bits = data.read<std::uint16_t>();
  return high_bits << 32 | data.read<std::uint32_t>();
}

void write_premises(ByteWriter& data, const Premises& premises) {
  data.write(premises.process_id);
  data.write(premises.revocation_count);
  data.write(premises.max_shift_exponent);
  data.write(premises.limit_digest);
  data.write(premises.implied_digest);
  write_edit_time(data, premises.revocation_time_ms);
  write_edit_time(data, premises.edit_time_ms);
  data.write(premises.shift_sum);
}

void write_link(ByteWriter& data, const LinkStatus& link) {
  data.write(link.oscillator_epoch);
  write_oscillator_limits(data, link.oscillator_limits);
  data.write(link.max_timestamp_error_ns);
  write_premises(data, link.premises);
}

void write_set(ByteWriter& data, const TimeSet& set, ReferenceTime origin) {
  write_interval<float>(data, set.compute_error_ns(origin), kMaxErrorNs);
  write_interval<float>(data, set.get_rate_ppb(), kMaxRatePpb);
}

LinkStatus read_link(ByteReader& data) {
  LinkStatus link;
  link.oscillator_epoch = data.read<std::uint32_t>();
  link.oscillator_limits = read_oscillator_limits(data);
  link.max_timestamp_error_ns = read_in_range(data, 0.0, kMaxTimestampErrorNs);
  link.premises = read_premises_item(data);
  return link;
}

}  // namespace

void append_premises_item(ByteWriter& writer, const Premises& premises) {
  ByteWriter data = append_extension(writer, Extension::kPremises, kPremisesSize);
  write_premises(data, premises);
}

Premises read_premises_item(ByteReader& data) {
  Premises premises;
  premises.process_id = data.read<std::uint32_t>();
  premises.revocation_count = data.read<std::uint8_t>();
  premises.max_shift_exponent = data.read<std::uint8_t>();
  premises.limit_digest = data.read<std::uint32_t>();
  premises.implied_digest = data.read<std::uint32_t>();
  premises.revocation_time_ms = read_edit_time(data);
  premises.edit_time_ms = read_edit_time(data);
  premises.shift_sum = data.read<std::uint32_t>();
  return premises;
}

[[gnu::flatten]] void append_link_item(ByteWriter& writer, const LinkStatus& link) {
  ByteWriter data = append_extension(writer, Extension::kLink, kLinkSize);
  write_link(data, link);
  data.write(link.awaited_relay.identity);
  data.write(link.awaited_relay.hop_count);
  data.write(std::uint8_t{0});
}

[[gnu::flatten]] LinkStatus read_link_item(ByteReader& data) {
  LinkStatus link = read_link(data);
  link.awaited_relay.identity = data.read<ClockIdentity>();
  link.awaited_relay.hop_count = data.read<std::uint8_t>();
  data.read_bytes(1);  // Reserved.
  return link;
}

[[gnu::flatten]] void append_status_item(ByteWriter& writer, const SourceStatus& status) {
  ByteWriter data = append_extension(writer, Extension::kStatus, kStatusSize);
  const ServedTime& served = status.served;
  data.write(pack_flags(status.draining, served.followed_time.has_value(), served.follows_suspect,
                        served.is_confirmed, status.has_healthy_holdover,
                        status.is_drain_forwarded));
  data.write(served.withdrawal_count);
  write_chain(data, status);
  data.write(served.branch);
  // The extreme values of the type stand for "always" and "never".
  write_time(data, clamp_time(status.chain_expiry));
  data.write(pack_chain_pause(status.chain_pause));
  data.write(static_cast<std::uint8_t>(static_cast<unsigned>(served.time.get_assurance()) |
                                       status.overflow_distance << kOverflowDistanceShift));
  data.write(status.lease_age_ms);
  data.write(served.lock_age_s);
  const ReferenceTime origin = clamp_time(status.estimate.time);
  write_time(data, served.time.get_anchor());
  write_time(data, origin);
  data.write(static_cast<float>(clamp_rate_ppb(status.estimate.rate_ppb)));
  write_set(data, served.time, origin);
  write_set(data, served.followed_time.value_or(served.time), origin);
  data.write(round_up<float>(std::fmin(served.confirmed_radius_ns, kMaxErrorNs)));
  data.write(served.max_steering_ppb);
  write_link(data, status.get_link_status());
}

[[gnu::flatten]] void read_status_item(ByteReader& data, SourceStatus& status) {
  ServedTime& served = status.served;
  bool has_followed_time = false;
  unpack_flags(data.read<std::uint8_t>(), status.draining, has_followed_time,
               served.follows_suspect, served.is_confirmed, status.has_healthy_holdover,
               status.is_drain_forwarded);
  served.follows_suspect &= has_followed_time;
  served.withdrawal_count = data.read<std::uint8_t>();
  read_chain(data, status);
  served.branch = data.read<std::uint32_t>();
  status.chain_expiry = read_time<OscillatorTime>(data);
  status.chain_pause = data.read<std::uint8_t>() * kChainPauseUnit;
  const auto assurance_octet = data.read<std::uint8_t>();
  const auto assurance = static_cast<Assurance>(assurance_octet % (1U << kOverflowDistanceShift));
  status.overflow_distance = assurance_octet >> kOverflowDistanceShift;
  data.require(assurance <= Assurance::kProven && status.overflow_distance <= kMaxOverflowDistance);
  status.lease_age_ms = data.read<std::uint16_t>();
  served.lock_age_s = data.read<std::uint32_t>();
  const auto anchor = read_time<OscillatorTime>(data);
  const auto origin = read_time<ReferenceTime>(data);
  status.estimate = {anchor, origin, read_in_range<float>(data, -kMaxRatePpb, kMaxRatePpb)};
  const Interval error_ns = read_interval<float>(data, kMaxErrorNs);
  const Interval rate_ppb = read_interval<float>(data, kMaxRatePpb);
  const Interval followed_error_ns = read_interval<float>(data, kMaxErrorNs);
  const Interval followed_rate_ppb = read_interval<float>(data, kMaxRatePpb);
  served.confirmed_radius_ns = read_in_range(data, 0.0F, round_up<float>(kMaxErrorNs));
  served.max_steering_ppb = read_in_range(data, 0U, static_cast<std::uint32_t>(kMaxRatePpb));
  const LinkStatus link = read_link(data);
  if (!data.is_valid()) return;
  status.oscillator_epoch = link.oscillator_epoch;
  status.max_timestamp_error_ns = link.max_timestamp_error_ns;
  status.premises = link.premises;
  const OscillatorLimits& limits = link.oscillator_limits;
  served.time = {anchor, origin, error_ns, rate_ppb, limits, assurance};
  if (has_followed_time)
    served.followed_time = {anchor, origin,   followed_error_ns, followed_rate_ppb,
                            limits, assurance};
}

}  // namespace synctree::layout
