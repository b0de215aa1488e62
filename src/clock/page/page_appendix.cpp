#include "clock/page/page_appendix.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <tuple>

namespace synctree {
namespace {

constexpr std::size_t kMaxDataSize = PageAppendix::kSlotSize - sizeof(SlotHeader);
/// Holds the checkpoint of a node with 16 parents.
constexpr off_t kReservedCheckpointSize = off_t{64} << 10U;

}  // namespace

void PageAppendix::load_sections(const FileDescriptor& file) {
  for (std::size_t index = 0; index < sections_.size(); ++index) {
    std::string data;
    const std::optional<SlotHeader> header = read_section(file.get(), index, [&](std::size_t size) {
      data.resize(size);
      return std::as_writable_bytes(std::span(data));
    });
    if (header && header->generation > sections_[index].generation)
      sections_[index] = {header->generation, std::move(data)};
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
  SlotHeader header{generation, data.size(),
                    compute_slot_checksum(generation, std::as_bytes(std::span(data)))};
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
