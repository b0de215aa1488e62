// Translates a configuration of ptp4l into one of synctreed.
#pragma once

#include <string>
#include <vector>

#include "synctreectl/client_list.hpp"
#include "synctreectl/ptp4l_config.hpp"

namespace synctree {

/// Returns the text of synctreed.toml. Its comments name what the operator must declare, and each
/// option that was not imported. Throws `InputError` if the node's job cannot be expressed.
[[nodiscard]] std::string import_ptp4l_config(Ptp4lConfig& source,
                                              const std::vector<ListedClient>& clients);

}  // namespace synctree
