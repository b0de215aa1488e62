// Data of the writer in the page's file, after the part that readers map. A deletion, a copy or a
// snapshot of the file therefore takes both or neither.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "clock/page/section_slot.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

/// A section's writes alternate between two slots, so a crash during one leaves the previous data.
class PageAppendix {
 public:
  static constexpr std::size_t kOffset = kAppendixOffset;
  static constexpr std::size_t kSlotSize = kSectionSlotSize;

  /// Takes the newest intact data of each section of `file`.
  void load_sections(const FileDescriptor& file);
  /// Replaces the data of `section`. If it cannot be written, `file` has none afterwards.
  void store_section(const FileDescriptor& file, PageSection section, std::string data);
  /// Writes the present data to a new `file`.
  void copy_sections(const FileDescriptor& file);
  /// Empty if the section has no data.
  [[nodiscard]] const std::string& get_section(PageSection section) const {
    return sections_[static_cast<std::size_t>(section)].data;
  }

 private:
  struct Section {
    std::uint64_t generation = 0;
    std::string data;
  };

  [[nodiscard]] bool write_section(const FileDescriptor& file, std::size_t index) const;
  void write_all_sections(const FileDescriptor& file);

  std::array<Section, static_cast<std::size_t>(PageSection::kNeighbors) + 1> sections_;
  bool has_failed_write_ = false;
};

}  // namespace synctree
