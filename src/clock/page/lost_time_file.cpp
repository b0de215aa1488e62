#include "clock/page/lost_time_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

struct FileContents {
  LostTime time;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_checksum(LostClock clock, const LostTime& time) {
  return compute_field_checksum(clock.host_time, time.record.compute_checksum(0),
                                time.forecast.compute_checksum(), time.clearable_ppb);
}

}  // namespace

void store_lost_time(const std::filesystem::path& path, LostClock clock, const LostTime& time) {
  const FileContents contents{time, compute_checksum(clock, time)};
  const FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW, 0600));
  std::ignore = pwrite(file.get(), &contents, sizeof contents, 0);
}

std::optional<LostTime> load_lost_time(const std::filesystem::path& path, LostClock clock) {
  FileContents contents;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (pread(file.get(), &contents, sizeof contents, 0) != sizeof contents ||
      contents.checksum != compute_checksum(clock, contents.time)) {
    return std::nullopt;
  }
  return contents.time;
}

}  // namespace synctree
