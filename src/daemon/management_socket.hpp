// The Unix datagram socket on which `pmc -u` and phc2sys read the data sets.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "linux/event_loop.hpp"
#include "ptp/management/data_set_writer.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

class ManagementSocket {
 public:
  using NodeReader = std::function<ManagedNode()>;

  /// `loop` must outlive the socket.
  ManagementSocket(EventLoop& loop, std::string path, NodeReader read_node);
  ManagementSocket(const ManagementSocket&) = delete;
  ManagementSocket& operator=(const ManagementSocket&) = delete;
  ~ManagementSocket();

 private:
  struct Subscriber {
    PortIdentity identity;
    MonotonicTime expiry;
    PortState notified_state{};
  };

  void answer_request();
  void notify_subscribers();
  /// `address` holds the bytes of a `sockaddr_un`. Returns whether the datagram was queued.
  bool send_datagram(const std::string& address, std::span<const std::uint8_t> payload);

  EventLoop& loop_;
  std::string path_;
  NodeReader read_node_;
  FileDescriptor socket_;
  std::map<std::string, Subscriber> subscribers_;  ///< By address.
  Timer notification_timer_;
};

}  // namespace synctree
