#include "daemon/reference/second_verdict_store.hpp"

#include <fmt/format.h>

#include <sstream>
#include <utility>

#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

constexpr Duration kStoreInterval = 1min;
constexpr Duration kMaxDrift = 250ms;
/// The host's crystal drifts by less than `kMaxDrift` in this time, at 200 ppm.
constexpr Duration kMaxAge = 20min;

}  // namespace

SecondVerdictStore::SecondVerdictStore(PageFile& file, const std::string& socket_path)
    : file_(file) {
  file.import_section(PageSection::kSecondVerdict, socket_path + ".second");
  const std::string& data = file.get_section(PageSection::kSecondVerdict);
  if (data.empty()) return;
  std::int64_t time_ns = 0;
  std::int64_t offset_ns = 0;
  std::int32_t verdict_s = 0;
  if (std::istringstream(data) >> time_ns >> offset_ns >> loaded_utc_offset_s_ >> verdict_s)
    loaded_verdict_ = stored_verdict_ = verdict_s * 1s;
  has_unconfirmed_pulses_ = loaded_verdict_ != 0s;
  loaded_offset_ = Duration{offset_ns};
  loaded_time_ = Duration{time_ns};
}

SecondVerdictStore::Verdict SecondVerdictStore::take_verdict(Duration raw_tai_offset,
                                                             int utc_offset_s) {
  const Verdict verdict = std::exchange(loaded_verdict_, {});
  const bool is_current = loaded_offset_ > raw_tai_offset - kMaxDrift &&
                          loaded_offset_ < raw_tai_offset + kMaxDrift &&
                          loaded_utc_offset_s_ == utc_offset_s &&
                          loaded_time_ > read_clock(CLOCK_MONOTONIC_RAW) - kMaxAge;
  return verdict != 0s || is_current ? verdict : std::nullopt;
}

void SecondVerdictStore::store_verdict(Verdict verdict, Duration raw_tai_offset, int utc_offset_s) {
  const Duration now = read_clock(CLOCK_MONOTONIC_RAW);
  // The first unconfirmed pulse stores a section without a verdict.
  const bool was_unconfirmed = std::exchange(has_unconfirmed_pulses_, verdict != 0s);
  const bool is_current = verdict == 0s ? now < next_store_time_ : was_unconfirmed;
  if (verdict == stored_verdict_ && is_current) return;
  next_store_time_ = now + kStoreInterval;
  file_.store_section(PageSection::kSecondVerdict,
                      verdict ? fmt::format("{} {} {} {}", now.count(), raw_tai_offset.count(),
                                            utc_offset_s, verdict->count())
                              : "unconfirmed");
  stored_verdict_ = verdict;
}

}  // namespace synctree
