// The device's state for the file descriptors of this process.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "lab/device/host_calls.hpp"

namespace synctree::lab {

/// Lookups take no lock, and work before the device is initialized. Duplicated descriptors do not
/// share an entry.
template <typename Value>
class DescriptorTable {
 public:
  [[nodiscard]] Value* find_entry(int descriptor) const {
    return is_in_range(descriptor) ? entries_[descriptor].load() : nullptr;
  }

  /// Returns the new `descriptor`, or closes it and fails with EMFILE if it exceeds the table.
  [[nodiscard]] int add_entry(int descriptor, std::unique_ptr<Value> value) {
    if (!is_in_range(descriptor)) {
      ::close(descriptor);
      return fail_with_errno(EMFILE);
    }
    delete entries_[descriptor].exchange(value.release());
    return descriptor;
  }

  void erase_entry(int descriptor) {
    if (find_entry(descriptor) != nullptr) delete entries_[descriptor].exchange(nullptr);
  }

 private:
  static constexpr int kCapacity = 65'536;

  [[nodiscard]] static bool is_in_range(int descriptor) {
    return descriptor >= 0 && descriptor < kCapacity;
  }

  std::array<std::atomic<Value*>, kCapacity> entries_{};
};

class SimulatedSocket;
struct SimulatedNode;

struct PhcDescriptor {
  SimulatedNode& node;
};

/// Every IPv4 UDP socket and packet socket.
extern DescriptorTable<SimulatedSocket> socket_table;
/// Every open /dev/ptpN.
extern DescriptorTable<PhcDescriptor> phc_table;

/// Returns the socket `descriptor` if it is bound to a node, and otherwise null.
[[nodiscard]] SimulatedSocket* find_bound_socket(int descriptor);

}  // namespace synctree::lab
