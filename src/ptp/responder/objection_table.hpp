// The objections of one server's clients.
#pragma once

#include "core/client_objection.hpp"

namespace synctree {

class ObjectionTable {
 public:
  /// Replaces the client's earlier objection. An `offset_ns` of zero only removes that.
  void update_objection(MonotonicTime now, const ClientObjection& objection) {
    std::erase_if(objections_, [&](const ClientObjection& earlier) {
      return (earlier.client == objection.client && earlier.address == objection.address) ||
             earlier.expiry <= now;
    });
    if (objection.offset_ns == Interval{}) return;
    if (objections_.size() == kMaxCount) objections_.erase(objections_.begin());
    objections_.push_back(objection);
  }

  /// Some may have expired.
  [[nodiscard]] const ClientObjections& get_objections() const { return objections_; }

 private:
  static constexpr std::size_t kMaxCount = 32;

  ClientObjections objections_;  ///< The oldest first.
};

}  // namespace synctree
