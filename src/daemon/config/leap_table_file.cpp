#include "daemon/config/leap_table_file.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <sstream>

#include "daemon/control/reference_client.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr std::int64_t kUnixEpochNtpS = 2'208'988'800;
constexpr std::size_t kMaxFileSize = 1 << 16;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

struct LeapFile {
  std::vector<LeapTable::Entry> entries;
  std::optional<Duration> expiry;
  bool is_truncated = false;  ///< It has the header of the IERS, but not the hash that ends it.
};

LeapFile read_leap_file(const std::string& path) {
  reject_special_file(path);
  const std::string text = read_input_file(path, kMaxFileSize);
  std::istringstream stream(
      text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  LeapFile file;
  int line_number = 1;
  for (std::string line; std::getline(stream, line); ++line_number) {
    if (line.starts_with("#$") || line.starts_with("#h")) file.is_truncated = line[1] == '$';
    const bool is_expiry = line.starts_with("#@");
    std::istringstream fields(line.substr(is_expiry ? 2 : 0));
    if (const int first = (fields >> std::ws).peek(); !is_expiry && (first == '#' || first == EOF))
      continue;
    std::int64_t ntp_s = 0;
    std::int16_t offset_s = 0;
    if (!(fields >> ntp_s) || ntp_s < kUnixEpochNtpS ||
        ntp_s > kUnixEpochNtpS + kMaxPulseTime / 1s || (!is_expiry && !(fields >> offset_s))) {
      throw InputError(fmt::format("{}:{}: expected an NTP time from 1970 to 2100{}", path,
                                   line_number, is_expiry ? "" : " and an offset"));
    }
    const Duration time = (ntp_s - kUnixEpochNtpS) * 1s;
    if (is_expiry) file.expiry = time;
    if (!is_expiry) file.entries.push_back({time, offset_s});
  }
  return file;
}

}  // namespace

LeapTable read_leap_table(const std::string& path) {
  const LeapFile file = read_leap_file(path);
  if (!file.expiry || file.entries.empty() || file.is_truncated)
    throw InputError(path + ": the file lacks its expiry (#@), its entries or its last line (#h)");
  LeapTable table{.end_time =
                      find_next_leap_time(std::max(*file.expiry, file.entries.back().time))};
  std::optional<LeapTable::Entry> previous;
  for (const LeapTable::Entry& entry : file.entries) {
    if (entry.time > kKnownUtcDate.time_since_epoch()) table.leaps.push_back(entry);
    if (previous &&
        (entry.time <= previous->time || entry.time != find_next_leap_time(entry.time - 1s) ||
         std::abs(entry.offset_s - previous->offset_s) != 1)) {
      throw InputError(
          fmt::format("{}: the offset {} must differ by 1 from the previous one, on a later 1 "
                      "January or 1 July",
                      path, entry.offset_s));
    }
    previous = entry;
  }
  const std::size_t old_count = file.entries.size() - table.leaps.size();
  if (old_count == 0 || file.entries[old_count - 1].offset_s != kKnownUtcOffsetS)
    throw InputError(fmt::format("{}: the offset in 2025 must be {}", path, kKnownUtcOffsetS));
  return table.end_time >= kBuiltInLeapTable.end_time ? table : kBuiltInLeapTable;
}

std::optional<std::int16_t> read_stored_utc_offset(const std::string& path) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return std::nullopt;
  // The entries are the configured offset, the present one and an announced one.
  const LeapFile file = read_leap_file(path);
  if (file.entries.size() < 2) throw InputError(path + ": the file must list two UTC offsets");
  return file.entries[1].offset_s;
}

}  // namespace synctree
