#include "telemetry/report.hpp"

#include <algorithm>
#include <bit>
#include <boost/crc.hpp>
#include <cmath>
#include <limits>

#include "ptp/wire/byte_stream.hpp"

namespace synctree {
namespace {

constexpr std::uint8_t kReportVersion = 1;
constexpr std::size_t kSectionHeaderSize = 6;
constexpr unsigned kLastingFlag = 0x80;

template <typename State>
auto list_flags(State& state) {
  return std::array{&state.is_relay, &state.has_reference, &state.follows_reference,
                    &state.has_usable_reference, &state.disputes_reference};
}

/// Returns the upper half of the binary32 `value`, rounded away from zero.
std::uint16_t pack_bound(float value) {
  const auto bits = std::bit_cast<std::uint32_t>(value);
  return static_cast<std::uint16_t>((std::isfinite(value) ? bits + 0xFFFFU : bits) >> 16U);
}

}  // namespace

std::uint8_t find_code(std::span<const std::string_view> names, std::string_view name) {
  const auto match = std::ranges::find(names, name);
  return match == names.end() ? 0 : static_cast<std::uint8_t>(match - names.begin());
}

std::string_view get_condition_name(std::uint8_t code) {
  return kReportedConditions[code < kReportedConditions.size() ? code : 0];
}

std::uint32_t compute_address_checksum(const IpAddress& address) {
  boost::crc_32_type checksum;
  checksum.process_bytes(address.data(), address.size());
  return checksum.checksum();
}

float round_up_to_float(double value) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  if (value > std::numeric_limits<float>::max()) return kInfinity;
  const auto rounded = static_cast<float>(value);
  return rounded < value ? std::nextafter(rounded, kInfinity) : rounded;
}

Section make_section(SectionHeader header, std::span<const std::uint8_t> body) {
  const std::size_t size = kSectionHeaderSize + body.size() + body.size() % 2;
  if (size > kMaxSectionSize) return {};
  Section section(size);
  ByteWriter writer(section);
  writer.write(kReportVersion);
  writer.write(header.index);
  writer.write(header.generation);
  writer.write_bytes(body);
  return section;
}

// The fields that seldom change come first, so that a reader can cache what it derives from them.
Section encode_state(std::uint32_t generation, const ReportedState& state) {
  std::array<std::uint8_t, kMaxSectionSize - kSectionHeaderSize> body{};
  ByteWriter writer(body);
  unsigned flags = 0;
  for (unsigned bit_index = 0; const bool* flag : list_flags(state))
    flags |= static_cast<unsigned>(*flag) << bit_index++;
  writer.write(static_cast<std::uint8_t>(state.links.size()));
  writer.write(state.state);
  writer.write(state.reason);
  writer.write(static_cast<std::uint8_t>(flags));
  writer.write(state.active_link_index);
  writer.write(state.alarm_mask);
  for (const ReportedLink& link : state.links) {
    writer.write(link.address_checksum);
    writer.write(static_cast<std::uint8_t>(link.condition | (link.is_lasting ? kLastingFlag : 0)));
  }
  writer.write(state.bound_ns);
  for (const ReportedLink& link : state.links) writer.write(link.offset_ns);
  for (const ReportedLink& link : state.links) writer.write(pack_bound(link.bound_ns));
  return make_section({kStateSectionIndex, generation}, writer.get_written_bytes());
}

std::optional<SectionHeader> decode_header(std::span<const std::uint8_t> section) {
  ByteReader reader(section);
  reader.require(reader.read<std::uint8_t>() == kReportVersion);
  const SectionHeader header{reader.read<std::uint8_t>(), reader.read<std::uint32_t>()};
  reader.require(header.index < kMaxSectionCount && section.size() <= kMaxSectionSize);
  return reader.is_valid() ? std::optional(header) : std::nullopt;
}

std::optional<ReportedState> decode_state(std::span<const std::uint8_t> section) {
  ByteReader reader(section);
  reader.read_bytes(kSectionHeaderSize);
  const std::size_t link_count = reader.read<std::uint8_t>();
  if (link_count > kMaxReportedLinkCount) return std::nullopt;
  ReportedState state{.state = reader.read<ClockState>(), .reason = reader.read<std::uint8_t>()};
  for (unsigned flags = reader.read<std::uint8_t>(); bool* flag : list_flags(state)) {
    *flag = (flags & 1U) != 0;
    flags >>= 1U;
  }
  state.active_link_index = reader.read<std::uint8_t>();
  state.alarm_mask = reader.read<std::uint32_t>();
  state.links.resize(link_count);
  for (ReportedLink& link : state.links) {
    link.address_checksum = reader.read<std::uint32_t>();
    const unsigned code = reader.read<std::uint8_t>();
    link.condition = static_cast<std::uint8_t>(code & ~kLastingFlag);
    link.is_lasting = (code & kLastingFlag) != 0;
  }
  state.bound_ns = reader.read<float>();
  for (ReportedLink& link : state.links) link.offset_ns = reader.read<float>();
  for (ReportedLink& link : state.links)
    link.bound_ns = std::bit_cast<float>(std::uint32_t{reader.read<std::uint16_t>()} << 16U);
  reader.require(state.state <= ClockState::kHoldover && !(state.bound_ns < 0));
  return reader.is_valid() ? std::optional(state) : std::nullopt;
}

}  // namespace synctree
