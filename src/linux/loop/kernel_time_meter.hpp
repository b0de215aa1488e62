// Measures the kernel's work on a serving thread's core that is not in the thread's CPU time.
#pragma once

#include <istream>
#include <optional>

#include "core/time.hpp"

namespace synctree {

/// Receive interrupts count as the thread's time only while they interrupt it, and only on some
/// kernels. Neither ksoftirqd nor a NAPI thread does, and /proc/stat counts the latter as system
/// time. So this takes all of the core's kernel time, less that of the thread.
class KernelTimeMeter {
 public:
  /// Call on the serving thread, at each sample of its load. Returns the time since the previous
  /// call, which tick sampling can make negative. It is zero if the thread has changed its core.
  [[nodiscard]] Duration sample_other_kernel_time();
  /// Makes the next sample start anew.
  void reset() { previous_.reset(); }

 private:
  struct Sample {
    int cpu_index = 0;
    Duration other_kernel_time{};  ///< From an arbitrary origin.
  };

  std::optional<Sample> previous_;
};

/// Returns the time that core `cpu_index` has spent idle, in user mode or stolen, from the text of
/// /proc/stat. A tickless kernel measures idle time exactly, but only samples kernel time.
[[nodiscard]] std::optional<Duration> parse_non_kernel_time(std::istream& statistics,
                                                            int cpu_index);

}  // namespace synctree
