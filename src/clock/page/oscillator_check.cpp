#include "clock/page/oscillator_check.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace synctree {

bool read_boot_id(OscillatorIdentity& identity) {
  constexpr std::size_t kUuidLength = 36;
  const int descriptor = open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  identity.boot_id = {};
  const ssize_t size = read(descriptor, identity.boot_id.data(), kUuidLength);
  close(descriptor);
  return size >= 0;
}

}  // namespace synctree
