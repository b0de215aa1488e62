// Sends the responses of many ports to a client whose socket holds only a few datagrams.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "linux/loop/event_loop.hpp"
#include "ptp/management/responder.hpp"

namespace synctree {

/// net.unix.max_dgram_qlen is 10 by default, and the daemon must not block.
class ResponseQueue {
 public:
  /// Returns whether the datagram was sent to `address`.
  using Sender = std::function<bool(const std::string& address, std::span<const std::uint8_t>)>;

  ResponseQueue(EventLoop& loop, Sender send_datagram);

  /// Drops what the client has not read within a second, and what exceeds the limits.
  void send_responses(const std::string& address, std::vector<Datagram> responses);

 private:
  struct Backlog {
    std::deque<Datagram> responses;
    MonotonicTime expiry;
  };

  void send_backlogs();

  Sender send_datagram_;
  std::map<std::string, Backlog> backlogs_;
  Timer timer_;
};

}  // namespace synctree
