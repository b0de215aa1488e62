// Detects the link changes at which a driver may clear the adjustment of its PHC.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "util/file_descriptor.hpp"

namespace synctree {

/// The flags of an interface follow its carrier up to 1 s late, and those of a bond hide its ports.
/// So this also reads the count of carrier changes of each physical port that has the PHC.
class LinkMonitor {
 public:
  LinkMonitor(std::vector<std::string> interface_names, int phc_index);

  /// Returns a value that differs after any link change. Thread-safe.
  [[nodiscard]] std::size_t read_state_hash() const;

 private:
  std::vector<std::string> interface_names_;
  std::vector<FileDescriptor> counter_files_;
};

}  // namespace synctree
