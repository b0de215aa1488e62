// Tells standard clients that a crash or a power cut has lost their grants.
#pragma once

#include <future>
#include <string>
#include <vector>

#include "linux/node_runtime.hpp"

namespace synctree {

/// ptp4l 3.1 requests a grant again only at its renewal or after a CANCEL. So a file lists the
/// standard clients, and the next process sends CANCEL to each until it returns or its grant would
/// have expired. A failure of the file is logged and has no other effect.
class LostGrantCanceller {
 public:
  LostGrantCanceller(EventLoop& loop, NodeRuntime& runtime, std::string path);

  /// Adds the clients of another server that had this node's address.
  void recall_clients(const std::vector<ClientContact>& clients);

 private:
  void update_clients();
  void save_clients(std::vector<ClientContact> clients);

  NodeRuntime& runtime_;
  std::string path_;
  std::vector<ClientContact> lost_clients_;
  std::vector<ClientContact> saved_clients_;
  MonotonicTime lost_grant_expiry_;
  MonotonicTime next_cancel_time_;
  Duration cancel_interval_ = 1s;  ///< Doubles after each round.
  bool has_save_failed_ = false;
  /// Yields the clients that were saved. Its destructor waits for a save in progress.
  std::future<std::vector<ClientContact>> save_;
  Timer timer_;
};

}  // namespace synctree
