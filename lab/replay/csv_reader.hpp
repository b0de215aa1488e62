// Reads a CSV file with the four timestamps of each exchange. docs/replay.md defines the format.
#pragma once

#include "lab/replay/recording.hpp"

namespace synctree::lab {

/// Skips rows with an empty timestamp. Throws `InputError`, which names the line.
[[nodiscard]] std::vector<RecordedExchange> read_timestamp_csv(const std::string& path);

}  // namespace synctree::lab
