#include "lab/scenario_file/delay_trace.hpp"

#include <charconv>

#include "lab/scenario_file/sections.hpp"
#include "lab/scenario_file/text_lines.hpp"

namespace synctree::lab {

std::vector<double> load_delay_trace(const std::string& path) {
  constexpr std::size_t kMaxFileSize = std::size_t{256} << 20;
  constexpr Interval kRangeNs{-kMaxDelayNs, kMaxDelayNs};
  std::vector<double> delays_ns;
  read_text_lines(path, kMaxFileSize, [&](std::string_view line) {
    line = trim_whitespace(line);
    double& delay_ns = delays_ns.emplace_back();
    const auto [end, error] = std::from_chars(line.begin(), line.end(), delay_ns);
    if (error != std::errc{} || end != line.end() || !kRangeNs.contains(delay_ns)) {
      throw InputError(fmt::format("the line must be one delay from {} to {} ns, got {}",
                                   kRangeNs.low, kRangeNs.high, quote_excerpt(line)));
    }
  });
  if (delays_ns.empty()) throw InputError(path + ": the file contains no delay");
  const double lowest_ns = std::ranges::min(delays_ns);
  for (double& delay_ns : delays_ns) delay_ns -= lowest_ns;
  return delays_ns;
}

}  // namespace synctree::lab
