#include "neighbor/relation_item.hpp"

#include "ptp/wire/field_codec.hpp"

namespace synctree {
namespace {

using layout::read_in_range;
using layout::read_time;

constexpr std::size_t kHeaderSize = 20;
constexpr std::size_t kCommitmentSize = 36;
constexpr std::size_t kAnchorSize = 44;
/// The header of a Signaling message and of the item, the freshness item and the longest signature.
constexpr std::size_t kMaxOverheadSize = 54 + 42 + 42;
static_assert(kMaxOverheadSize + kHeaderSize + kCommitmentSize + kMaxAnchorCount * kAnchorSize <=
              kMaxMessageSize);
/// A clipped interval would not contain the truth, so these exceed every value that is sent.
constexpr double kMaxErrorNs = 2 * kMaxRelationErrorNs;
constexpr double kMaxRatePpb = 2 * kMaxRelationRatePpb;

void write_commitment(ByteWriter& writer, const ClockCommitment& commitment) {
  layout::write_time(writer, commitment.clock_time);
  layout::write_interval<float>(writer, commitment.offset_ns, kMaxErrorNs);
  layout::write_interval<float>(writer, commitment.rates_ppb, kMaxRatePpb);
  layout::write_time(writer, commitment.expiry);
}

ClockCommitment read_commitment(ByteReader& reader, OscillatorTime time) {
  const ClockCommitment commitment{
      time, read_time<ReferenceTime>(reader), layout::read_interval<float>(reader, kMaxErrorNs),
      layout::read_interval<float>(reader, kMaxRatePpb), read_time<OscillatorTime>(reader)};
  reader.require(commitment.expiry >= time && commitment.expiry - time <= 1min);
  return commitment;
}

void write_anchor(ByteWriter& writer, const Anchor& anchor) {
  const Relation& relation = anchor.relation;
  writer.write(anchor.id.identity);
  writer.write(anchor.id.oscillator_epoch);
  writer.write(anchor.hop_count);
  writer.write(anchor.detours.from_first_parents);
  writer.write(anchor.detours.from_active_parents);
  writer.write(relation.get_assurance());
  layout::write_time(writer, relation.get_origin());
  layout::write_interval<float>(writer, relation.compute_error_ns(relation.get_origin()),
                                kMaxErrorNs);
  layout::write_interval<float>(writer, relation.get_rate_ppb(), kMaxRatePpb);
  writer.write(layout::round_up<float>(relation.get_limits().max_drift_ppb_per_s));
}

/// Empty if the relation is too wide to use.
std::optional<Anchor> read_anchor(ByteReader& reader, OscillatorTime time) {
  const AnchorId id{reader.read<ClockIdentity>(), reader.read<std::uint32_t>()};
  const auto hop_count = read_in_range<std::uint8_t>(reader, 0, kMaxAnchorHopCount);
  const DetourCounts detours{read_in_range<std::uint8_t>(reader, 0, kMaxAnchorHopCount),
                             read_in_range<std::uint8_t>(reader, 0, kMaxAnchorHopCount)};
  const auto assurance = read_in_range(reader, Assurance{}, Assurance::kProven);
  const auto origin = read_time<RemoteTime>(reader);
  const Interval error_ns = layout::read_interval<float>(reader, kMaxErrorNs);
  const Interval rate_ppb = layout::read_interval<float>(reader, kMaxRatePpb);
  const float drift_ppb_per_s = read_in_range<float>(reader, 0, kMaxRatePpb);
  if (!reader.is_valid()) return std::nullopt;
  const auto relation = make_relation(time, origin, error_ns, rate_ppb, drift_ppb_per_s, assurance);
  if (!relation) return std::nullopt;
  return Anchor{id, hop_count, detours, *relation};
}

}  // namespace

std::vector<std::uint8_t> encode_relation_item(const RelationItem& item) {
  const bool has_commitment = item.kind == RelationKind::kCommitment;
  std::vector<std::uint8_t> data(kHeaderSize + (has_commitment ? kCommitmentSize : 0) +
                                 item.anchors.size() * kAnchorSize);
  ByteWriter writer(data);
  writer.write(item.kind);
  writer.write(static_cast<std::uint8_t>(item.anchors.size()));
  writer.write(item.revocation_count);
  writer.write<std::uint8_t>(0);
  writer.write(item.process_id);
  writer.write(item.oscillator_epoch);
  layout::write_time(writer, item.time);
  if (has_commitment) {
    writer.write(item.page_epoch);
    write_commitment(writer, item.commitment);
  }
  for (const Anchor& anchor : item.anchors) write_anchor(writer, anchor);
  return data;
}

std::optional<RelationItem> decode_relation_item(std::span<const std::uint8_t> data) {
  ByteReader reader(data);
  RelationItem item{.kind =
                        read_in_range(reader, RelationKind::kAnchorTable, RelationKind::kNoTime)};
  const auto anchor_count = read_in_range<std::uint8_t>(reader, 0, kMaxAnchorCount);
  item.revocation_count = reader.read<std::uint8_t>();
  reader.read_bytes(1);
  item.process_id = reader.read<std::uint32_t>();
  item.oscillator_epoch = reader.read<std::uint32_t>();
  item.time = read_time<OscillatorTime>(reader);
  if (item.kind == RelationKind::kCommitment) {
    item.page_epoch = reader.read<std::uint32_t>();
    item.commitment = read_commitment(reader, item.time);
  }
  item.anchors.reserve(anchor_count);
  for (int index = 0; index < anchor_count; ++index) {
    if (const auto anchor = read_anchor(reader, item.time)) item.anchors.push_back(*anchor);
  }
  if (!reader.is_valid()) return std::nullopt;
  return item;
}

}  // namespace synctree
