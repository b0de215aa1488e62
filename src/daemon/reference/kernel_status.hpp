// The kernel's status of the system clock.
#pragma once

#include <sys/timex.h>

#include "daemon/reference/utc_offset_tracker.hpp"

namespace synctree {

/// Interprets the result `clock_state` and the output `status` of adjtimex(2). Empty unless the
/// kernel's limit on the error of the system clock is within `max_error_ns`.
[[nodiscard]] std::optional<UtcReport> interpret_kernel_status(int clock_state, const timex& status,
                                                               double max_error_ns);

/// The same for the present status.
[[nodiscard]] std::optional<UtcReport> read_kernel_status(double max_error_ns);

}  // namespace synctree
