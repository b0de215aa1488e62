#include "daemon/reference/kernel_status.hpp"

#include "daemon/config/daemon_config.hpp"

namespace synctree {
namespace {

// TAI - UTC was 10 s in 1972. A smaller kernel value means that nothing has set it.
constexpr int kMinUtcOffsetS = 10;

}  // namespace

std::optional<UtcReport> interpret_kernel_status(int clock_state, const timex& status,
                                                 double max_error_ns) {
  // chronyd maintains maxerror, but leaves STA_UNSYNC set unless it has `rtcsync`. ntpd, which uses
  // the kernel's PLL, starts with STA_UNSYNC and a small maxerror that means nothing.
  const auto has_flags = [&](int flags) { return (status.status & flags) == flags; };
  // systemd-timesyncd resets maxerror while the PLL still has to remove `offset`.
  const double pending_offset_ns =
      std::abs(static_cast<double>(status.offset)) * (has_flags(STA_NANO) ? 1 : 1e3);
  if (clock_state < 0 || has_flags(STA_CLOCKERR) || has_flags(STA_UNSYNC | STA_PLL) ||
      static_cast<double>(status.maxerror) * 1e3 + pending_offset_ns + kKernelErrorStepNs >
          max_error_ns) {
    return std::nullopt;
  }
  UtcReport report;
  if (status.tai >= kMinUtcOffsetS) report.utc_offset_s = static_cast<std::int16_t>(status.tai);
  const bool is_state_hidden = clock_state == TIME_ERROR;
  if (is_state_hidden ? has_flags(STA_INS) : clock_state == TIME_INS) report.leap_s = 1;
  if (is_state_hidden ? has_flags(STA_DEL) : clock_state == TIME_DEL) report.leap_s = -1;
  return report;
}

std::optional<UtcReport> read_kernel_status(double max_error_ns) {
  timex status{};  // With no mode bits set, adjtimex only reads.
  const int clock_state = adjtimex(&status);
  return interpret_kernel_status(clock_state, status, max_error_ns);
}

}  // namespace synctree
