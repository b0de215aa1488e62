// The layout of the sections after the clock page. It needs no C++ runtime.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "clock/checksum.hpp"

namespace synctree {

/// In the order of the file. A failed write discards its section and all later ones from the file,
/// until the next write.
enum class PageSection : std::uint8_t {
  kCheckpoint,
  kLostTime,
  kSecondVerdict,
  kSubscribers,
  kNeighbors,
};

inline constexpr std::size_t kAppendixOffset = std::size_t{1} << 16;
inline constexpr std::size_t kSectionSlotSize = std::size_t{1} << 20;

struct SlotHeader {
  std::uint64_t generation = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

[[nodiscard]] inline off_t compute_slot_offset(std::size_t section_index,
                                               std::uint64_t generation) {
  return static_cast<off_t>(kAppendixOffset +
                            (2 * section_index + generation % 2) * kSectionSlotSize);
}

[[nodiscard]] inline std::uint64_t compute_slot_checksum(std::uint64_t generation,
                                                         std::span<const std::byte> data) {
  std::uint64_t checksum = compute_field_checksum(generation, data.size());
  for (std::size_t offset = 0; offset < data.size(); offset += sizeof checksum) {
    std::uint64_t word = 0;
    std::memcpy(&word, data.data() + offset, std::min(sizeof word, data.size() - offset));
    checksum += compute_field_checksum(word, word + offset);
  }
  return checksum;
}

/// Reads the newest intact data of a section into `get_buffer(size)`, a span of bytes that is
/// shorter than `size` if it cannot hold them. Returns a header of generation 0 if the file has no
/// such section, and nothing if no slot is intact, as when the writer overtakes the call.
[[nodiscard]] std::optional<SlotHeader> read_section(int descriptor, std::size_t section_index,
                                                     auto&& get_buffer) {
  std::array<SlotHeader, 2> headers;
  for (std::size_t index = 0; index < headers.size(); ++index) {
    if (pread(descriptor, &headers[index], sizeof(SlotHeader),
              compute_slot_offset(section_index, index)) != sizeof(SlotHeader))
      headers[index] = {};
  }
  const std::size_t newest_index = headers[1].generation > headers[0].generation ? 1 : 0;
  if (headers[newest_index].generation == 0) return SlotHeader{};
  for (const std::size_t index : {newest_index, 1 - newest_index}) {
    const SlotHeader& header = headers[index];
    if (header.generation == 0 || header.size > kSectionSlotSize - sizeof header) continue;
    const std::span<std::byte> buffer = get_buffer(header.size);
    if (buffer.size() >= header.size &&
        pread(descriptor, buffer.data(), header.size,
              compute_slot_offset(section_index, index) + off_t{sizeof header}) ==
            static_cast<ssize_t>(header.size) &&
        header.checksum == compute_slot_checksum(header.generation, buffer.first(header.size)))
      return header;
  }
  return std::nullopt;
}

}  // namespace synctree
