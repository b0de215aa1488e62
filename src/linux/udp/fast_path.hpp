// The packet path of a server that skips the kernel's UDP and IP layers. See journal/fast-path.md.
#pragma once

#include <deque>

#include "linux/udp/frame_sender.hpp"
#include "linux/udp/request_ring.hpp"

namespace synctree {

struct FastPathWorker {
  FastPathWorker(const RuntimeConfig& config, const RequestFilter& filter,
                 std::uint32_t worker_index)
      : request_ring(config, filter, worker_index), frame_sender(config) {}

  RequestRing request_ring;
  FrameSender frame_sender;
};

/// Holds all that needs CAP_BPF or CAP_NET_RAW to create, so that the process can then drop both.
class FastPath {
 public:
  /// Throws std::system_error if the kernel refuses a part of it.
  explicit FastPath(const RuntimeConfig& config);

  /// See `RequestFilter::restore_attachment`.
  void restore_attachment() { filter_.restore_attachment(); }
  [[nodiscard]] FastPathWorker& get_worker(std::uint32_t index) { return workers_.at(index); }

 private:
  RequestFilter filter_;
  std::deque<FastPathWorker> workers_;
};

/// Returns the setting of `config` that rules the fast path out, or nothing. Unless the fast path
/// is required, that includes a loopback address or interface, which has no remote clients.
[[nodiscard]] std::optional<std::string> find_fast_path_obstacle(const RuntimeConfig& config);

}  // namespace synctree
