// Reads the file of a `trace` jitter model.
#pragma once

#include <string>
#include <vector>

namespace synctree::lab {

/// Returns the delay on each line, less the lowest. Throws `InputError`.
[[nodiscard]] std::vector<double> load_delay_trace(const std::string& path);

}  // namespace synctree::lab
