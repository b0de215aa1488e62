// The readiness protocol of systemd, sd_notify(3). libsystemd is not linked for this one datagram,
// because its dependencies would add to every radio's memory.
#pragma once

namespace synctree {

/// Ends a pending `systemctl start`. Does nothing unless NOTIFY_SOCKET is set.
void notify_service_manager();

}  // namespace synctree
