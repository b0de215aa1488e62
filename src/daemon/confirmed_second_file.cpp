#include "daemon/confirmed_second_file.hpp"

#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>

#include "linux/posix_clock.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxFileSize = 64;
constexpr Duration kStoreInterval = 1min;
constexpr Duration kMaxDrift = 250ms;
/// The host's crystal drifts by less than `kMaxDrift` in this time, at 200 ppm.
constexpr Duration kMaxAge = 20min;

}  // namespace

ConfirmedSecondFile::ConfirmedSecondFile(const std::string& socket_path)
    : path_(socket_path + ".second") {
  try {
    if (!std::filesystem::exists(path_)) return;
    reject_special_file(path_);
    std::int64_t time_ns = 0;
    std::int64_t offset_ns = 0;
    if (std::istringstream(read_input_file(path_, kMaxFileSize)) >> time_ns >> offset_ns >>
        loaded_utc_offset_s_)
      loaded_offset_ = Duration{offset_ns};
    loaded_time_ = Duration{time_ns};
  } catch (const std::runtime_error&) {
    next_store_time_ = Duration::max();  // A write to a special file could block.
  }
}

bool ConfirmedSecondFile::take_confirmation(Duration raw_tai_offset, int utc_offset_s) {
  const std::optional<Duration> offset = std::exchange(loaded_offset_, {});
  return offset > raw_tai_offset - kMaxDrift && offset < raw_tai_offset + kMaxDrift &&
         loaded_utc_offset_s_ == utc_offset_s &&
         loaded_time_ > read_clock(CLOCK_MONOTONIC_RAW) - kMaxAge;
}

void ConfirmedSecondFile::store_confirmation(Duration raw_tai_offset, int utc_offset_s) {
  const Duration now = read_clock(CLOCK_MONOTONIC_RAW);
  if (now < next_store_time_) return;
  next_store_time_ = now + kStoreInterval;
  std::ofstream(path_) << now.count() << ' ' << raw_tai_offset.count() << ' ' << utc_offset_s
                       << '\n';
}

}  // namespace synctree
