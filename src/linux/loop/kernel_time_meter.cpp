#include "linux/loop/kernel_time_meter.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <array>
#include <fstream>
#include <limits>
#include <string>

#include "linux/posix_clock.hpp"

namespace synctree {

std::optional<Duration> parse_non_kernel_time(std::istream& statistics, int cpu_index) {
  const std::string expected_name = "cpu" + std::to_string(cpu_index);
  for (std::string name; statistics >> name && name != expected_name;)
    statistics.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  std::array<std::int64_t, 8> tick_counts{};
  for (std::int64_t& tick_count : tick_counts) statistics >> tick_count;
  if (!statistics) return std::nullopt;
  const auto [user, nice, system, idle, io_wait, interrupt, software_interrupt, steal] =
      tick_counts;
  return (user + nice + idle + io_wait + steal) * (Duration{1s} / ::sysconf(_SC_CLK_TCK));
}

Duration KernelTimeMeter::sample_other_kernel_time() {
  const int cpu_index = ::sched_getcpu();
  std::ifstream statistics("/proc/stat");
  const auto non_kernel_time = parse_non_kernel_time(statistics, cpu_index);
  if (!non_kernel_time) return {};
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  const Duration own_kernel_time = usage.ru_stime.tv_sec * 1s + usage.ru_stime.tv_usec * 1us;
  const Sample sample{cpu_index, read_clock(CLOCK_MONOTONIC) - *non_kernel_time - own_kernel_time};
  const auto previous = std::exchange(previous_, sample);
  return previous && previous->cpu_index == cpu_index
             ? sample.other_kernel_time - previous->other_kernel_time
             : Duration{};
}

}  // namespace synctree
