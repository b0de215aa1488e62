// The pulses that steered a clock while its daemon was stopped or paused. The feeder keeps their
// summary in a file beside the control socket, and the daemon deletes it at the next lease.
#pragma once

#include <optional>
#include <string>

#include "core/time.hpp"

namespace synctree {

/// An offset is the clock minus a pulse.
struct MissedPulses {
  Duration max_offset{};  ///< The largest magnitude of an offset.
  Duration offset_sum{};
  Duration max_offset_sum{};  ///< The largest magnitude that `offset_sum` has had.

  friend bool operator==(const MissedPulses&, const MissedPulses&) = default;
};

class MissedPulseFile {
 public:
  explicit MissedPulseFile(const std::string& socket_path) : path_(socket_path + ".pulses") {}

  /// Empty if there is no file. Throws std::runtime_error if it is unreadable or damaged.
  [[nodiscard]] std::optional<MissedPulses> read_summary() const;
  /// Throws std::runtime_error.
  void add_offset(Duration offset) const;
  /// Returns whether the file was deleted.
  [[nodiscard]] bool try_delete() const;

 private:
  std::string path_;
};

}  // namespace synctree
