#include <algorithm>
#include <cmath>

#include "ptp/wire/codec.hpp"
#include "ptp/wire/layout.hpp"

namespace synctree {
namespace {

using layout::append_extension;
using layout::append_tlv;
using layout::Extension;
using layout::kMaxErrorNs;
using layout::kMaxRatePpb;
using layout::kTlvHeaderSize;
using layout::pack_flags;

/// IEEE 1588-2019 receivers ignore controlField, but older timestamping hardware matches on it.
std::uint8_t get_control_field(MessageType type) {
  switch (type) {
    case MessageType::kSync:
      return 0;
    case MessageType::kDelayReq:
      return 1;
    case MessageType::kFollowUp:
      return 2;
    case MessageType::kDelayResp:
      return 3;
    case MessageType::kManagement:
      return 4;
    default:
      return 5;
  }
}

std::uint8_t pack_version(unsigned minor_version) {
  return static_cast<std::uint8_t>(minor_version << 4U | layout::kMajorVersion);
}

std::uint8_t pack_second_flag_octet(const Message& message) {
  const bool is_announce = message.type == MessageType::kAnnounce;
  return (is_announce ? layout::pack_time_flags(message.grandmaster.time_properties) : 0U) |
         (message.synchronization_uncertain ? layout::kSynchronizationUncertainFlag : 0U);
}

void write_header(ByteWriter& writer, const Message& message) {
  ByteWriter header(writer.reserve_bytes(layout::kHeaderSize));
  header.write(message.type);
  header.write(pack_version(message.minor_version));
  header.write<std::uint16_t>(0);  // messageLength, set last.
  header.write(message.domain);
  header.write<std::uint8_t>(0);  // minorSdoId
  header.write<std::uint8_t>(layout::kUnicastFlag | (message.two_step ? layout::kTwoStepFlag : 0U));
  header.write(pack_second_flag_octet(message));
  header.write(message.correction_scaled_ns);
  header.write<std::uint32_t>(0);  // messageTypeSpecific
  layout::write_port_identity(header, message.source_port);
  header.write(message.sequence_id);
  header.write(get_control_field(message.type));
  header.write(message.log_interval);
}

void write_timestamp(ByteWriter& writer, ReferenceTime time) {
  const Duration since_epoch = std::max(time.time_since_epoch(), Duration::zero());
  const auto seconds = static_cast<std::uint64_t>(since_epoch / 1s);
  writer.write(static_cast<std::uint16_t>(seconds >> 32U));
  writer.write(static_cast<std::uint32_t>(seconds));
  writer.write(static_cast<std::uint32_t>((since_epoch % 1s).count()));
}

template <typename Time>
void write_time(ByteWriter& writer, Time time) {
  writer.write<std::int64_t>(time.time_since_epoch().count());
}

template <typename Time>
Time clamp_time(Time time) {
  return std::clamp(time, Time{kMinWireTime}, Time{kMaxWireTime});
}

/// Real numbers are sent as binary64, so an interval within `max_magnitude` arrives exactly. One
/// that lies wholly outside is sent as the full range, which claims nothing.
void write_interval(ByteWriter& writer, Interval interval, double max_magnitude) {
  const Interval range{-max_magnitude, max_magnitude};
  const Interval clipped = interval.intersect(range).value_or(range);
  writer.write(clipped.low);
  writer.write(clipped.high);
}

/// Writes the Announce body after originTimestamp, with `flags` in its reserved octet.
void write_grandmaster(ByteWriter& writer, const GrandmasterData& grandmaster, std::uint8_t flags) {
  writer.write(grandmaster.time_properties.current_utc_offset);
  writer.write(flags);
  layout::write_clock_attributes(writer, grandmaster);
  writer.write(grandmaster.steps_removed);
  writer.write(grandmaster.time_properties.time_source);
}

void write_announce_tlvs(ByteWriter& writer, const Message& message) {
  // PATH_TRACE is first, because ptp4l reads the first TLV as the path without checking its type.
  if (!message.path_trace.empty()) {
    if (kTlvHeaderSize + message.path_trace.size() > writer.get_remaining_size()) return;
    append_tlv(writer, layout::kPathTraceTlv, message.path_trace.size())
        .write_bytes(message.path_trace);
  }
  ByteReader tlvs(message.propagated_tlvs);
  while (tlvs.get_remaining_size() > 0) {
    const auto type = tlvs.read<std::uint16_t>();
    const auto value = tlvs.read_bytes(tlvs.read<std::uint16_t>());
    if (tlvs.is_valid() && kTlvHeaderSize + value.size() <= writer.get_remaining_size()) {
      append_tlv(writer, type, value.size()).write_bytes(value);
    }
  }
}

void write_negotiation(ByteWriter& writer, const NegotiationTlv& negotiation) {
  const bool is_grant = negotiation.action == NegotiationAction::kGrant;
  const bool is_request = negotiation.action == NegotiationAction::kRequest;
  std::size_t value_size = 2;
  if (is_request) value_size = 6;
  if (is_grant) value_size = 8;
  ByteWriter value = append_tlv(writer, static_cast<std::uint16_t>(negotiation.action), value_size);
  value.write(static_cast<std::uint8_t>(static_cast<unsigned>(negotiation.message_type) << 4U));
  if (is_request || is_grant) {
    value.write(negotiation.log_interval);
    value.write(negotiation.duration_s);
  }
  if (!is_request) value.write<std::uint8_t>(0);
  if (is_grant) value.write(pack_flags(negotiation.duration_s != 0));  // renewalInvited
}

void write_management(ByteWriter& writer, const ManagementBody& management) {
  writer.write(management.starting_boundary_hops);
  writer.write(management.boundary_hops);
  writer.write(management.action);
  writer.write<std::uint8_t>(0);
  if (management.error_id != 0) {
    ByteWriter value = append_tlv(writer, layout::kManagementErrorTlv, 8);
    value.write(management.error_id);
    value.write(management.management_id);
    value.write<std::uint32_t>(0);
    return;
  }
  const std::size_t padding_size = management.data.size() % 2;
  const std::size_t value_size = 2 + management.data.size() + padding_size;
  if (kTlvHeaderSize + value_size > writer.get_remaining_size()) return;
  ByteWriter value = append_tlv(writer, layout::kManagementTlv, value_size);
  value.write(management.management_id);
  value.write_bytes(management.data);
  if (padding_size != 0) value.write<std::uint8_t>(0);
}

void write_session(ByteWriter& writer, const SessionTlv& session) {
  ByteWriter data = append_extension(writer, Extension::kSession, layout::kSessionSize);
  data.write(pack_flags(session.is_relay, session.is_standby, session.short_exchange,
                        session.has_fixed_event_size, session.accepts_sparse_timestamps));
  data.write<std::uint8_t>(0);
}

void write_revocation(ByteWriter& writer, const RevocationTlv& revocation) {
  ByteWriter data = append_extension(writer, Extension::kRevocation, layout::kRevocationSize);
  data.write(revocation.count);
  data.write(layout::pack_duration(round_to_duration(revocation.shift_ns)));
  data.write(std::fmin(revocation.radius_ns, kMaxErrorNs));
}

void write_reply(ByteWriter& writer, const ReplyTlv& reply) {
  ByteWriter data = append_extension(writer, Extension::kReply, layout::kReplySize);
  data.write(pack_flags(reply.previous_transmit_time.has_value()));
  data.write(layout::pack_duration(reply.request_residence_time));
  data.write(reply.previous_sequence_id);
  write_time(data, reply.request_receive_time);
  write_time(data, reply.previous_transmit_time.value_or(RemoteTime{}));
  if (reply.generation != 0)
    append_extension(writer, Extension::kGeneration, layout::kGenerationSize)
        .write(reply.generation);
}

void write_raw_timestamp(ByteWriter& writer, RemoteTime time) {
  ByteWriter data = append_extension(writer, Extension::kRawTimestamp, layout::kRawTimestampSize);
  write_time(data, time);
}

void write_status(ByteWriter& writer, const SourceStatus& status) {
  ByteWriter data = append_extension(writer, Extension::kStatus, layout::kStatusSize);
  const ServedTime& served = status.served;
  const Duration::rep pause_count = std::min<Duration::rep>(
      (status.chain_pause + layout::kChainPauseUnit - 1ns) / layout::kChainPauseUnit, 0xFF);
  const OscillatorTime expiry_with_pause{
      Duration{(status.chain_expiry.time_since_epoch().count() & ~0xFF) | pause_count}};
  const bool has_pause = pause_count > 0 && clamp_time(expiry_with_pause) == expiry_with_pause;
  data.write(pack_flags(status.draining, false, served.followed_time.has_value(),
                        served.follows_suspect, served.is_confirmed, has_pause));
  data.write(served.withdrawal_count);
  data.write(status.oscillator_epoch);
  write_time(data, clamp_time(status.label.origin_time));
  data.write(status.label.hop_count);
  write_grandmaster(data, status.grandmaster,
                    layout::pack_time_flags(status.grandmaster.time_properties));
  // The extreme values of the type stand for "always" and "never".
  write_time(data, has_pause ? expiry_with_pause : clamp_time(status.chain_expiry));
  const ReferenceTime origin = clamp_time(status.estimate.time);
  const TimeSet& time = served.time;
  write_time(data, time.get_anchor());
  write_time(data, origin);
  data.write(std::fmax(std::fmin(status.estimate.rate_ppb, kMaxRatePpb), -kMaxRatePpb));
  write_interval(data, time.compute_error_ns(origin), kMaxErrorNs);
  write_interval(data, time.get_rate_ppb(), kMaxRatePpb);
  data.write(time.get_limits().max_drift_ppb_per_s);
  data.write(time.get_limits().max_wander_ppb);
  data.write(time.get_limits().max_offset_ppb);
  data.write(status.max_timestamp_error_ns);
  const std::optional<TimeSet>& followed = served.followed_time;
  write_interval(
      data, followed ? followed->compute_error_ns(origin) : Interval{0, served.confirmed_radius_ns},
      kMaxErrorNs);
  data.write(served.max_steering_ppb);
  write_interval(data, followed ? followed->get_rate_ppb() : Interval{}, kMaxRatePpb);
  data.write(served.lock_age_s);
  data.write(status.lease_age_ms);
  data.write(time.get_assurance());
  data.write(served.revocation_count);
  data.write(status.limit_summary.digest);
  data.write(static_cast<std::uint16_t>(2 * status.limit_summary.process_id +
                                        (status.limit_summary.lacks_record ? 1 : 0)));
}

void write_freshness(ByteWriter& writer, const FreshnessTlv& freshness) {
  ByteWriter data = append_extension(writer, Extension::kFreshness, layout::kFreshnessSize);
  data.write(freshness.nonce);
  data.write(freshness.counter);
  data.write(freshness.echoed_nonce);
  data.write(freshness.echoed_counter);
}

void write_body(ByteWriter& writer, const Message& message) {
  switch (message.type) {
    case MessageType::kSync:
    case MessageType::kDelayReq:
    case MessageType::kFollowUp:
      write_timestamp(writer, message.timestamp);
      break;
    case MessageType::kDelayResp:
      write_timestamp(writer, message.timestamp);
      layout::write_port_identity(writer, message.target_port);
      break;
    case MessageType::kAnnounce:
      write_timestamp(writer, message.timestamp);
      write_grandmaster(writer, message.grandmaster, 0);
      write_announce_tlvs(writer, message);
      break;
    case MessageType::kSignaling:
      layout::write_port_identity(writer, message.target_port);
      for (const auto& negotiation : message.negotiations) write_negotiation(writer, negotiation);
      if (message.session) write_session(writer, *message.session);
      if (message.revocation) write_revocation(writer, *message.revocation);
      break;
    case MessageType::kManagement:
      layout::write_port_identity(writer, message.target_port);
      write_management(writer, message.management.value_or(ManagementBody{}));
      break;
  }
}

}  // namespace

// Inlining the whole call tree keeps the writer in registers and folds its bounds checks.
[[gnu::flatten]] std::span<std::uint8_t> encode_message(const Message& message,
                                                        std::span<std::uint8_t> buffer) {
  ByteWriter writer(buffer);
  write_header(writer, message);
  write_body(writer, message);
  if (message.reply) write_reply(writer, *message.reply);
  if (message.raw_timestamp) write_raw_timestamp(writer, *message.raw_timestamp);
  if (message.status) write_status(writer, *message.status);
  if (message.freshness) write_freshness(writer, *message.freshness);
  layout::set_message_length(writer.get_written_bytes());
  return writer.get_written_bytes();
}

void set_sender(std::span<std::uint8_t> encoded, PortIdentity source_port, std::uint8_t domain,
                std::uint8_t minor_version) {
  encoded[layout::kVersionOffset] = pack_version(minor_version);
  encoded[layout::kDomainOffset] = domain;
  ByteWriter writer(encoded.subspan(layout::kSourcePortOffset));
  layout::write_port_identity(writer, source_port);
}

}  // namespace synctree
