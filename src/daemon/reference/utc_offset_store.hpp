// Keeps TAI - UTC across a reboot, and reads tzdata's table of it.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "core/time.hpp"

namespace synctree {

/// A file in the format of tzdata's leap-seconds.list, from 2017 on. All times are UTC.
struct LeapTable {
  std::vector<std::pair<Duration, std::int16_t>> entries;  ///< A time, and the offset from then on.
  Duration expiry{};

  /// Returns the change of the offset at `time`. Empty if the table does not cover it.
  [[nodiscard]] std::optional<int> find_leap_s(Duration time) const;
  [[nodiscard]] bool ends_with_offset(int offset_s) const {
    return !entries.empty() && entries.back().second == offset_s;
  }
};

/// An unreadable file gives an empty table.
[[nodiscard]] LeapTable read_leap_table(const std::filesystem::path& path);

struct UtcState {
  std::int16_t offset_s = 0;
  Duration expiry{};  ///< The next possible leap second, in UTC. Zero before any date is known.
  int announced_leap_s = 0;  ///< For `expiry`.
  int last_leap_s = 0;       ///< The one that led to `offset_s`.
  int stale_leap_s = 0;      ///< The same, for as long as every report still announces it.
  bool is_last_leap_confirmed = false;  ///< By a step of UTC, or by tzdata.
  bool is_known = true;
  /// The last `UtcSample::realtime_offset`, while only a step supports `last_leap_s`.
  std::optional<Duration> stepped_realtime_offset;

  friend bool operator==(const UtcState&, const UtcState&) = default;
};

/// The file is a `LeapTable` of the configured offset, the present one and an announced one.
class UtcOffsetStore {
 public:
  UtcOffsetStore(std::filesystem::path path, std::int16_t configured_offset_s)
      : path_(std::move(path)), configured_offset_s_(configured_offset_s) {}
  UtcOffsetStore(const UtcOffsetStore&) = delete;
  UtcOffsetStore& operator=(const UtcOffsetStore&) = delete;
  ~UtcOffsetStore();

  /// Returns the configured offset if there is no file, or the configuration has changed. A file
  /// that is unreadable or damaged is logged, and gives an unknown offset. The offset of a copy is
  /// unknown too, unless it is the configured one and no leap second is announced.
  [[nodiscard]] UtcState load_state();
  void store_state(const UtcState& state);
  /// Starts to write a changed state on another thread, and repeats a failed write. Call it
  /// periodically.
  void flush_state();
  /// Returns whether a start would take an offset that has since been corrected.
  [[nodiscard]] bool is_file_outdated() const { return is_file_outdated_; }

 private:
  [[nodiscard]] bool contradicts_file(const std::string& contents) const;
  /// Runs on another thread. Throws `std::system_error` unless `contents` are durable.
  void replace_file(const std::string& contents);

  std::filesystem::path path_;
  std::int16_t configured_offset_s_;
  bool is_file_unusable_ =
      false;  ///< It may still be repaired, so only a known offset replaces it.
  bool has_failed_ = false;
  std::atomic<bool> is_file_outdated_ = false;
  std::string contents_;
  std::string written_contents_;
  std::future<void> last_write_;
};

}  // namespace synctree
