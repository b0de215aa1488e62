#include "clock/page/page_appendix.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <tuple>

#include "clock/checksum.hpp"

namespace synctree {
namespace {

struct SlotHeader {
  std::uint64_t generation = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

constexpr std::size_t kMaxDataSize = PageAppendix::kSlotSize - sizeof(SlotHeader);
/// Holds the checkpoint of a node with 16 parents.
constexpr off_t kReservedCheckpointSize = off_t{64} << 10U;

off_t compute_slot_offset(std::size_t section_index, std::uint64_t generation) {
  return static_cast<off_t>(PageAppendix::kOffset +
                            (2 * section_index + generation % 2) * PageAppendix::kSlotSize);
}

std::uint64_t compute_checksum(std::uint64_t generation, const std::string& data) {
  std::uint64_t checksum = compute_field_checksum(generation, data.size());
  for (std::size_t offset = 0; offset < data.size(); offset += sizeof checksum) {
    std::uint64_t word = 0;
    data.copy(reinterpret_cast<char*>(&word), sizeof word, offset);
    checksum += compute_field_checksum(word, word + offset);
  }
  return checksum;
}

}  // namespace

void PageAppendix::load_sections(const FileDescriptor& file) {
  for (std::size_t slot_index = 0; slot_index < 2 * sections_.size(); ++slot_index) {
    Section& section = sections_[slot_index / 2];
    const off_t offset = compute_slot_offset(slot_index / 2, slot_index);
    SlotHeader header;
    if (pread(file.get(), &header, sizeof header, offset) != sizeof header ||
        header.size > kMaxDataSize || header.generation <= section.generation)
      continue;
    std::string data(header.size, '\0');
    if (pread(file.get(), data.data(), data.size(), offset + off_t{sizeof header}) ==
            std::ssize(data) &&
        header.checksum == compute_checksum(header.generation, data))
      section = {header.generation, std::move(data)};
  }
}

void PageAppendix::store_section(const FileDescriptor& file, PageSection section,
                                 std::string data) {
  const auto index = static_cast<std::size_t>(section);
  sections_[index] = {sections_[index].generation + 1, std::move(data)};
  if (has_failed_write_) return write_all_sections(file);
  has_failed_write_ = !write_section(file, index);
}

void PageAppendix::copy_sections(const FileDescriptor& file) {
  // The file system may fill before the first checkpoint, or before a suspect makes it longer.
  for (const std::uint64_t generation : {0U, 1U}) {
    const auto index = static_cast<std::size_t>(PageSection::kCheckpoint);
    std::ignore = fallocate(file.get(), FALLOC_FL_KEEP_SIZE, compute_slot_offset(index, generation),
                            kReservedCheckpointSize);
  }
  write_all_sections(file);
}

void PageAppendix::write_all_sections(const FileDescriptor& file) {
  has_failed_write_ = false;
  for (std::size_t index = 0; index < sections_.size(); ++index)
    has_failed_write_ |= !write_section(file, index);
}

bool PageAppendix::write_section(const FileDescriptor& file, std::size_t index) const {
  const auto& [generation, data] = sections_[index];
  if (data.empty()) return true;
  SlotHeader header{generation, data.size(), compute_checksum(generation, data)};
  const std::array<iovec, 2> parts{
      {{&header, sizeof header}, {const_cast<char*>(data.data()), data.size()}}};
  if (data.size() <= kMaxDataSize &&
      pwritev(file.get(), parts.data(), parts.size(), compute_slot_offset(index, generation)) ==
          off_t{sizeof header} + std::ssize(data))
    return true;
  // A start would trust the outdated data of the other slot.
  std::ignore = ftruncate(file.get(), compute_slot_offset(index, 0));
  return false;
}

}  // namespace synctree
