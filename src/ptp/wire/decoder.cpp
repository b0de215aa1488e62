#include <algorithm>
#include <utility>

#include "ptp/wire/codec.hpp"
#include "ptp/wire/layout.hpp"

namespace synctree {
namespace {

using layout::Extension;
using layout::kMaxErrorNs;
using layout::kMaxRatePpb;

// Limits far beyond any real network or oscillator. They keep later arithmetic finite.
constexpr double kMaxTimestampErrorNs = 1e10;
constexpr std::int64_t kMaxCorrectionScaledNs = Duration{100s}.count() * 65536;
constexpr std::int8_t kMaxLogInterval = 30;  // The domain of `to_period`.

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

Interval read_interval(ByteReader& reader, double max_magnitude) {
  const double low = read_in_range(reader, -max_magnitude, max_magnitude);
  return {low, read_in_range(reader, low, max_magnitude)};
}

ReferenceTime read_timestamp(ByteReader& reader) {
  reader.require(reader.read<std::uint16_t>() == 0);  // `kMaxWireTime` is below 2^32 s.
  const std::chrono::seconds seconds{
      read_in_range<std::uint32_t>(reader, 0, kMaxWireTime / 1s - 1)};
  return ReferenceTime{seconds + Duration{read_in_range<std::uint32_t>(reader, 0, 999'999'999)}};
}

PortIdentity read_port_identity(ByteReader& reader) {
  return {reader.read<ClockIdentity>(), reader.read<std::uint16_t>()};
}

/// Reads the Announce body after originTimestamp, and returns its reserved octet.
std::uint8_t read_grandmaster(ByteReader& reader, GrandmasterData& grandmaster) {
  grandmaster.time_properties.current_utc_offset = reader.read<std::int16_t>();
  const auto reserved = reader.read<std::uint8_t>();
  grandmaster.priority1 = reader.read<std::uint8_t>();
  grandmaster.quality.clock_class = reader.read<std::uint8_t>();
  grandmaster.quality.clock_accuracy = reader.read<std::uint8_t>();
  grandmaster.quality.offset_scaled_log_variance = reader.read<std::uint16_t>();
  grandmaster.priority2 = reader.read<std::uint8_t>();
  grandmaster.identity = reader.read<ClockIdentity>();
  grandmaster.steps_removed = reader.read<std::uint16_t>();
  grandmaster.time_properties.time_source = reader.read<std::uint8_t>();
  return reserved;
}

void read_revocation(ByteReader& data, RevocationTlv& revocation) {
  revocation.count = data.read<std::uint8_t>();
  revocation.shift_ns = to_nanoseconds(layout::unpack_duration(data.read<std::uint8_t>()));
  revocation.radius_ns = read_in_range(data, 0.0, kMaxErrorNs);
}

void read_session(ByteReader& data, SessionTlv& session) {
  layout::unpack_flags(data.read<std::uint8_t>(), session.is_relay, session.is_standby,
                       session.short_exchange, session.has_fixed_event_size,
                       session.accepts_sparse_timestamps);
  data.read_bytes(1);
}

void read_reply(ByteReader& data, ReplyTlv& reply) {
  bool has_previous = false;
  layout::unpack_flags(data.read<std::uint8_t>(), has_previous);
  reply.request_residence_time = layout::unpack_duration(data.read<std::uint8_t>());
  reply.previous_sequence_id = data.read<std::uint16_t>();
  reply.request_receive_time = read_time<RemoteTime>(data);
  const auto previous_transmit_time = read_time<RemoteTime>(data);
  if (has_previous) reply.previous_transmit_time = previous_transmit_time;
}

void read_status(ByteReader& data, SourceStatus& status) {
  ServedTime& served = status.served;
  bool has_legacy_dispute = false;
  bool has_followed_time = false;
  bool has_pause = false;
  layout::unpack_flags(data.read<std::uint8_t>(), status.draining, has_legacy_dispute,
                       has_followed_time, served.follows_suspect, served.is_confirmed, has_pause);
  served.withdrawal_count = data.read<std::uint8_t>();
  status.oscillator_epoch = data.read<std::uint32_t>();
  status.label.origin_time = read_time<ReferenceTime>(data);
  status.label.hop_count = data.read<std::uint16_t>();
  const std::uint8_t time_flags = read_grandmaster(data, status.grandmaster);
  layout::unpack_time_flags(time_flags, status.grandmaster.time_properties);
  status.chain_expiry = read_time<OscillatorTime>(data);
  const auto pause_count =
      static_cast<std::uint8_t>(status.chain_expiry.time_since_epoch().count());
  status.chain_pause = has_pause ? pause_count * layout::kChainPauseUnit : 0s;
  const auto anchor = read_time<OscillatorTime>(data);
  const auto origin = read_time<ReferenceTime>(data);
  status.estimate = {anchor, origin, read_in_range(data, -kMaxRatePpb, kMaxRatePpb)};
  const Interval error_ns = read_interval(data, kMaxErrorNs);
  const Interval rate_ppb = read_interval(data, kMaxRatePpb);
  OscillatorLimits limits;
  limits.max_drift_ppb_per_s = read_in_range(data, 0.0, kMaxRatePpb);
  limits.max_wander_ppb = read_in_range(data, 0.0, kMaxRatePpb);
  limits.max_offset_ppb = read_in_range(data, 0.0, kMaxRatePpb);
  status.max_timestamp_error_ns = read_in_range(data, 0.0, kMaxTimestampErrorNs);
  const Interval second_error_ns = read_interval(data, kMaxErrorNs);
  Interval second_rate_ppb = rate_ppb;
  auto assurance = Assurance::kUnknown;
  // Releases up to 0.4.0 end the item before or after the next field, which they reserve.
  if (data.get_remaining_size() > sizeof(std::uint32_t)) {
    served.max_steering_ppb = read_in_range(data, 0U, static_cast<std::uint32_t>(kMaxRatePpb));
    second_rate_ppb = read_interval(data, kMaxRatePpb);
    served.lock_age_s = data.read<std::uint32_t>();
    status.lease_age_ms = data.read<std::uint16_t>();
    assurance = read_in_range(data, Assurance::kUnknown, Assurance::kProven);
    served.revocation_count = data.read<std::uint8_t>();
    if (data.get_remaining_size() > 0) {
      const auto digest = data.read<std::uint32_t>();
      const auto process = data.read<std::uint16_t>();
      status.limit_summary = {digest, static_cast<std::uint16_t>(process / 2), process % 2 != 0};
      if (!has_followed_time) served.confirmed_radius_ns = std::max(0.0, second_error_ns.high);
    }
  }
  if (!data.is_valid()) return;
  served.time = {anchor, origin, error_ns, rate_ppb, limits, assurance};
  const TimeSet second_set{anchor, origin, second_error_ns, second_rate_ppb, limits, assurance};
  if (has_followed_time) served.followed_time = second_set;
  served.follows_suspect &= has_followed_time;
  // In a dispute, those releases send the suspect's set first, and then their checkpoint.
  if (has_legacy_dispute) {
    served.followed_time = std::exchange(served.time, served.time.compute_hull(second_set));
    served.follows_suspect = true;
  }
}

/// Ignores other organizations, unknown subtypes and bytes that a later version appends.
void read_extension(ByteReader& value, Message& message) {
  const auto prefix = value.read<std::uint32_t>();
  const auto subtype = value.read<Extension>();
  if (prefix != layout::kExtensionPrefix) return;
  switch (subtype) {
    case Extension::kSession:
      read_session(value, message.session.emplace());
      break;
    case Extension::kRevocation:
      read_revocation(value, message.revocation.emplace());
      break;
    case Extension::kReply:
      read_reply(value, message.reply.emplace());
      break;
    case Extension::kGeneration:
      if (message.reply) message.reply->generation = value.read<std::uint32_t>();
      break;
    case Extension::kRawTimestamp:
      message.raw_timestamp = read_time<RemoteTime>(value);
      break;
    case Extension::kStatus:
      read_status(value, message.status.emplace());
      break;
    case Extension::kFreshness:
      message.freshness = FreshnessTlv{value.read<std::uint64_t>(), value.read<std::uint64_t>(),
                                       value.read<std::uint64_t>(), value.read<std::uint64_t>()};
      break;
  }
}

void read_negotiation(ByteReader& value, NegotiationAction action, Message& message) {
  NegotiationTlv negotiation{.action = action};
  negotiation.message_type = static_cast<MessageType>(value.read<std::uint8_t>() >> 4U);
  if (action == NegotiationAction::kRequest || action == NegotiationAction::kGrant) {
    negotiation.log_interval =
        std::clamp<std::int8_t>(value.read<std::int8_t>(), -kMaxLogInterval, kMaxLogInterval);
    negotiation.duration_s = value.read<std::uint32_t>();
  }
  if (action != NegotiationAction::kRequest) value.read_bytes(1);
  if (action == NegotiationAction::kGrant) value.read_bytes(1);  // renewalInvited
  value.require(message.negotiations.size() < kMaxNegotiationCount);
  if (value.is_valid()) message.negotiations.push_back(negotiation);
}

void read_management(ByteReader& reader, ManagementBody& management) {
  management.starting_boundary_hops = reader.read<std::uint8_t>();
  management.boundary_hops = reader.read<std::uint8_t>();
  management.action = static_cast<ManagementAction>(reader.read<std::uint8_t>() & 0x0FU);
  reader.read_bytes(1);
  const auto type = reader.read<std::uint16_t>();
  ByteReader value(reader.read_bytes(reader.read<std::uint16_t>()));
  const bool is_error = type == layout::kManagementErrorTlv;
  if (is_error) management.error_id = read_in_range<std::uint16_t>(value, 1, 0xFFFF);
  management.management_id = value.read<std::uint16_t>();
  if (is_error) value.read_bytes(4);
  reader.require(value.is_valid() && value.get_remaining_size() % 2 == 0 &&
                 (is_error || type == layout::kManagementTlv));
  if (!is_error) management.data = value.read_bytes(value.get_remaining_size());
}

/// Propagated TLVs need not be adjacent in the packet, so they are gathered in a buffer.
void append_propagated_tlv(std::uint16_t type, std::span<const std::uint8_t> value,
                           Message& message) {
  thread_local MessageBuffer buffer;
  ByteWriter writer(buffer);
  writer.reserve_bytes(message.propagated_tlvs.size());
  if (layout::kTlvHeaderSize + value.size() > writer.get_remaining_size()) return;
  layout::append_tlv(writer, type, value.size()).write_bytes(value);
  message.propagated_tlvs = writer.get_written_bytes();
}

/// IEEE 1588-2019 14.2.2.
bool is_propagated(std::uint16_t type) {
  return type == layout::kAlternateTimeOffsetTlv ||
         (type >= layout::kFirstPropagatedTlv && type <= layout::kLastPropagatedTlv);
}

void read_tlv(ByteReader& reader, Message& message) {
  const auto type = reader.read<std::uint16_t>();
  const auto bytes = reader.read_bytes(reader.read<std::uint16_t>());
  const auto action = static_cast<NegotiationAction>(type);
  ByteReader value(bytes);
  if (type == layout::kExtensionTlv) {
    read_extension(value, message);
  } else if (type == layout::kAuthenticationTlv && reader.get_remaining_size() == 0) {
    message.authentication = bytes;
  } else if (message.type == MessageType::kSignaling && action >= NegotiationAction::kRequest &&
             action <= NegotiationAction::kAcknowledgeCancel) {
    read_negotiation(value, action, message);
  } else if (message.type == MessageType::kAnnounce && type == layout::kPathTraceTlv) {
    // A second path could hide the receiver's identity in the first.
    value.require(bytes.size() % sizeof(ClockIdentity) == 0 && message.path_trace.empty());
    message.path_trace = bytes;
  } else if (message.type == MessageType::kAnnounce && is_propagated(type)) {
    append_propagated_tlv(type, bytes, message);
  }
  reader.require(value.is_valid() && bytes.size() % 2 == 0);
}

/// Reads the header after messageLength.
void read_header(ByteReader& reader, Message& message) {
  message.domain = reader.read<std::uint8_t>();
  reader.read_bytes(1);  // minorSdoId
  message.two_step = (reader.read<std::uint8_t>() & layout::kTwoStepFlag) != 0;
  const auto time_flags = reader.read<std::uint8_t>();
  if (message.type == MessageType::kAnnounce) {
    layout::unpack_time_flags(time_flags, message.grandmaster.time_properties);
  }
  message.synchronization_uncertain = (time_flags & layout::kSynchronizationUncertainFlag) != 0;
  message.correction_scaled_ns =
      read_in_range(reader, -kMaxCorrectionScaledNs, kMaxCorrectionScaledNs);
  reader.read_bytes(4);  // messageTypeSpecific
  message.source_port = read_port_identity(reader);
  message.sequence_id = reader.read<std::uint16_t>();
  reader.read_bytes(1);  // controlField, which linuxptp 4 sets to zero.
  message.log_interval = reader.read<std::int8_t>();
}

void read_body(ByteReader& reader, Message& message) {
  switch (message.type) {
    case MessageType::kSync:
    case MessageType::kDelayReq:
    case MessageType::kFollowUp:
      message.timestamp = read_timestamp(reader);
      break;
    case MessageType::kDelayResp:
      message.timestamp = read_timestamp(reader);
      message.target_port = read_port_identity(reader);
      break;
    case MessageType::kAnnounce:
      message.timestamp = read_timestamp(reader);
      read_grandmaster(reader, message.grandmaster);
      break;
    case MessageType::kSignaling:
      message.target_port = read_port_identity(reader);
      break;
    case MessageType::kManagement:
      message.target_port = read_port_identity(reader);
      read_management(reader, message.management.emplace());
      break;
    default:  // Peer delay, a reserved type, or the majorSdoId of another profile.
      reader.require(false);
  }
}

}  // namespace

// Inlining the whole call tree keeps the readers in registers.
[[gnu::flatten]] bool decode_message(std::span<const std::uint8_t> payload, Message& message) {
  ByteReader packet(payload);
  message.type = packet.read<MessageType>();
  const unsigned version = packet.read<std::uint8_t>();
  message.minor_version = static_cast<std::uint8_t>(version >> 4U);
  const std::size_t length = packet.read<std::uint16_t>();
  if ((version & 0x0FU) != layout::kMajorVersion || length < layout::kHeaderSize ||
      length > payload.size()) {
    return false;
  }
  // Bytes after messageLength are transport padding.
  ByteReader reader(packet.read_bytes(length - layout::kDomainOffset));
  read_header(reader, message);
  read_body(reader, message);
  while (reader.is_valid() && reader.get_remaining_size() > 0) read_tlv(reader, message);
  return reader.is_valid();
}

}  // namespace synctree
