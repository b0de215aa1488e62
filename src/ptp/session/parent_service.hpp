// How a session reaches its parent and obtains its messages. Each PTP profile has an
// implementation, and only that knows addresses and ports.
#pragma once

#include <optional>

#include "core/working_set.hpp"
#include "ptp/session/parent_config.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

/// The service that a client needs from a parent.
struct ServiceDemand {
  double rate_hz = 1;
  Duration grant_duration{};
  SessionTlv session;
  Interval objection_ns;  ///< As in `Message`.

  friend bool operator==(const ServiceDemand&, const ServiceDemand&) = default;
};

/// A packet goes to the session with the best match.
enum class SenderMatch : std::uint8_t { kNone, kPossible, kExact };

enum class Admission : std::uint8_t {
  kRejected,
  kAccepted,
  kNewParent,  ///< Accepted, and from another clock than the messages before it.
};

class ParentService {
 public:
  virtual ~ParentService() = default;

  /// Called at each tick. `is_starved` reports that granted packets do not arrive.
  virtual void maintain_grants(MonotonicTime now, const ServiceDemand& demand, bool is_starved) = 0;
  virtual void cancel_grants() = 0;
  /// `config` has the parent's former address, possibly on another interface.
  virtual void reconfigure(const ParentConfig& config) = 0;
  virtual void send_request(const Message& request, TimestampToken token) = 0;

  [[nodiscard]] virtual SenderMatch match_sender(const IncomingPacket& packet,
                                                 const Message& message) const = 0;
  /// Takes each message that matches.
  [[nodiscard]] virtual Admission admit_message(MonotonicTime now, const IncomingPacket& packet,
                                                const Message& message) = 0;
  /// Returns the premises of the newest answer to a grant request, once.
  [[nodiscard]] virtual std::optional<Premises> take_premises() = 0;

  /// Returns the identity of the local port.
  [[nodiscard]] virtual PortIdentity get_port_identity() const = 0;
  /// Returns whether the parent accepts Delay_Req.
  [[nodiscard]] virtual bool is_granted(MonotonicTime now) const = 0;
  /// Returns for how long it has done so without interruption.
  [[nodiscard]] virtual Duration get_grant_age(MonotonicTime now) const = 0;
  /// Returns whether the parent has denied a message type and not granted it since.
  [[nodiscard]] virtual bool is_denied() const = 0;
  [[nodiscard]] virtual bool is_synctree_server() const = 0;
  [[nodiscard]] virtual Duration get_announce_period() const = 0;
  [[nodiscard]] virtual Duration get_sync_period() const = 0;
  /// Returns the format of Delay_Req that has the size of the parent's Sync.
  [[nodiscard]] virtual EventFormat get_event_format() const = 0;
  /// Returns whether a slow client may send a Delay_Req at each tick while its lease is ending.
  [[nodiscard]] virtual bool allows_retries() const = 0;
  /// Returns the rate of Delay_Req for a client that needs `rate_hz`.
  [[nodiscard]] virtual double limit_rate(double rate_hz) const = 0;
  virtual void describe_working_set(WorkingSet& /*working_set*/) const {}
};

}  // namespace synctree
