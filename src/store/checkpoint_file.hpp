// The file beside the clock page that carries the checkpoint and the suspects across a restart.
#pragma once

#include <string>

#include "node/checkpoint_record.hpp"

namespace synctree {

/// Like the page, it is in native byte order and matters only until the next boot. Without it, a
/// restarted node takes its published set as a revoked checkpoint, so no failure is fatal.
class CheckpointFile {
 public:
  /// The file is `page_path`.checkpoint.
  explicit CheckpointFile(const std::string& page_path);

  /// Empty if the file is empty, damaged or of an unknown version. Throws `std::system_error` if it
  /// can be neither opened nor created.
  [[nodiscard]] std::optional<CheckpointRecord> load_record() const;
  /// Creates the file again if it was deleted.
  void store_record(const CheckpointRecord& record) const;

 private:
  std::string path_;
};

}  // namespace synctree
