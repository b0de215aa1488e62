// The report that a node sends to its parents, one section in each of some Delay_Req messages.
// It is for operators, and no node takes time or a bound from it. See docs/protocol.md.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "core/data_sets.hpp"
#include "core/packet.hpp"

namespace synctree {

inline constexpr std::size_t kMaxReportedLinkCount = 16;
/// Leaves 20 bytes of a signed Delay_Req for other items.
inline constexpr std::size_t kMaxSectionSize = 206;
inline constexpr std::size_t kStateSectionIndex = 0;
inline constexpr std::size_t kNodeSectionIndex = 1;
inline constexpr std::size_t kFirstLinkSectionIndex = 2;
inline constexpr std::size_t kFirstClientSectionIndex =
    kFirstLinkSectionIndex + kMaxReportedLinkCount;
inline constexpr std::size_t kMaxClientSectionCount = 14;
inline constexpr std::size_t kMaxSectionCount = kFirstClientSectionIndex + kMaxClientSectionCount;

/// A wire code is an index into one of these lists, so only append to them.
inline constexpr auto kReportedConditions = std::to_array<std::string_view>(
    {"other", "usable", "no_response", "denied", "undeclared_third_party", "ambiguous_timescale",
     "impossible_date", "synchronization_uncertain", "reference_lost", "clock_class_rejected",
     "loop_rule", "stale_chain", "grandmaster_holdover", "disputed", "checking_frequency",
     "bound_over_budget"});
inline constexpr auto kReportedAlarms = std::to_array<std::string_view>(
    {"other", "cannot_lock", "clients_preempted", "clock_page_lost", "duplicate_identity",
     "floor_lowered", "leap_table_outdated", "lock_delayed", "state_file_outdated",
     "utc_offset_conflict", "utc_offset_unknown", "parent_flapping", "authentication_failing",
     "timestamps_lost", "frequency_reference_contradicted", "ethernet_port_failing"});

/// Returns the index of `name` in `names`, or 0.
[[nodiscard]] std::uint8_t find_code(std::span<const std::string_view> names,
                                     std::string_view name);
[[nodiscard]] std::string_view get_condition_name(std::uint8_t code);

using Section = std::vector<std::uint8_t>;

struct SectionHeader {
  std::uint8_t index = 0;
  /// Sections describe the same process, configuration and surveys only if this is equal.
  std::uint32_t generation = 0;
};

struct ReportedLink {
  std::uint32_t address_checksum = 0;
  std::uint8_t condition = 0;
  bool is_lasting = false;  ///< The link has had `condition` for 5 minutes.
  float offset_ns = 0;      ///< NaN if unknown, as is the bound.
  float bound_ns = 0;       ///< Encoding rounds it up, by less than 1%.
};

/// Section 0.
struct ReportedState {
  ClockState state = ClockState::kFreeRunning;
  std::uint8_t reason = 0;
  bool is_relay = false;
  bool has_reference = false;
  bool follows_reference = false;
  bool has_usable_reference = false;
  bool disputes_reference = false;
  std::uint8_t active_link_index = UINT8_MAX;
  std::uint32_t alarm_mask = 0;
  float bound_ns = 0;
  boost::container::static_vector<ReportedLink, kMaxReportedLinkCount> links;
};

[[nodiscard]] std::uint32_t compute_address_checksum(const IpAddress& address);
/// Returns the smallest float that is not below `value`.
[[nodiscard]] float round_up_to_float(double value);

/// Returns a section with `header` and `body`, padded to an even size. It is empty if that would
/// exceed `kMaxSectionSize`.
[[nodiscard]] Section make_section(SectionHeader header, std::span<const std::uint8_t> body);
[[nodiscard]] Section encode_state(std::uint32_t generation, const ReportedState& state);
/// These return nothing for a malformed section, or one of another version.
[[nodiscard]] std::optional<SectionHeader> decode_header(std::span<const std::uint8_t> section);
[[nodiscard]] std::optional<ReportedState> decode_state(std::span<const std::uint8_t> section);

}  // namespace synctree
