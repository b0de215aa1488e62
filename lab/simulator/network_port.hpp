// A simulated host's NIC and sockets.
#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "lab/checker/service_detector.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/model/path.hpp"
#include "lab/model/transparent_clock.hpp"
#include "lab/simulator/ethernet_links.hpp"
#include "lab/simulator/prefetcher.hpp"
#include "lab/simulator/simulation_context.hpp"

namespace synctree::lab {

class NetworkPort {
 public:
  NetworkPort(const SimulationContext& context, NodeIndex node, Oscillator& oscillator,
              Outbox& outbox, Prefetcher& prefetcher);

  /// Drops `packet` if the scenario has no link to its destination.
  void send_packet(ScenarioTime time, const OutgoingPacket& packet);
  /// `datagram` may still be in flight.
  void enqueue_datagram(DatagramPointer datagram) { datagrams_.push_back(std::move(datagram)); }

  /// Passes `process` the transmit timestamps, then the packets, that are ready at `time`.
  void deliver_input(ScenarioTime time, Instant now, NodeProcess& process);
  /// Drops the packets that found the socket buffer full by `time`.
  void drop_overflow(ScenarioTime time) { drop_arrived(time, socket_capacity_); }
  /// Drops all transmit timestamps, and the packets that are ready at `time`.
  void discard_input(ScenarioTime time);

  [[nodiscard]] ServiceDetector& get_service_detector() { return service_detector_; }
  [[nodiscard]] EthernetLinks& get_ethernet_links() { return ethernet_links_; }

  // Each returns `kNever` if its queue is empty.
  [[nodiscard]] ScenarioTime find_next_arrival_time() const;
  [[nodiscard]] ScenarioTime find_next_timestamp_time() const;

  void prefetch_queue() const {
    prefetch_object(is_server_);
    prefetch_object(datagrams_);
  }
  /// Starts loading the first queued datagrams and, on a server, their reply routes.
  void prefetch_datagrams() const;
  /// Adds the last route that carried two packets in a row.
  void describe_busiest_route(WorkingSet& working_set) const;

 private:
  struct Route {
    std::uint32_t reverse_route_index;  ///< Into the `routes_` of the receiver.
    Path path;
    /// Null unless the link has a two-step transparent clock.
    std::unique_ptr<TwoStepTransparentClock> two_step_clock;
  };

  struct PendingTimestamp {
    ScenarioTime ready_time;
    TimestampToken token;
    OscillatorTime transmit_time;
    NodeIndex receiver;
  };

  // Both ignore an `index` beyond `datagrams_`.
  void prefetch_datagram(std::size_t index) const;
  void prefetch_peer(std::size_t index) const;
  void prefetch_clients(std::size_t first_index, const Node& node) const;
  [[nodiscard]] Route* find_route(NodeIndex receiver);
  void deliver_timestamps(ScenarioTime time, NodeProcess& process);
  void deliver_datagram(Instant now, Datagram& datagram, NodeProcess& process);
  void queue_timestamp(ScenarioTime egress_time, TimestampToken token, NodeIndex receiver);
  /// Sorts the datagrams by arrival and keeps the first `capacity` of those that are ready at
  /// `time`. Returns the number kept.
  std::size_t drop_arrived(ScenarioTime time, std::size_t capacity);

  const SimulationContext& context_;
  Oscillator& oscillator_;
  Outbox& outbox_;
  Prefetcher& prefetcher_;
  NodeIndex node_;
  std::uint32_t socket_capacity_;
  bool is_third_party_;
  bool has_two_step_clocks_ = false;
  const Route* last_route_ = nullptr;
  const Route* busiest_route_ = nullptr;
  RandomStream random_;
  std::uint64_t sent_count_ = 0;
  ScenarioTime last_egress_time_{};
  bool is_server_;
  EthernetLinks ethernet_links_{context_.scenario, node_};
  std::vector<Route> routes_;  ///< In the order of `peers_`.
  boost::container::small_vector<DatagramPointer, 4> datagrams_;
  boost::container::small_vector<PendingTimestamp, 3> timestamps_;
  boost::container::small_vector<NodeIndex, 4> peers_;  ///< Ascending.
  ServiceDetector service_detector_;
};

}  // namespace synctree::lab
