// Access to the libc functions that the device replaces.
#pragma once

#include <dlfcn.h>
#include <sys/time.h>

#include <cerrno>
#include <ctime>

#include "linux/posix_clock.hpp"

/// Marks the definition that replaces a libc function.
#define SYNCTREE_INTERPOSE extern "C" __attribute__((visibility("default")))

/// Evaluates to libc's own `function`. The device never applies it to one that sets a clock.
#define SYNCTREE_HOST(function)                                       \
  ([] {                                                               \
    static void* const host_function = ::dlsym(RTLD_NEXT, #function); \
    return reinterpret_cast<decltype(&::function)>(host_function);    \
  }())

namespace synctree::lab {

/// Sets errno to `error_number` and returns -1.
inline int fail_with_errno(int error_number) {
  errno = error_number;
  return -1;
}

[[nodiscard]] constexpr timeval to_timeval(Duration duration) {
  const timespec precise = to_timespec(duration);
  return {precise.tv_sec, Duration{precise.tv_nsec} / 1us};
}

}  // namespace synctree::lab
