// Keeps TAI - UTC across a reboot, for a grandmaster whose reference does not report it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <string>

#include "core/time.hpp"

namespace synctree {

/// The file has the format of tzdata's leap-seconds.list: an NTP time and the offset from then on.
class UtcOffsetStore {
 public:
  /// An empty `path` stores nothing.
  UtcOffsetStore(std::filesystem::path path, std::int16_t configured_offset_s,
                 std::filesystem::path system_table_path = "/usr/share/zoneinfo/leap-seconds.list");

  /// Returns the configured offset, plus the later leap seconds that either file has by `utc_time`.
  [[nodiscard]] std::int16_t load_offset(Duration utc_time) const;
  /// Writes the file, on another thread, if its contents change. A failure is logged.
  void store_offset(Duration utc_time, std::int16_t utc_offset_s, int leap_s);

 private:
  std::filesystem::path path_;
  std::filesystem::path system_table_path_;
  std::int16_t configured_offset_s_;
  std::string contents_;
  std::future<void> last_write_;
};

}  // namespace synctree
