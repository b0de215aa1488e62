#include "lab/device/descriptor_table.hpp"

#include <unistd.h>

#include "lab/device/host_calls.hpp"
#include "lab/device/readiness.hpp"
#include "lab/device/simulated_socket.hpp"

namespace synctree::lab {

constinit DescriptorTable<SimulatedSocket> socket_table;
constinit DescriptorTable<PhcDescriptor> phc_table;

SimulatedSocket* find_bound_socket(int descriptor) {
  SimulatedSocket* socket = socket_table.find_entry(descriptor);
  return socket != nullptr && socket->is_bound() ? socket : nullptr;
}

SYNCTREE_INTERPOSE int close(int descriptor) {
  remove_epoll_watches(descriptor);
  socket_table.erase_entry(descriptor);
  phc_table.erase_entry(descriptor);
  return SYNCTREE_HOST(close)(descriptor);
}

}  // namespace synctree::lab
