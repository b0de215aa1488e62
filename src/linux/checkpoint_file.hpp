// The file beside the clock page that carries the checkpoint and the suspects across a restart.
#pragma once

#include "node/checkpoint_record.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

/// Like the page, it is in native byte order and matters only until the next boot. Without it, a
/// restarted node takes its published set as its checkpoint, so no failure is fatal.
class CheckpointFile {
 public:
  /// Opens or creates `page_path`.checkpoint. Throws `std::system_error` on failure.
  explicit CheckpointFile(const std::string& page_path)
      : file_(open_file(page_path + ".checkpoint", O_RDWR | O_CREAT | O_NOFOLLOW, 0600)) {}

  /// Empty if the file is empty, damaged or of another version.
  [[nodiscard]] std::optional<CheckpointRecord> load_record() const;
  void store_record(const CheckpointRecord& record) const;

 private:
  FileDescriptor file_;
};

}  // namespace synctree
