// The Unix datagram socket on which `pmc -u` and phc2sys read the data sets.
#pragma once

#include <functional>
#include <string>

#include "clock/page/page_file.hpp"
#include "daemon/output/response_queue.hpp"
#include "daemon/output/subscriber_table.hpp"
#include "daemon/output/subscriber_watchdog.hpp"
#include "daemon/socket_file.hpp"
#include "linux/loop/event_loop.hpp"
#include "ptp/management/responder.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

class ManagementSocket {
 public:
  using NodeReader = std::function<ManagedNode()>;

  /// `loop`, `page_file` and the node's configuration must outlive the socket.
  ManagementSocket(EventLoop& loop, const std::string& path, PageFile& page_file,
                   NodeReader read_node);
  ManagementSocket(const ManagementSocket&) = delete;
  ManagementSocket& operator=(const ManagementSocket&) = delete;
  /// Notifies the subscribers of `PortState::kListening`.
  ~ManagementSocket();

  /// Notifies the subscribers of any change. It reads the node, so the node must not call it.
  void poll_port_state();

 private:
  /// Makes a new socket at `path_` the current one, and returns the previous one.
  FileDescriptor bind_socket();
  void replace_full_socket();
  /// Returns false if `receiver` has no request.
  bool answer_request(const FileDescriptor& receiver);
  [[nodiscard]] bool update_subscription(const std::string& address,
                                         const Subscription& subscription);
  void update_subscribers(const ManagedNode& node);
  [[nodiscard]] ManagedNode make_stopped_node() const;
  void update_watchdog();
  void notify_subscribers(const ManagedNode& node);
  /// `address` holds the bytes of a `sockaddr_un`. Returns whether the datagram was queued.
  bool send_datagram(const std::string& address, std::span<const std::uint8_t> payload);

  EventLoop& loop_;
  PageFile& page_file_;
  SocketFile file_;
  NodeReader read_node_;
  const NodeConfig& node_config_;
  FileDescriptor socket_;
  SubscriberTable subscribers_;
  std::optional<SubscriberWatchdog> watchdog_;
  std::uint16_t upstream_port_number_ = kUnicastPortNumber;
  std::uint16_t port_count_ = 1;
  ResponseQueue responses_;
  Timer notification_timer_;
};

}  // namespace synctree
