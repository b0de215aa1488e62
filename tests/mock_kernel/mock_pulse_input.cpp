// A preloaded library that gives ts2phc a PHC. Its external timestamps come from the FIFO that
// MOCK_PULSE_FIFO names, and it ignores every adjustment.
#include <fcntl.h>
#include <linux/ptp_clock.h>
#include <sys/ioctl.h>
#include <sys/timex.h>

#include <cstdarg>
#include <cstdlib>
#include <string_view>

#include "lab/device/host_calls.hpp"

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
SYNCTREE_INTERPOSE int open(const char* path, int flags, ...) {
  const bool is_phc = std::string_view(path).starts_with("/dev/ptp");
  return SYNCTREE_HOST(open)(is_phc ? std::getenv("MOCK_PULSE_FIFO") : path, flags, 0);
}

SYNCTREE_INTERPOSE char* realpath(const char* path, char* result) noexcept {
  const std::string_view name = path;
  if (!name.starts_with("/dev/ptp") || result == nullptr)
    return SYNCTREE_HOST(realpath)(path, result);
  result[name.copy(result, name.size())] = '\0';
  return result;
}

SYNCTREE_INTERPOSE int ioctl(int descriptor, unsigned long command, ...) noexcept {
  if (_IOC_TYPE(command) == PTP_CLK_MAGIC && command != PTP_CLOCK_GETCAPS) return 0;
  va_list arguments;
  va_start(arguments, command);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  if (command != PTP_CLOCK_GETCAPS) return SYNCTREE_HOST(ioctl)(descriptor, command, argument);
  *static_cast<ptp_clock_caps*>(argument) = {.max_adj = 1'000'000};
  return 0;
}

SYNCTREE_INTERPOSE int clock_gettime(clockid_t clock_id, timespec* result) noexcept {
  return SYNCTREE_HOST(clock_gettime)(clock_id < 0 ? CLOCK_REALTIME : clock_id, result);
}

SYNCTREE_INTERPOSE int clock_adjtime(clockid_t /*clock_id*/, timex* /*adjustment*/) noexcept {
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
