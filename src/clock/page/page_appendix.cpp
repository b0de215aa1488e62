#include "clock/page/page_appendix.hpp"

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

off_t compute_slot_offset(std::uint64_t generation) {
  return static_cast<off_t>(PageAppendix::kOffset + generation % 2 * PageAppendix::kSlotSize);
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

void PageAppendix::load_data(const FileDescriptor& file) {
  for (const std::uint64_t slot_index : {0, 1}) {
    const off_t offset = compute_slot_offset(slot_index);
    SlotHeader header;
    if (pread(file.get(), &header, sizeof header, offset) != sizeof header ||
        header.size > kMaxDataSize || header.generation <= generation_)
      continue;
    std::string data(header.size, '\0');
    if (pread(file.get(), data.data(), data.size(), offset + off_t{sizeof header}) !=
            std::ssize(data) ||
        header.checksum != compute_checksum(header.generation, data))
      continue;
    generation_ = header.generation;
    data_ = std::move(data);
  }
}

void PageAppendix::store_data(const FileDescriptor& file, std::string data) {
  ++generation_;
  data_ = std::move(data);
  copy_data(file);
}

void PageAppendix::copy_data(const FileDescriptor& file) const {
  if (data_.empty()) return;
  SlotHeader header{generation_, data_.size(), compute_checksum(generation_, data_)};
  const std::array<iovec, 2> parts{
      {{&header, sizeof header}, {const_cast<char*>(data_.data()), data_.size()}}};
  if (data_.size() <= kMaxDataSize &&
      pwritev(file.get(), parts.data(), parts.size(), compute_slot_offset(generation_)) ==
          off_t{sizeof header} + std::ssize(data_))
    return;
  // A start would trust the outdated data of the other slot.
  std::ignore = ftruncate(file.get(), kOffset);
}

}  // namespace synctree
