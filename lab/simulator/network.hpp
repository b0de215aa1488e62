// Moves datagrams between shards. A datagram sent in one window is collected in the next.
#pragma once

#include <array>
#include <atomic>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "core/packet.hpp"
#include "core/prefetch.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// A shard is a group of hosts that one thread advances at a time.
struct HostLocation {
  std::uint32_t shard = 0;
  std::uint32_t host_index = 0;  ///< Within the shard.
};

struct Datagram {
  Datagram* next = nullptr;  ///< Links the datagrams of a mailbox.
  ScenarioTime arrival_time{};
  std::uint64_t sequence_number = 0;  ///< Counts the datagrams of `sender`.
  NodeIndex sender = 0;
  HostLocation destination;
  std::uint32_t reply_route_index = 0;  ///< Spares the destination a search of its routes.
  Channel channel = Channel::kEvent;
  bool is_duplicate = false;
  /// The inline capacity holds every message of a timestamp exchange.
  boost::container::small_vector<std::uint8_t, 248> payload;
};

using DatagramPointer = std::unique_ptr<Datagram>;

/// Reuses the most recently freed datagram, which is still in the cache. One thread at a time.
class DatagramPool {
 public:
  [[nodiscard]] DatagramPointer allocate_datagram() {
    if (free_datagrams_.empty()) return std::make_unique<Datagram>();
    DatagramPointer datagram = std::move(free_datagrams_.back());
    free_datagrams_.pop_back();
    return datagram;
  }

  void release_datagram(DatagramPointer datagram) {
    if (free_datagrams_.size() < kMaxFreeCount) free_datagrams_.push_back(std::move(datagram));
  }

 private:
  /// Limits the memory of a shard that receives more datagrams than it sends.
  static constexpr std::size_t kMaxFreeCount = 512;

  std::vector<DatagramPointer> free_datagrams_;
};

class Network {
 public:
  explicit Network(std::size_t shard_count)
      : filling_mailboxes_(shard_count), draining_mailboxes_(shard_count) {}
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  ~Network() {
    for (auto* mailboxes : {&filling_mailboxes_, &draining_mailboxes_}) {
      for (Mailbox& mailbox : *mailboxes) drain_mailbox(mailbox, [](DatagramPointer /*unused*/) {});
    }
  }

  /// Thread-safe.
  void send_datagram(DatagramPointer datagram) {
    Datagram* const entry = datagram.release();
    // The barrier between windows orders these writes before the receiver's reads.
    entry->next = filling_mailboxes_[entry->destination.shard].head.exchange(
        entry, std::memory_order_relaxed);
  }

  /// Passes the datagrams of the previous window for `shard` to `consume`, in no defined order.
  void collect_datagrams(std::size_t shard, auto&& consume) {
    drain_mailbox(draining_mailboxes_[shard], consume);
  }

  /// Call between windows, after every shard has collected its datagrams.
  void swap_mailboxes() { filling_mailboxes_.swap(draining_mailboxes_); }

 private:
  struct alignas(kCacheLineSize) Mailbox {
    std::atomic<Datagram*> head{nullptr};
  };

  static void drain_mailbox(Mailbox& mailbox, auto&& consume) {
    Datagram* entry = mailbox.head.exchange(nullptr, std::memory_order_relaxed);
    while (entry != nullptr) consume(DatagramPointer(std::exchange(entry, entry->next)));
  }

  std::vector<Mailbox> filling_mailboxes_;
  std::vector<Mailbox> draining_mailboxes_;
};

}  // namespace synctree::lab
