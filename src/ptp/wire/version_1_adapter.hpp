// The items that release 0.7.0 sends and reads, so that a tree can be upgraded node by node.
#pragma once

#include "ptp/wire/byte_stream.hpp"
#include "ptp/wire/message.hpp"

namespace synctree::layout::version_1 {

inline constexpr std::size_t kReplySize = 20;  ///< It ends before the generation.
inline constexpr std::size_t kGenerationSize = 4;
inline constexpr std::size_t kRevocationSize = 10;
inline constexpr std::size_t kStatusSize = 182;

/// Each `append_` function writes a whole TLV. Each `read_` function takes a TLV's data.
void append_generation_item(ByteWriter& writer, std::uint32_t generation);

/// Writes nothing without a revocation. The item holds only the count.
void append_revocation_item(ByteWriter& writer, const Premises& premises);
[[nodiscard]] Premises read_revocation_item(ByteReader& data);

void append_status_item(ByteWriter& writer, const SourceStatus& status);
void read_status_item(ByteReader& data, SourceStatus& status);

/// In this version, the revocation count outlives the process and the digest also covers the counts
/// upstream. `has_record` is false if the server's start had no record of its earlier limits.
[[nodiscard]] Premises make_premises(std::uint8_t revocation_count, std::uint32_t digest,
                                     std::uint16_t process_id, bool has_record);

/// Replaces `ParentPremises::update_premises` if `premises` or the stored ones have version 1.
[[nodiscard]] std::optional<Revocation> update_premises(ParentPremises& stored,
                                                        const Premises& premises);

}  // namespace synctree::layout::version_1
