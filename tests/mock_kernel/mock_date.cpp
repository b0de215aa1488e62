// A preloaded library that adds MOCK_DATE_SHIFT_S seconds to the system clock. The timestamps of
// packets keep the real date.
#include <cstdlib>
#include <ctime>

#include "lab/device/host_calls.hpp"

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
SYNCTREE_INTERPOSE int clock_gettime(clockid_t clock_id, timespec* result) noexcept {
  const int status = SYNCTREE_HOST(clock_gettime)(clock_id, result);
  const char* const shift_s = std::getenv("MOCK_DATE_SHIFT_S");
  if (shift_s != nullptr && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE))
    result->tv_sec += std::strtol(shift_s, nullptr, 10);
  return status;
}
