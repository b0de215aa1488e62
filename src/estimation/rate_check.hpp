// Tests a known rate against the samples, which needs far fewer of them than estimating it.
#pragma once

#include "estimation/sample_history.hpp"

namespace synctree::estimation {

/// Samples from before a frequency step would confirm the old rate, so only the last ones count.
inline constexpr double kRateCheckWindowS = 4;

/// Returns a likely limit on the error of `rate_ppb`, from the sharper direction of `window`.
/// Infinite with too few samples. `noise_ns` is the limit on the error of one sample.
[[nodiscard]] double compute_rate_error_ppb(const Window& window, double rate_ppb, double noise_ns);

}  // namespace synctree::estimation
