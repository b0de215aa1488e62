// The Unix datagram socket on which `pmc -u` reads the data sets.
#pragma once

#include <string>

#include "linux/node_runtime.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

class ManagementSocket {
 public:
  /// `loop`, `runtime` and `config` must outlive the socket.
  ManagementSocket(EventLoop& loop, std::string path, const NodeRuntime& runtime,
                   const NodeConfig& config);
  ManagementSocket(const ManagementSocket&) = delete;
  ManagementSocket& operator=(const ManagementSocket&) = delete;
  ~ManagementSocket();

 private:
  void answer_request();

  EventLoop& loop_;
  std::string path_;
  const NodeRuntime& runtime_;
  const NodeConfig& config_;
  FileDescriptor socket_;
};

}  // namespace synctree
