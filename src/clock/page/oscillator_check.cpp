#include "clock/page/oscillator_check.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <cinttypes>
#include <cstdio>

namespace synctree {

bool read_boot_id(OscillatorIdentity& identity) {
  constexpr std::size_t kUuidLength = 36;
  const int descriptor = open(kBootIdPath, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  identity.boot_id = {};
  const ssize_t size = read(descriptor, identity.boot_id.data(), kUuidLength);
  close(descriptor);
  return size >= 0;
}

bool read_namespace_offsets(OscillatorIdentity& identity) {
  identity.namespace_offsets = {};
  std::FILE* const file = std::fopen("/proc/self/timens_offsets", "re");
  if (file == nullptr) return errno == ENOENT;  // The kernel has no time namespaces.
  bool is_complete = true;
  std::array<Duration, 2> offsets{};
  for (Duration& offset : offsets) {
    std::int64_t seconds = 0;
    std::int64_t nanoseconds = 0;
    // NOLINTNEXTLINE(cert-err34-c): the kernel writes numbers that are in range.
    is_complete &= std::fscanf(file, "%*s %" SCNd64 " %" SCNd64, &seconds, &nanoseconds) == 2;
    offset = std::chrono::seconds{seconds} + Duration{nanoseconds};
  }
  std::fclose(file);
  identity.namespace_offsets = std::bit_cast<decltype(identity.namespace_offsets)>(offsets);
  if (!is_complete) errno = EBADMSG;
  return is_complete;
}

}  // namespace synctree
