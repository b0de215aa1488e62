// A thread that serves a share of a node's clients.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "linux/udp/client_contact.hpp"
#include "linux/udp/transport.hpp"
#include "node/node_config.hpp"
#include "node/node_status.hpp"

namespace synctree {

/// Passes the node's newest snapshot to the workers.
class SnapshotChannel {
 public:
  void store_snapshot(const ServiceSnapshot& snapshot);
  /// Gives `server` the snapshot, unless `version` is current. Updates `version` and
  /// `oscillator_epoch`.
  void update_server(Server& server, std::uint64_t& version, std::uint32_t& oscillator_epoch) const;

 private:
  mutable std::mutex mutex_;
  ServiceSnapshot snapshot_;
  std::atomic<std::uint64_t> version_ = 0;
};

/// Has its own sockets, message port and grant table. The node's thread calls the public methods.
class ServerWorker final : private TransportHandler {
 public:
  ServerWorker(const RuntimeConfig& runtime_config, const NodeConfig& node_config,
               std::uint32_t worker_index, std::uint64_t random_seed,
               const SnapshotChannel& snapshots, FastPath* fast_path);

  /// Call before `start_thread`.
  void set_adjustment_log(const AdjustmentLog& log) { oscillator_.set_adjustment_log(log); }
  /// The thread serves only while `is_oscillator_continuous` returns true, because it can
  /// run before the node has noticed a reset.
  void start_thread(std::function<bool()> is_oscillator_continuous);
  void reconfigure(const NodeConfig& node_config);
  void replace_interface(const std::string& name, std::uint32_t index);
  void attach_steering_program(const std::vector<sock_filter>& program);
  /// Also stops the thread, for good.
  void cancel_grants();
  /// Rethrows the exception that ended the thread, if any.
  void check_thread();

  [[nodiscard]] MonotonicTime get_high_need_time() const { return server_.get_high_need_time(); }
  [[nodiscard]] MonotonicTime get_anchor_demand() {
    return server_.get_anchors().get_demand_expiry();
  }
  void accumulate_counters(NodeStatus& status) const;
  void accumulate_counters(RuntimeCounters& counters) const;
  [[nodiscard]] std::vector<ClientStatus> list_clients() const;
  void append_objections(ClientObjections& objections) const;
  [[nodiscard]] std::optional<HoldoverOffset> find_holdover_offset(MonotonicTime now);
  /// Moves the received NetSync Monitor packets, which only the node handles, to `handler`.
  void forward_packets(const std::function<void(const IncomingPacket&)>& handler);
  void append_client_contacts(std::vector<ClientContact>& contacts);

 private:
  struct QueuedPacket {
    IncomingPacket packet;
    std::vector<std::uint8_t> payload;
  };

  void run_thread(const std::stop_token& stop_token);
  [[nodiscard]] std::unique_lock<std::mutex> lock_state() const;
  /// Returns false if the oscillator epoch has changed, which outdates the queued timestamps.
  bool update_snapshot();

  void prefetch_token(TimestampToken token) const override { server_.prefetch_token(token); }
  void prefetch_sources(std::span<const Endpoint> sources) const override {
    server_.prefetch_clients(sources);
  }
  bool check_timestamps() override;
  void handle_packet(Instant now, const IncomingPacket& packet) override;
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time) override;
  void handle_timeout(Instant now) override;
  void handle_load(const ServerLoad& load) override { server_.set_load(load); }
  [[nodiscard]] MonotonicTime get_next_timeout() const override;
  [[nodiscard]] MonotonicTime get_next_schedule_time() const override {
    return server_.get_next_schedule_time();
  }

  const SnapshotChannel& snapshots_;
  std::uint64_t snapshot_version_ = 0;
  std::function<bool()> is_oscillator_continuous_;
  std::uint32_t oscillator_epoch_ = 0;               ///< Of the snapshot that `server_` has.
  MonotonicTime retry_time_ = MonotonicTime::min();  ///< Of a timeout whose check failed.
  PacketBuffers buffers_;
  Oscillator oscillator_;
  Transport transport_;
  MessagePort port_;
  Server server_;

  /// No forwarded packet may reach a source, because its timestamp can precede a clock jump.
  std::set<IpAddress> parent_addresses_;
  std::mutex queue_mutex_;
  std::vector<QueuedPacket> monitor_packets_;

  mutable std::mutex state_mutex_;
  mutable std::mutex fairness_mutex_;
  std::future<void> result_;
  std::jthread thread_;
};

}  // namespace synctree
