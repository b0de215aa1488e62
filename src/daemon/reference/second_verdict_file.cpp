#include "daemon/reference/second_verdict_file.hpp"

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

SecondVerdictFile::SecondVerdictFile(const std::string& socket_path)
    : path_(socket_path + ".second") {
  try {
    if (!std::filesystem::exists(path_)) return;
    reject_special_file(path_);
    std::int64_t time_ns = 0;
    std::int64_t offset_ns = 0;
    std::int32_t verdict_s = 0;
    if (std::istringstream(read_input_file(path_, kMaxFileSize)) >> time_ns >> offset_ns >>
        loaded_utc_offset_s_ >> verdict_s)
      loaded_verdict_ = stored_verdict_ = verdict_s * 1s;
    has_unconfirmed_pulses_ = loaded_verdict_ != 0s;
    loaded_offset_ = Duration{offset_ns};
    loaded_time_ = Duration{time_ns};
  } catch (const std::runtime_error&) {
    is_writable_ = false;  // A write to a special file could block.
  }
}

SecondVerdictFile::Verdict SecondVerdictFile::take_verdict(Duration raw_tai_offset,
                                                           int utc_offset_s) {
  const Verdict verdict = std::exchange(loaded_verdict_, {});
  const bool is_current = loaded_offset_ > raw_tai_offset - kMaxDrift &&
                          loaded_offset_ < raw_tai_offset + kMaxDrift &&
                          loaded_utc_offset_s_ == utc_offset_s &&
                          loaded_time_ > read_clock(CLOCK_MONOTONIC_RAW) - kMaxAge;
  return verdict != 0s || is_current ? verdict : std::nullopt;
}

void SecondVerdictFile::store_verdict(Verdict verdict, Duration raw_tai_offset, int utc_offset_s) {
  const Duration now = read_clock(CLOCK_MONOTONIC_RAW);
  // The first unconfirmed pulse creates an empty file.
  const bool was_unconfirmed = std::exchange(has_unconfirmed_pulses_, verdict != 0s);
  const bool is_current = verdict == 0s ? now < next_store_time_ : was_unconfirmed;
  if (!is_writable_ || (verdict == stored_verdict_ && is_current)) return;
  next_store_time_ = now + kStoreInterval;
  std::ofstream file(path_);
  if (verdict) {
    file << now.count() << ' ' << raw_tai_offset.count() << ' ' << utc_offset_s << ' '
         << verdict->count() << '\n';
  }
  if (file.flush()) stored_verdict_ = verdict;
}

}  // namespace synctree
