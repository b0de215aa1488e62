// The control request that names the clients of a replaced server.
#pragma once

#include <vector>

#include "linux/udp/client_contact.hpp"
#include "ptp/responder/server_config.hpp"
#include "util/json.hpp"

namespace synctree {

/// Throws `ControlError` for an entry that is malformed, or that `server` would not serve.
[[nodiscard]] std::vector<ClientContact> read_recalled_clients(const Json& request,
                                                               const ServerConfig& server);

}  // namespace synctree
