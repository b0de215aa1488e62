// The destinations whose last two event packets could not be sent.
#pragma once

#include <map>
#include <tuple>

#include "linux/udp/packet_buffers.hpp"

namespace synctree {

/// Each method takes the route of message `index` of `batch`.
class FailedRouteSet {
 public:
  void add_failure(const SendBatch& batch, std::size_t index) {
    // Clients that have left remain. A route that still fails is added again by its next packets.
    if (failure_counts_.size() == kCapacity) failure_counts_.clear();
    ++failure_counts_[make_route(batch, index)];
  }
  void add_success(const SendBatch& batch, std::size_t index) {
    if (!failure_counts_.empty()) failure_counts_.erase(make_route(batch, index));
  }
  [[nodiscard]] bool has_route(const SendBatch& batch, std::size_t index) const {
    if (failure_counts_.empty()) return false;
    const auto entry = failure_counts_.find(make_route(batch, index));
    return entry != failure_counts_.end() && entry->second >= kMinFailureCount;
  }

 private:
  using Route = std::tuple<IpAddress, std::uint16_t, LocalAddress>;
  static constexpr std::size_t kCapacity = 16'384;
  static constexpr int kMinFailureCount = 2;

  static Route make_route(const SendBatch& batch, std::size_t index) {
    const SocketAddress& destination = batch.get_destination(index);
    return {destination.get_ip_address(), destination.get_port(),
            batch.find_origin(index).value_or(LocalAddress{})};
  }

  std::map<Route, int> failure_counts_;
};

}  // namespace synctree
