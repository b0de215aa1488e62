// Reads the exchanges of one link from a packet capture that was taken at its client.
#pragma once

#include "lab/replay/recording.hpp"

namespace synctree::lab {

/// Pairs each Delay_Req with the nearest Sync. Throws `InputError` if the packets that pass the
/// pcap-filter(7) expression `filter` belong to more than one link.
[[nodiscard]] std::vector<RecordedExchange> read_capture(const std::string& path,
                                                         const std::string& filter);

}  // namespace synctree::lab
