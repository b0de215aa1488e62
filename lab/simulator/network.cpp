#include "lab/simulator/network.hpp"

#include <algorithm>
#include <utility>

namespace synctree::lab {
namespace {

/// Limits the memory of a thread that receives more datagrams than it sends.
constexpr std::size_t kMaxFreeCount = 512;

std::vector<DatagramPointer>& get_free_datagrams() {
  thread_local std::vector<DatagramPointer> datagrams;
  return datagrams;
}

}  // namespace

DatagramPointer allocate_datagram() {
  std::vector<DatagramPointer>& free_datagrams = get_free_datagrams();
  if (free_datagrams.empty()) return std::make_unique<Datagram>();
  DatagramPointer datagram = std::move(free_datagrams.back());
  free_datagrams.pop_back();
  return datagram;
}

void release_datagram(DatagramPointer datagram) {
  std::vector<DatagramPointer>& free_datagrams = get_free_datagrams();
  if (free_datagrams.size() < kMaxFreeCount) free_datagrams.push_back(std::move(datagram));
}

Network::~Network() {
  for (Datagram* entry : mailboxes_) {
    while (entry != nullptr) release_datagram(DatagramPointer(std::exchange(entry, entry->next)));
  }
}

void Network::send_datagrams(Outbox& outbox, ScenarioTime window_end) {
  // Atomic operations do not overlap their cache misses.
  for (const DatagramPointer& datagram : outbox) prefetch_mailbox(datagram->receiver);
  for (DatagramPointer& datagram : outbox) {
    Datagram* const entry = datagram.release();
    std::atomic<Datagram*>& mailbox = mailboxes_[entry->receiver];
    entry->ready_time = std::max(entry->arrival_time, window_end);
    entry->next = mailbox.load(std::memory_order_relaxed);
    while (!mailbox.compare_exchange_weak(entry->next, entry, std::memory_order_release)) {
    }
  }
  outbox.clear();
}

}  // namespace synctree::lab
