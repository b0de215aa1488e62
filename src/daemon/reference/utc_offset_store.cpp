#include "daemon/reference/utc_offset_store.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "daemon/control/reference_client.hpp"
#include "daemon/event_log.hpp"
#include "store/state_file.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr std::int64_t kUnixEpochNtpS = 2'208'988'800;
/// 1 January 2017. Earlier entries are skipped, because a deleted second would repeat their offset.
constexpr std::int64_t kFirstEntryNtpS = 3'692'217'600;
constexpr std::string_view kExpiryPrefix = "#@";
constexpr std::string_view kStatePrefix = "#state";
constexpr std::string_view kStepPrefix = "#step";
constexpr std::string_view kFileIdPrefix = "#file_id";
constexpr std::size_t kMaxFileSize = 4096;

std::int64_t to_ntp_seconds(Duration utc_time) { return utc_time / 1s + kUnixEpochNtpS; }

LeapTable parse_leap_table(std::istream&& stream) {
  LeapTable table;
  for (std::string line; std::getline(stream, line);) {
    const bool is_expiry = line.starts_with(kExpiryPrefix);
    std::istringstream fields(line.substr(is_expiry ? kExpiryPrefix.size() : 0));
    std::int64_t ntp_s = 0;
    if (!(fields >> ntp_s) || ntp_s < kFirstEntryNtpS || ntp_s > to_ntp_seconds(kMaxPulseTime))
      continue;
    const Duration time = (ntp_s - kUnixEpochNtpS) * 1s;
    if (is_expiry) table.expiry = time;
    if (std::int16_t offset_s = 0; fields >> offset_s) table.entries.emplace_back(time, offset_s);
  }
  return table;
}

UtcState parse_state(const std::string& text, std::int16_t configured_offset_s) {
  const LeapTable table = parse_leap_table(std::istringstream(text));
  if (table.entries.size() < 2) throw InputError("the file must list two UTC offsets");
  UtcState state{.offset_s = table.entries[1].second, .expiry = table.expiry};
  if (configured_offset_s != table.entries[0].second) {
    if (configured_offset_s != state.offset_s) return {configured_offset_s};
    state.expiry = {};
  }
  if (table.entries.size() > 2) {
    state.expiry = table.entries[2].first;
    state.announced_leap_s = table.entries[2].second - state.offset_s;
  }
  // Releases up to 0.6.0 wrote neither this line nor the expiry.
  if (const std::size_t index = text.find(kStatePrefix);
      index != std::string::npos &&
      !(std::istringstream(text.substr(index + kStatePrefix.size())) >> state.last_leap_s >>
        state.stale_leap_s >> state.is_last_leap_confirmed >> state.is_known)) {
    throw InputError(fmt::format("the line {} must have four numbers", kStatePrefix));
  }
  const bool is_newly_configured = configured_offset_s != table.entries[0].second;
  if (const std::size_t index = text.find(kStepPrefix);
      index != std::string::npos && !is_newly_configured) {
    std::int64_t offset_ns = 0;
    if (!(std::istringstream(text.substr(index + kStepPrefix.size())) >> offset_ns))
      throw InputError(fmt::format("the line {} must have a number", kStepPrefix));
    state.stepped_realtime_offset = std::clamp(Duration{offset_ns}, -kMaxPulseTime, kMaxPulseTime);
  }
  return state;
}

std::string format_file_id_line(const std::filesystem::path& path) {
  return fmt::format("{} {}\n", kFileIdPrefix, read_file_id(path));
}

/// Throws `std::runtime_error` if the file is unreadable or damaged.
UtcState read_state(const std::filesystem::path& path, std::int16_t configured_offset_s) {
  if (!std::filesystem::exists(path)) return {configured_offset_s};
  reject_special_file(path);
  const std::string text = read_input_file(path, kMaxFileSize);
  UtcState state = parse_state(text, configured_offset_s);
  const bool is_copy = text.find(kFileIdPrefix) != std::string::npos &&
                       text.find(format_file_id_line(path)) == std::string::npos;
  // A copy may predate the correction of its offset, or the retraction of its leap second.
  if (is_copy && (state.offset_s != configured_offset_s || state.announced_leap_s != 0))
    state.is_known = false;
  return state;
}

}  // namespace

std::optional<int> LeapTable::find_leap_s(Duration time) const {
  for (std::size_t index = 1; index < entries.size(); ++index) {
    if (entries[index].first == time) return entries[index].second - entries[index - 1].second;
  }
  return time <= expiry ? std::optional{0} : std::nullopt;
}

LeapTable read_leap_table(const std::filesystem::path& path) {
  return parse_leap_table(std::ifstream(path));
}

UtcOffsetStore::~UtcOffsetStore() {
  if (last_write_.valid()) last_write_.wait();
  flush_state();
}

UtcState UtcOffsetStore::load_state() try {
  return read_state(path_, configured_offset_s_);
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kWarning, "state_file_ignored",
            {{"path", path_.string()}, {"error", error.what()}});
  is_file_unusable_ = true;
  return {.offset_s = configured_offset_s_, .is_known = false};
}

void UtcOffsetStore::store_state(const UtcState& state) {
  is_file_unusable_ &= !state.is_known;
  if (is_file_unusable_) return;
  contents_ =
      fmt::format("{} {}\n{} {} {} {:d} {:d}\n", kExpiryPrefix, to_ntp_seconds(state.expiry),
                  kStatePrefix, state.last_leap_s, state.stale_leap_s, state.is_last_leap_confirmed,
                  state.is_known) +
      fmt::format("{0} {1}\n{0} {2}\n", kFirstEntryNtpS, configured_offset_s_, state.offset_s);
  if (state.stepped_realtime_offset)
    contents_ += fmt::format("{} {}\n", kStepPrefix, state.stepped_realtime_offset->count());
  if (state.announced_leap_s != 0) {
    contents_ += fmt::format("{} {}\n", to_ntp_seconds(state.expiry),
                             state.offset_s + state.announced_leap_s);
  }
  flush_state();
}

bool UtcOffsetStore::contradicts_file(const std::string& contents) const try {
  const UtcState stored = read_state(path_, configured_offset_s_);
  const UtcState state = parse_state(contents, configured_offset_s_);
  return stored.is_known && (stored.offset_s != state.offset_s || !state.is_known);
} catch (const std::runtime_error&) {
  return false;  // A start would take the offset as unknown.
}

void UtcOffsetStore::replace_file(const std::string& contents) try {
  generate_file_durably(path_, [&](const std::filesystem::path& new_path) {
    return contents + format_file_id_line(new_path);
  });
  is_file_outdated_ = false;
} catch (const std::system_error&) {
  // A full disk still allows a truncation, and an empty file gives an unknown offset.
  if (contradicts_file(contents)) std::ofstream(path_) << contents;
  is_file_outdated_ = contradicts_file(contents);
  throw;
}

void UtcOffsetStore::flush_state() try {
  if (last_write_.valid()) {
    if (last_write_.wait_for(0s) != std::future_status::ready) return;
    last_write_.get();
    has_failed_ = false;
  }
  if (contents_ == written_contents_) return;
  written_contents_ = contents_;
  last_write_ = std::async(std::launch::async, &UtcOffsetStore::replace_file, this, contents_);
} catch (const std::system_error& error) {
  written_contents_.clear();
  if (std::exchange(has_failed_, true)) return;
  log_event(LogLevel::kWarning, "state_file_not_saved",
            {{"path", path_.string()}, {"error", error.what()}});
}

}  // namespace synctree
