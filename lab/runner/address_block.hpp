// Reserves loopback addresses, so that concurrent runs never share one.
#pragma once

#include "lab/model/addressing.hpp"
#include "util/file_descriptor.hpp"

namespace synctree::lab {

/// Consecutive networks from 127.16.0.0/16 to 127.127.0.0/16. Each reservation is a bound socket,
/// so the kernel releases it when the run ends in any way.
class AddressBlock {
 public:
  /// Throws `std::system_error` if no block is free.
  explicit AddressBlock(std::size_t node_count);

  [[nodiscard]] const AddressPlan& get_plan() const { return plan_; }

 private:
  std::vector<FileDescriptor> sockets_;
  AddressPlan plan_;
};

}  // namespace synctree::lab
