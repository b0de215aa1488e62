// Data of the writer in the page's file, after the part that readers map. A deletion, a copy or a
// snapshot of the file therefore takes both or neither.
#pragma once

#include <cstdint>
#include <string>

#include "util/file_descriptor.hpp"

namespace synctree {

/// Writes alternate between two slots, so a crash during one leaves the previous data.
class PageAppendix {
 public:
  static constexpr std::size_t kOffset = std::size_t{1} << 16;
  static constexpr std::size_t kSlotSize = std::size_t{1} << 20;

  /// Takes the newest intact data of `file`, if it has any.
  void load_data(const FileDescriptor& file);
  /// Replaces the data. If it cannot be written, `file` has none afterwards.
  void store_data(const FileDescriptor& file, std::string data);
  /// Writes the present data to a new `file`.
  void copy_data(const FileDescriptor& file) const;
  [[nodiscard]] const std::string& get_data() const { return data_; }

 private:
  std::uint64_t generation_ = 0;
  std::string data_;
};

}  // namespace synctree
