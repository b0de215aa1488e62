// The state that a node passes to its servers.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "clock/clock_record.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

/// All that a server needs from its node. A copy lets another thread run its own server.
struct ServiceSnapshot {
  /// While false, the server sends no time, status or Announce, and denies every request that is
  /// not link-only. It keeps the grants that it holds.
  bool serving = false;
  /// Sets the draining flag for active relays, so that the node can follow one of them.
  bool forwards_drain = false;
  ClockRecord clock;  ///< Converts raw timestamps for the standard fields.
  SourceStatus status;
  std::optional<LinkStatus> link;  ///< Set on a relay that is not `serving`.
  /// With `link`: `status` has a current, undisputed time, against which claims are checked.
  bool checks_claims = false;
  std::vector<std::uint8_t> path_trace;  ///< Ends with this node's identity.
  std::vector<std::uint8_t> propagated_tlvs;
  /// A relay's encoded `RelationItem`. Null unless a client has asked for it.
  std::shared_ptr<const std::vector<std::uint8_t>> anchor_table;
  /// A grandmaster's `status` describes only the timestamps between these two.
  OscillatorTime start_time = OscillatorTime::min();
  OscillatorTime end_time = OscillatorTime::max();

  [[nodiscard]] bool can_serve(OscillatorTime timestamp) const {
    return serving && timestamp >= start_time && timestamp < end_time;
  }
  /// Returns whether the client of `session` gets grants and raw timestamps, but no time.
  [[nodiscard]] bool is_link_only(const std::optional<SessionTlv>& session) const {
    return !serving && link && session && session->accepts_link_only && session->has_version_2;
  }
  [[nodiscard]] bool can_grant(const std::optional<SessionTlv>& session) const {
    return serving || is_link_only(session);
  }
  [[nodiscard]] bool can_answer(const std::optional<SessionTlv>& session,
                                OscillatorTime timestamp) const {
    return can_serve(timestamp) || is_link_only(session);
  }
};

}  // namespace synctree
