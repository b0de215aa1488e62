// Serves the connections to the other hosts on a thread of its own, and notices a lost host.
#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "lab/hosts/gateway.hpp"

namespace synctree::lab {

struct RunExit {
  int status = 0;
  std::string reason;  ///< Empty if the first host has judged the run.

  void transfer_members(auto& archive) { archive.transfer_values(status, reason); }
};

/// Another host has ended the run, or is lost.
class RunEnded : public std::runtime_error {
 public:
  explicit RunEnded(const RunExit& exit) : std::runtime_error(exit.reason), status_(exit.status) {}
  [[nodiscard]] RunExit get_exit() const { return {status_, what()}; }

 private:
  int status_;
};

struct HostMessage {
  FrameType type;
  std::vector<std::uint8_t> payload;
};

/// Call the methods from one thread. With one host, it has no thread and nothing fails.
class HostMesh {
 public:
  HostMesh(std::vector<HostAddress> hosts, HostIndex own_index,
           std::vector<Connection> connections);

  /// With several hosts, call it first. Throws `InputError` if the UDP port is not available.
  void open_channel() { channel_.emplace(hosts_, own_index_, connections_); }
  /// The thread inherits the caller's signal mask.
  void start_thread();
  /// Without a gateway, packets from other hosts are discarded.
  void set_gateway(Gateway* gateway);

  /// Blocks while `host` has a large backlog. Throws `RunEnded` if it has ended.
  void send_message(HostIndex host, FrameType type, std::span<const std::uint8_t> payload = {});
  /// Returns the next message from `host`, if any. Throws `RunEnded` if no more can come.
  [[nodiscard]] std::optional<HostMessage> take_message(HostIndex host);
  /// Blocks until `take_message` has a result.
  [[nodiscard]] HostMessage wait_for_message(HostIndex host);
  /// Throws `RunEnded` if any host has ended.
  void check_hosts();

  /// Tells every host `exit`, and waits briefly until they have received it.
  void close_connections(const RunExit& exit);

 private:
  struct Peer {
    std::deque<HostMessage> messages;
    std::size_t queued_size = 0;  ///< Of the payloads of `messages`.
    MonotonicTime receive_time;
    std::optional<RunExit> exit;
  };

  void serve_connections(const std::stop_token& stop_token);
  void send_frames();
  void exchange_packets();
  void receive_frames();
  void handle_frames(HostIndex host);
  void record_loss(HostIndex host, std::string_view cause);

  std::vector<HostAddress> hosts_;
  HostIndex own_index_;
  std::mutex mutex_;  ///< Guards the other members.
  std::vector<Connection> connections_;
  std::vector<Peer> peers_;
  std::optional<PacketChannel> channel_;  ///< Absent with one host.
  Gateway* gateway_ = nullptr;
  MonotonicTime keep_alive_time_;
  std::jthread thread_;
};

}  // namespace synctree::lab
