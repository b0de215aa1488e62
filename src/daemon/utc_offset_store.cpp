#include "daemon/utc_offset_store.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "core/leap_second.hpp"
#include "daemon/event_log.hpp"
#include "daemon/system_timescale.hpp"
#include "util/file_writer.hpp"

namespace synctree {
namespace {

constexpr std::int64_t kUnixEpochNtpS = 2'208'988'800;
/// 1 January 2017. Earlier entries are skipped, because a deleted second would repeat their offset.
constexpr std::int64_t kFirstEntryNtpS = 3'692'217'600;

std::int64_t to_ntp_seconds(Duration utc_time) { return utc_time / 1s + kUnixEpochNtpS; }

/// Returns the table's offset at `utc_time` if the table lists `utc_offset_s` by then. Otherwise
/// the table is missing or older than `utc_offset_s`, which is returned.
std::int16_t apply_table(const std::filesystem::path& path, std::int16_t utc_offset_s,
                         Duration utc_time) {
  std::ifstream file(path);
  bool is_listed = false;
  for (std::string line; std::getline(file, line);) {
    std::int64_t start_ntp_s = 0;
    std::int16_t entry_offset_s = 0;
    if (!(std::istringstream(line) >> start_ntp_s >> entry_offset_s)) continue;
    if (start_ntp_s < kFirstEntryNtpS || start_ntp_s > to_ntp_seconds(utc_time)) continue;
    is_listed |= entry_offset_s == utc_offset_s;
    if (is_listed) utc_offset_s = entry_offset_s;
  }
  return utc_offset_s;
}

void write_table(const std::filesystem::path& path, const std::string& contents) {
  try {
    replace_file_durably(path, contents);
  } catch (const std::system_error& error) {
    log_event(LogLevel::kWarning, "state_file_not_saved",
              {{"path", path.string()}, {"error", error.what()}});
  }
}

}  // namespace

UtcOffsetStore::UtcOffsetStore(std::filesystem::path path, std::int16_t configured_offset_s,
                               std::filesystem::path system_table_path)
    : path_(std::move(path)),
      system_table_path_(std::move(system_table_path)),
      configured_offset_s_(configured_offset_s) {}

std::int16_t UtcOffsetStore::load_offset(Duration utc_time) const {
  return apply_table(system_table_path_, apply_table(path_, configured_offset_s_, utc_time),
                     utc_time);
}

void UtcOffsetStore::store_offset(Duration utc_time, std::int16_t utc_offset_s, int leap_s) {
  if (path_.empty() || !is_possible_utc_offset(utc_offset_s, ReferenceTime{utc_time})) return;
  // `utc_offset_s` may include `leap_s` already.
  if (leap_s != 0 && is_near_midnight(utc_time)) return;
  std::string contents =
      fmt::format("{0} {1}\n{0} {2}\n", kFirstEntryNtpS, configured_offset_s_, utc_offset_s);
  if (leap_s != 0 && can_end_with_leap_second(utc_time)) {
    const Duration midnight = std::chrono::floor<std::chrono::days>(utc_time) + 24h;
    contents += fmt::format("{} {}\n", to_ntp_seconds(midnight), utc_offset_s + leap_s);
  }
  const bool is_writing =
      last_write_.valid() && last_write_.wait_for(0s) != std::future_status::ready;
  if (contents == contents_ || is_writing) return;
  contents_ = contents;
  last_write_ = std::async(std::launch::async, write_table, path_, std::move(contents));
}

}  // namespace synctree
