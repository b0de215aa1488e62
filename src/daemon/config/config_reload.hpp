// Decides which changes of the configuration a running daemon can apply.
#pragma once

#include <string>
#include <vector>

#include "daemon/config/daemon_config.hpp"

namespace synctree {

/// Returns the dotted keys, and the tables, that a reload cannot change.
[[nodiscard]] std::vector<std::string> list_restart_keys();

/// Returns the configuration that replaces `current`. Throws `InputError`, naming `path` and the
/// key, if `next` has a change that requires a restart.
[[nodiscard]] DaemonConfig prepare_reload(const DaemonConfig& current, DaemonConfig next,
                                          const std::string& path);

}  // namespace synctree
