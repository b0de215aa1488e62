#include "ptp/wire/version_1_adapter.hpp"

#include "ptp/wire/field_codec.hpp"

namespace synctree::layout::version_1 {
namespace {

/// The counts from this one on say only that a node upstream has lost its files.
constexpr int kFirstPresumedCount = 128;
constexpr unsigned kProcessIdCount = 1U << 15U;

/// A client of 0.7.0 revokes at a new count from 1 to 127, and at a new digest of a new process
/// without a record. So each process claims none, unless it has judged a new digest itself, as
/// after the upgrade.
Premises convert_premises(const Premises& premises) {
  if (premises.is_version_1) return premises;
  const auto process_id = static_cast<std::uint16_t>(premises.process_id % kProcessIdCount);
  const int count = premises.revocation_count == 0
                        ? 0
                        : 1 + (process_id + premises.revocation_count) % (kFirstPresumedCount - 1);
  const auto digest =
      static_cast<std::uint32_t>(premises.limit_digest + premises.revocation_time_ms);
  return make_premises(static_cast<std::uint8_t>(count), std::max(1U, digest), process_id,
                       premises.implied_digest != 0);
}

/// A digest of 0 is that of a revocation item.
bool has_revoked(const Premises& earlier, const Premises& premises) {
  const int count = premises.revocation_count;
  const bool has_new_count = count != earlier.revocation_count && count != 0;
  if (has_new_count && count < kFirstPresumedCount) return true;
  if (earlier.limit_digest == 0 || premises.limit_digest == 0 ||
      earlier.limit_digest == premises.limit_digest)
    return false;
  if (earlier.process_id != premises.process_id)
    return has_new_count || premises.implied_digest == 0;
  // A running parent has counted each change, but a later presumed count hides a known one.
  return has_new_count &&
         count != kFirstPresumedCount + (earlier.revocation_count + 1) % kFirstPresumedCount;
}

}  // namespace

Premises make_premises(std::uint8_t revocation_count, std::uint32_t digest,
                       std::uint16_t process_id, bool has_record) {
  return {.process_id = process_id,
          .revocation_count = revocation_count,
          .limit_digest = digest,
          .implied_digest = has_record ? 1U : 0U,
          .is_version_1 = true};
}

std::optional<Revocation> update_premises(ParentPremises& stored, const Premises& premises) {
  const Premises earlier = convert_premises(stored.last);
  const bool is_revoked = has_revoked(earlier, convert_premises(premises));
  if (premises.limit_digest == 0) {
    stored.last = earlier;
    stored.last.revocation_count = premises.revocation_count;
  } else {
    stored = {premises, std::max(stored.known_time_ms, premises.edit_time_ms), premises.shift_sum};
  }
  if (!is_revoked) return std::nullopt;
  // Such a relay also revokes for an edit that came back through a ring.
  return Revocation{.origin = RevocationOrigin::kParent};
}

void append_generation_item(ByteWriter& writer, std::uint32_t generation) {
  append_extension(writer, Extension::kVersion1Generation, kGenerationSize).write(generation);
}

void append_revocation_item(ByteWriter& writer, const Premises& premises) {
  const std::uint8_t count = convert_premises(premises).revocation_count;
  if (count == 0) return;
  ByteWriter data = append_extension(writer, Extension::kVersion1Revocation, kRevocationSize);
  data.write(count);
  data.write<std::uint8_t>(0);  // The shift.
  data.write(kMaxDeclarationErrorNs);
}

Premises read_revocation_item(ByteReader& data) {
  const auto count = data.read<std::uint8_t>();
  data.read_bytes(kRevocationSize - 1);
  return make_premises(count, 0, 0, false);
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
  const Premises premises = convert_premises(status.premises);
  data.write(premises.revocation_count);
  data.write(premises.limit_digest);
  data.write(
      static_cast<std::uint16_t>(2 * premises.process_id + (premises.implied_digest == 0 ? 1 : 0)));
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
  const auto revocation_count = data.read<std::uint8_t>();
  const auto digest = data.read<std::uint32_t>();
  const auto process = data.read<std::uint16_t>();
  status.premises = make_premises(revocation_count, digest, process / 2, process % 2 == 0);
  if (!data.is_valid()) return;
  served.time = {anchor, origin, error_ns, rate_ppb, limits, assurance};
  if (has_followed_time) {
    served.followed_time = {anchor, origin, second_error_ns, second_rate_ppb, limits, assurance};
  } else {
    served.confirmed_radius_ns = std::max(0.0, second_error_ns.high);
  }
}

}  // namespace synctree::layout::version_1
