// The neighbours' records in the clock page's file, and their readings in the C API. It needs no
// C++ runtime.
#pragma once

#include "clock/page/section_slot.hpp"
#include "clock/page/system_clock.hpp"
#include "neighbor/neighbor_record.hpp"

namespace synctree {

static_assert(kMaxNeighborCount == SYNCTREE_MAX_NEIGHBORS &&
              sizeof NeighborRecord::name == sizeof synctree_neighbor::name &&
              static_cast<int>(NeighborCondition::kExpired) == SYNCTREE_NEIGHBOR_EXPIRED);

/// The section has the records, and then one byte, because a section cannot be empty.
struct NeighborSection {
  std::array<NeighborRecord, kMaxNeighborCount + 1> buffer;
  std::size_t record_count = 0;

  [[nodiscard]] std::span<const NeighborRecord> get_records() const {
    return std::span(buffer).first(record_count);
  }

  /// Returns false if the file has the section, and no intact version of it.
  [[nodiscard]] bool read_file(int descriptor) {
    constexpr int kMaxAttemptCount = 4;
    const auto get_buffer = [&](std::size_t /*size*/) {
      return std::as_writable_bytes(std::span(buffer))
          .first(kMaxNeighborCount * sizeof(NeighborRecord) + 1);
    };
    record_count = 0;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      const std::optional<SlotHeader> header =
          read_section(descriptor, static_cast<std::size_t>(PageSection::kNeighbors), get_buffer);
      if (!header) continue;
      record_count = header->size / sizeof(NeighborRecord);
      return true;
    }
    return false;
  }
};

[[nodiscard]] inline synctree_neighbor convert_neighbor(const NeighborRecord& record,
                                                        const PageSample& sample) {
  const NeighborReading reading = record.compute_reading(sample);
  synctree_neighbor result{
      .identity = record.identity,
      .bound_ns = round_bound_ns(reading.get_bound_ns()),
      .min_offset_ns = -SYNCTREE_UNBOUNDED,
      .max_offset_ns = SYNCTREE_UNBOUNDED,
      .condition = static_cast<synctree_neighbor_condition>(reading.condition)};
  std::copy_n(record.name.begin(), kMaxNeighborNameSize, std::begin(result.name));
  if (!reading.offset_ns || result.bound_ns == SYNCTREE_UNBOUNDED) return result;
  const Assurance assurance = record.clock.get_assurance();
  result.min_offset_ns = static_cast<std::int64_t>(reading.offset_ns->low) - 1;
  result.max_offset_ns = static_cast<std::int64_t>(reading.offset_ns->high) + 1;
  result.epoch = record.neighbor_epoch;
  result.flags = (assurance == Assurance::kProven ? SYNCTREE_FLAG_PROVEN : 0) |
                 (assurance == Assurance::kSurveyed ? SYNCTREE_FLAG_SURVEYED : 0) |
                 (record.needs_true_time ? 0 : SYNCTREE_FLAG_COMMON_RELAY);
  return result;
}

}  // namespace synctree
