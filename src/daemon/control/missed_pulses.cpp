#include "daemon/control/missed_pulses.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "daemon/control/reference_client.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxFileSize = 256;

Duration limit_offset(Duration offset) { return std::clamp(offset, -kMaxPulseTime, kMaxPulseTime); }

}  // namespace

std::optional<MissedPulses> MissedPulseFile::read_summary() const {
  if (!std::filesystem::exists(path_)) return std::nullopt;
  reject_special_file(path_);
  std::istringstream fields(read_input_file(path_, kMaxFileSize));
  const auto read_offset = [&] {
    if (std::int64_t offset_ns = 0; fields >> offset_ns) return limit_offset(Duration{offset_ns});
    throw InputError(path_ + " must have three integers");
  };
  return MissedPulses{read_offset(), read_offset(), read_offset()};
}

void MissedPulseFile::add_offset(Duration offset) const {
  const MissedPulses pulses = read_summary().value_or(MissedPulses{});
  const Duration sum = limit_offset(pulses.offset_sum + limit_offset(offset));
  replace_file_durably(path_,
                       fmt::format("{} {} {}\n", std::max(pulses.max_offset, abs(offset)).count(),
                                   sum.count(), std::max(pulses.max_offset_sum, abs(sum)).count()));
}

bool MissedPulseFile::try_delete() const {
  std::error_code error;
  return std::filesystem::remove(path_, error);
}

}  // namespace synctree
