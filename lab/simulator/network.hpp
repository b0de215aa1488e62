// Moves datagrams between hosts, which may run on different threads.
#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <memory>
#include <vector>

#include "core/packet.hpp"
#include "core/prefetch.hpp"
#include "lab/model/scenario.hpp"
#include "ptp/wire/event_format.hpp"

namespace synctree::lab {

struct alignas(kCacheLineSize) Datagram {
  Datagram* next = nullptr;  ///< Links the datagrams of a mailbox.
  ScenarioTime arrival_time{};
  /// The true time that the transmit timestamp denotes. Set only for a `DelayObserver`.
  ScenarioTime stamped_egress_time{};
  /// The receiver can read it from this time on: its arrival, or the end of the window in which it
  /// was sent if that is later. So it has no effect whether the receiver collects it early.
  ScenarioTime ready_time{};
  std::uint64_t sequence_number = 0;  ///< Counts the datagrams of `sender`.
  double correction_ns = 0;           ///< The residence time that a transparent clock measured.
  NodeIndex sender = 0;
  NodeIndex receiver = 0;
  std::uint32_t reply_route_index = 0;  ///< Spares the receiver a search of its routes.
  Channel channel = Channel::kEvent;
  bool is_duplicate = false;
  /// The inline capacity holds every message of a timestamp exchange.
  boost::container::small_vector<std::uint8_t, kEventMessageSize> payload;

  [[nodiscard]] std::span<std::uint8_t> get_payload() { return {payload.data(), payload.size()}; }
};

using DatagramPointer = std::unique_ptr<Datagram>;
/// The datagrams that a group of hosts has sent in the current window.
using Outbox = std::vector<DatagramPointer>;

/// Reuses the datagram that this thread released last, which is still in its cache.
[[nodiscard]] DatagramPointer allocate_datagram();
void release_datagram(DatagramPointer datagram);

/// One lock-free mailbox for each node. All methods are thread-safe.
class Network {
 public:
  explicit Network(std::size_t node_count) : mailboxes_(node_count) {}
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  ~Network();

  /// Empties `outbox`, which was filled in the window that ends at `window_end`.
  void send_datagrams(Outbox& outbox, ScenarioTime window_end);

  void prefetch_mailbox(NodeIndex node) const { prefetch_object(mailboxes_[node]); }
  [[nodiscard]] bool has_datagrams(NodeIndex node) const {
    return mailboxes_[node].load(std::memory_order_relaxed) != nullptr;
  }
  /// Returns the head of a list in no defined order, or null. The caller owns every entry.
  [[nodiscard]] Datagram* collect_datagrams(NodeIndex node) {
    return mailboxes_[node].exchange(nullptr, std::memory_order_acquire);
  }

 private:
  std::vector<std::atomic<Datagram*>> mailboxes_;
};

}  // namespace synctree::lab
