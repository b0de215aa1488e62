#include "linux/node_runtime.hpp"

#include <fmt/format.h>
#include <sys/random.h>

#include <stdexcept>

#include "clock/page/page_reader.hpp"
#include "clock/page/page_writer.hpp"
#include "linux/ethernet/frame_transport.hpp"
#include "linux/phc/phc_output.hpp"
#include "linux/server_worker.hpp"
#include "linux/udp/steering_program.hpp"
#include "linux/udp/transport.hpp"
#include "neighbor/neighbor_record.hpp"
#include "node/reset_recovery.hpp"
#include "store/checkpoint_codec.hpp"
#include "store/released_checkpoint.hpp"

namespace synctree {
namespace {

std::uint64_t draw_random_seed() {
  std::uint64_t seed = 0;
  check_system_call(::getrandom(&seed, sizeof(seed), 0), "getrandom");
  return seed;
}

OscillatorKind get_oscillator_kind(const RuntimeConfig& config, clockid_t clock_id) {
  if (config.steer_phc) return OscillatorKind::kSteeredPhc;
  if (clock_id == CLOCK_MONOTONIC_RAW) return OscillatorKind::kMonotonicRaw;
  return clock_id == CLOCK_MONOTONIC ? OscillatorKind::kMonotonic : OscillatorKind::kPhc;
}

std::uint32_t validate_worker_count(const RuntimeConfig& config, Role role) {
  const std::uint32_t count = config.worker_count;
  if (count < 1 || count > kMaxWorkerCount) {
    throw std::invalid_argument(
        fmt::format("worker_count must be from 1 to {}, got {}", kMaxWorkerCount, count));
  }
  if (count > 1 && (role == Role::kRadio || config.transmit_timestamp_slot_count > 0)) {
    throw std::invalid_argument(fmt::format(
        "worker_count must be 1 on a radio or with transmit_timestamp_slot_count, got {}", count));
  }
  return count;
}

}  // namespace

class NodeRuntime::Implementation final : public NodeOutput, public TransportHandler {
 public:
  Implementation(EventLoop& loop, const RuntimeConfig& runtime_config,
                 const NodeConfig& node_config, EventCallback event_callback,
                 const SavedState& saved_state, WarningCallback warning_callback,
                 const CheckpointCallback& checkpoint_callback, FastPath* fast_path,
                 bool is_restart)
      : worker_count_(validate_worker_count(runtime_config, node_config.role)),
        runtime_config_(runtime_config),
        event_callback_(std::move(event_callback)),
        warning_callback_(std::move(warning_callback)),
        checkpoint_callback_(checkpoint_callback),
        frames_(runtime_config, node_config.ethernet_ports, warning_callback_, is_restart),
        oscillator_(runtime_config, node_config.role),
        page_writer_(
            runtime_config.page_path,
            get_oscillator_kind(runtime_config, oscillator_.get_clock_id()),
            oscillator_.get_device_path(), [this] { return oscillator_.read_device_time(); },
            select_jump_thresholds(node_config.role, runtime_config.steer_phc),
            saved_state.evidence.has_value(), runtime_config.shares_page_mirror),
        released_checkpoint_path_(runtime_config.page_path + ".checkpoint"),
        phc_limits_(runtime_config.steer_phc ? measure_phc_limits(oscillator_, runtime_config)
                                             : PhcLimits{}),
        transport_(runtime_config, node_config.role, 0, oscillator_, loop.get_packet_buffers(),
                   *this, fast_path),
        snapshots_(worker_count_ > 1 ? std::make_unique<SnapshotChannel>() : nullptr),
        node_(make_worker_config(node_config, 0),
              {{page_writer_.read_oscillator(), read_monotonic_time()},
               draw_random_seed(),
               page_writer_.get_record(),
               saved_state,
               load_checkpoint()},
              *this),
        frame_context_{node_, oscillator_, transport_, loop.get_packet_buffers().receive_batch,
                       [this] { return check_timestamps(); }},
        timer_(loop, [this] { poll_sockets(); }) {
    for (std::uint32_t index = 1; index < worker_count_; ++index) {
      workers_.push_back(
          std::make_unique<ServerWorker>(runtime_config, make_worker_config(node_config, index),
                                         index, draw_random_seed(), *snapshots_, fast_path));
    }
    if (node_config.neighbors.empty()) publish_neighbors({});
    update_steering_program(node_config);
    if (runtime_config.steer_phc) {
      start_phc_output(loop, make_worker_config(node_config, 0));
    } else if (node_config.role != Role::kGrandmaster && !oscillator_.get_device_path().empty()) {
      clear_leftover_adjustment(
          oscillator_,
          [this] {
            page_writer_.report_reset();
            reset_recovery_.reset_node(node_, oscillator_.read_instant());
          },
          warning_callback_);
    }
    for (const auto& worker : workers_) {
      worker->start_thread([this] { return is_oscillator_continuous(); });
    }
    complete_call();
  }

  void call_node(const NodeCall& call) {
    check_oscillator();
    try {
      call(node_, oscillator_.read_instant());
    } catch (...) {
      complete_call();
      throw;
    }
    complete_call();
  }

  void reconfigure(const NodeConfig& config) {
    const NodeConfig node_config = make_worker_config(config, 0);
    frames_.reconfigure(config.ethernet_ports);
    // First, so that a client that is cancelled for its steering asks its new worker.
    update_steering_program(config);
    call_node([&](Node& node, Instant now) { node.reconfigure(now, node_config); });
    for (std::uint32_t index = 1; index < worker_count_; ++index) {
      workers_[index - 1]->reconfigure(make_worker_config(config, index));
    }
  }

  void replace_interface(const std::string& name, std::uint32_t index) {
    if (name == runtime_config_.interface_name) {
      throw std::runtime_error(fmt::format(
          "the index of interface {:?} changed to {}, which requires a restart", name, index));
    }
    if (runtime_config_.timestamp_mode == TimestampMode::kHardware)
      enable_hardware_timestamps(std::array{runtime_config_.interface_name, name});
    transport_.get_local_addresses().replace_interface(name, index);
    for (const auto& worker : workers_) worker->replace_interface(name, index);
  }

  void cancel_lost_grants(const PortConfig& config, const std::vector<ClientContact>& contacts) {
    MessagePort port(config, transport_, draw_random_seed());
    Message message{.type = MessageType::kSignaling};
    message.add_cancellations();
    for (const ClientContact& contact : contacts) {
      if (const auto endpoint = resolve_contact(contact, transport_.get_local_addresses()))
        port.send_message(*endpoint, message);
    }
    complete_call();
  }

  [[nodiscard]] std::vector<ClientContact> list_contacts() {
    std::vector<ClientContact> contacts;
    append_contacts(node_.list_clients(oscillator_.read_instant()),
                    transport_.get_local_addresses(), contacts);
    for (const auto& worker : workers_) worker->append_client_contacts(contacts);
    return contacts;
  }

  void cancel_grants() {
    call_node([](Node& node, Instant /*now*/) { node.cancel_grants(); });
    for (const auto& worker : workers_) worker->cancel_grants();
  }

  [[nodiscard]] NodeStatus get_status() {
    check_oscillator();
    NodeStatus status = node_.get_status(oscillator_.read_instant());
    for (const auto& worker : workers_) worker->accumulate_counters(status);
    return status;
  }

  [[nodiscard]] std::vector<ClientStatus> list_clients() const {
    auto clients = node_.list_clients(oscillator_.read_instant());
    for (const auto& worker : workers_) {
      std::ranges::copy(worker->list_clients(), std::back_inserter(clients));
    }
    std::ranges::sort(clients, {}, &ClientStatus::endpoint);
    return clients;
  }

  [[nodiscard]] RuntimeCounters get_counters() const {
    RuntimeCounters counters = transport_.get_counters();
    counters.send_failure_count += frames_.get_send_failure_count();
    for (const auto& worker : workers_) worker->accumulate_counters(counters);
    return counters;
  }

  [[nodiscard]] clockid_t get_clock_id() const { return oscillator_.get_clock_id(); }

  [[nodiscard]] PageWriter& get_page_writer() { return page_writer_; }
  [[nodiscard]] PhcAttachment get_attachment() const { return oscillator_.get_attachment(); }

 private:
  void send_packet(const OutgoingPacket& packet) override { transport_.send_packet(packet); }
  void prefetch_destinations(std::span<const Endpoint> destinations) const override {
    transport_.prefetch_destinations(destinations);
  }
  void send_frame(const OutgoingFrame& frame) override { frames_.enqueue_frame(frame); }
  bool publish_record(const ClockRecord& record) override {
    return phc_output_ ? phc_output_->publish_record(record) : page_writer_.publish_record(record);
  }
  [[nodiscard]] double compute_output_error_ns(double rate_ppb) const override {
    // The clearing error grows until the next update, whose timer can be a few milliseconds late.
    const PhcSegment segment{.adjustment_ppb = rate_ppb, .lifetime = phc_limits_.lifetime};
    return segment.get_clearable_ppb() * to_seconds(PhcSteering::kUpdateInterval + 7500us);
  }
  [[nodiscard]] ReferenceTime select_first_time(OscillatorTime activation_time,
                                                ReferenceTime estimate) const override {
    return page_writer_.select_first_time(activation_time, estimate);
  }
  [[nodiscard]] bool is_output_locked(const ClockRecord& record,
                                      OscillatorTime now) const override {
    return !phc_output_ || phc_output_->is_locked(record, now);
  }
  [[nodiscard]] std::optional<CheckpointRecord> load_checkpoint() {
    const std::string& data = page_writer_.get_file().get_section(PageSection::kCheckpoint);
    return data.empty() ? load_released_checkpoint(released_checkpoint_path_)
                        : decode_checkpoint(data);
  }
  void store_checkpoint(const CheckpointRecord& record) override {
    if (!runtime_config_.stores_checkpoint) return;
    PageFile& file = page_writer_.get_file();
    const bool is_first_record = file.get_section(PageSection::kCheckpoint).empty();
    file.store_section(PageSection::kCheckpoint, encode_checkpoint(record));
    if (is_first_record) unlink(released_checkpoint_path_.c_str());
    if (checkpoint_callback_) checkpoint_callback_(record);
  }
  void report_event(const NodeEvent& event) override {
    if (event_callback_) event_callback_(event);
  }
  void commit_output(ClockCommitment& commitment) override {
    if (phc_output_) phc_output_->commit_output(commitment);
  }
  void publish_neighbors(std::span<const NeighborRecord> records) override {
    page_writer_.store_neighbors(std::as_bytes(records));
  }
  void share_snapshot(const ServiceSnapshot& snapshot) override {
    if (snapshots_) snapshots_->store_snapshot(snapshot);
  }

  void prefetch_sources(std::span<const Endpoint> sources) const override {
    node_.prefetch_clients(sources);
  }
  void prefetch_token(TimestampToken token) const override { node_.prefetch_token(token); }
  void handle_packet(Instant now, const IncomingPacket& packet) override {
    node_.handle_packet(now, packet);
  }
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time) override {
    node_.handle_timestamp(token, transmit_time);
  }
  bool check_timestamps() override {
    check_oscillator();
    return accepts_timestamps_ && is_check_conclusive_;
  }
  void handle_timeout(Instant now) override { node_.handle_timeout(now); }
  void handle_load(const ServerLoad& load) override {
    node_.set_server_load(load);
    for (const auto& worker : workers_) node_.record_client_need(worker->get_high_need_time());
    for (const auto& worker : workers_) node_.record_anchor_demand(worker->get_anchor_demand());
  }
  [[nodiscard]] MonotonicTime get_next_timeout() const override { return node_.get_next_timeout(); }
  [[nodiscard]] MonotonicTime get_next_schedule_time() const override {
    return node_.get_next_schedule_time();
  }

  void start_phc_output(EventLoop& loop, const NodeConfig& config) {
    const auto report_result = [this](const SteeringResult& result) {
      if (result.has_stepped) {
        cover_phc_step(result.max_jump_ns);
      } else if (result.max_jump_ns > 0) {
        node_.handle_oscillator_jump(oscillator_.read_instant(), result.max_jump_ns);
      }
    };
    phc_output_ = std::make_unique<PhcOutput>(
        loop, page_writer_,
        PhcOutput::Settings{oscillator_, runtime_config_.list_interface_names(), config.oscillator,
                            phc_limits_},
        report_result, warning_callback_);
    if (config.role == Role::kRadio) phc_output_->resume_commitments();
    const AdjustmentLog& log = page_writer_.get_page().adjustments;
    oscillator_.set_adjustment_log(log);
    for (const auto& worker : workers_) worker->set_adjustment_log(log);
    check_oscillator();
    report_result(
        {.max_jump_ns = log.get_newest_segment().get_jump_error_ns(page_writer_.get_record())});
  }

  /// `max_jump_ns` is the error of the frequency adjustment that came with the step.
  void cover_phc_step(double max_jump_ns) {
    // The host clock shows the driver's error of the step, which is no fault of the oscillator.
    OscillatorCheck check = page_writer_.check_oscillator();
    check.max_jump_ns += max_jump_ns;
    if (check.is_reset || check.max_jump_ns > kMaxPhaseStepNs) return handle_check(check);
    discard_queued_timestamps();
    node_.handle_oscillator_jump(oscillator_.read_instant(), kMaxPhaseStepNs, JumpKind::kPhase);
    complete_call();
  }

  void discard_queued_timestamps() {
    transport_.discard_queued_timestamps();
    frames_.discard_queued_timestamps();
  }

  void check_oscillator() {
    handle_check(page_writer_.check_oscillator());
    if (phc_output_ && phc_output_->may_have_lost_adjustment()) phc_output_->update_steering();
    accepts_timestamps_ = reset_recovery_.accepts_timestamps(read_monotonic_time());
  }

  void handle_check(const OscillatorCheck& check) {
    is_check_conclusive_ = !check.is_inconclusive;
    if (check.is_reset || check.max_jump_ns > 0) discard_queued_timestamps();
    if (check.is_reset) {
      // A PHC that has stopped counts as reset at every check.
      if (accepts_timestamps_) {
        warning_callback_("oscillator_reset",
                          "the oscillator jumped or stopped, or the host was suspended");
      }
      reset_recovery_.reset_node(node_, oscillator_.read_instant());
      complete_call();
    } else if (check.max_jump_ns > 0) {
      if (check.may_be_drift) {
        warning_callback_("oscillator_unverified",
                          fmt::format("while the daemon was stopped, the oscillator and the host "
                                      "clock moved apart by up to {:.0f} ns; drift can explain "
                                      "that, but the bound covers a jump until a source answers",
                                      check.max_jump_ns));
      } else if (accepts_timestamps_) {
        warning_callback_(
            "oscillator_jump",
            fmt::format("the oscillator moved by up to {:.0f} ns against the host clock",
                        check.max_jump_ns));
      }
      reset_recovery_.cover_jump(node_, oscillator_.read_instant(), check.max_jump_ns);
      complete_call();
    }
  }

  /// Returns false if the oscillator may have changed since the node's last snapshot. Thread-safe.
  [[nodiscard]] bool is_oscillator_continuous() const {
    PageSample sample;
    const PageReader reader{page_writer_.get_page(), oscillator_.get_clock_id()};
    return reader.read_sample(sample) != SYNCTREE_ERROR_OSCILLATOR_RESET &&
           sample.jump_error_ns == 0 && !(phc_output_ && phc_output_->may_have_lost_adjustment());
  }

  void poll_sockets() {
    check_oscillator();
    frames_.receive_frames(frame_context_);
    transport_.poll_sockets();
    frames_.send_frames(frame_context_);
    for (const auto& worker : workers_) {
      worker->check_thread();
      worker->forward_packets([this](const IncomingPacket& packet) {
        handle_packet(oscillator_.read_instant(), packet);
      });
    }
    collect_objections();
    complete_call();
  }

  /// Each collection waits for every worker's poll, so it is rare.
  void collect_objections() {
    if (workers_.empty() || !objection_limiter_.try_acquire(read_monotonic_time(), 1s, 1)) return;
    ClientObjections objections;
    for (const auto& worker : workers_) worker->append_objections(objections);
    node_.set_worker_objections(std::move(objections));
    const MonotonicTime now = read_monotonic_time();
    for (const auto& worker : workers_) {
      if (now >= worker->get_anchor_demand()) continue;
      if (const auto offset = worker->find_holdover_offset(now))
        node_.add_holdover_offset(now, *offset);
    }
  }

  void complete_call() {
    transport_.flush_packets();
    timer_.set_deadline(std::min(transport_.get_next_poll_time(), frames_.get_next_poll_time()));
  }

  /// An interface that was deleted keeps its last index, so that the other parents can change.
  std::uint32_t resolve_parent_interface(const std::string& name) {
    try {
      parent_interface_indices_[name] = find_interface_index(name);
    } catch (const std::system_error&) {
      if (!parent_interface_indices_.contains(name)) throw;
    }
    return parent_interface_indices_[name];
  }

  /// The workers' values of `max_clients` and `max_exchange_rate_hz` add up to those of `config`.
  [[nodiscard]] NodeConfig make_worker_config(NodeConfig config, std::uint32_t index) {
    const std::uint32_t total = config.server.max_clients;
    config.server.max_clients = total / worker_count_ + (index < total % worker_count_ ? 1 : 0);
    config.server.max_exchange_rate_hz /= worker_count_;
    config.server.allows_short_exchange = oscillator_.get_driver_traits().stamps_one_step_sync;
    for (ParentConfig& parent : config.parents) {
      if (parent.ethernet) continue;
      if (worker_count_ > 1) config.server.steered_addresses.insert(parent.endpoint.address);
      if (parent.interface_name.empty()) continue;
      parent.endpoint.interface_index = resolve_parent_interface(parent.interface_name);
    }
    for (NeighborConfig& neighbor : config.neighbors) {
      if (!neighbor.interface_name.empty())
        neighbor.endpoint.interface_index = resolve_parent_interface(neighbor.interface_name);
    }
    config.declared_wander_ppb = config.oscillator.max_wander_ppb;
    config.declared_timestamp_error_ns = config.max_timestamp_error_ns;
    return runtime_config_.steer_phc ? add_steering_errors(config, phc_limits_) : config;
  }

  void update_steering_program(const NodeConfig& config) {
    if (workers_.empty()) return;
    std::vector<IpAddress> addresses;
    addresses.reserve(config.parents.size());
    for (const ParentConfig& parent : config.parents) {
      if (!parent.ethernet) addresses.push_back(parent.endpoint.address);
    }
    const auto program = build_steering_program(worker_count_, addresses);
    transport_.attach_steering_program(program);
    for (const auto& worker : workers_) worker->attach_steering_program(program);
  }

  std::uint32_t worker_count_;
  RuntimeConfig runtime_config_;
  std::map<std::string, std::uint32_t> parent_interface_indices_;
  EventCallback event_callback_;
  WarningCallback warning_callback_;
  const CheckpointCallback& checkpoint_callback_;
  /// Precedes `oscillator_`, which then finds a receive filter that covers both transports.
  FrameTransport frames_;
  Oscillator oscillator_;
  PageWriter page_writer_;
  std::string released_checkpoint_path_;
  PhcLimits phc_limits_;
  ResetRecovery reset_recovery_;
  bool accepts_timestamps_ = true;
  bool is_check_conclusive_ = true;
  Transport transport_;
  std::unique_ptr<SnapshotChannel> snapshots_;
  Node node_;
  FrameTransport::Context frame_context_;
  Timer timer_;
  RateLimiter objection_limiter_;
  std::unique_ptr<PhcOutput> phc_output_;
  std::vector<std::unique_ptr<ServerWorker>> workers_;
};

NodeRuntime::NodeRuntime(EventLoop& loop, const RuntimeConfig& runtime_config,
                         NodeConfig node_config, EventCallback event_callback,
                         SavedState saved_state, WarningCallback warning_callback,
                         FastPath* fast_path)
    : node_config_(std::move(node_config)),
      saved_state_(std::move(saved_state)),
      create_implementation_([this, &loop, runtime_config,
                              event_callback = std::move(event_callback), warning_callback,
                              fast_path, has_started = false]() mutable {
        return std::make_unique<Implementation>(
            loop, runtime_config, node_config_, event_callback, saved_state_, warning_callback,
            checkpoint_callback_, fast_path, std::exchange(has_started, true));
      }),
      implementation_(create_implementation_()) {
  if (runtime_config.timestamp_mode != TimestampMode::kHardware) return;
  nic_monitor_.emplace(loop, runtime_config.list_interface_names(),
                       implementation_->get_attachment(),
                       NicMonitor::Callbacks{.get_counters = [this] { return get_counters(); },
                                             .change_phc = [this] { return restart_node(); },
                                             .report_warning = std::move(warning_callback)});
}

PhcAttachment NodeRuntime::restart_node() {
  const bool is_draining = get_status().draining;
  cancel_grants();
  // The frequency and the delay floors were those of another port.
  saved_state_ = {};
  implementation_.reset();  // Releases the ports and the page's lock.
  implementation_ = create_implementation_();
  call_node([=](Node& node, Instant /*now*/) { node.set_draining(is_draining); });
  return implementation_->get_attachment();
}

NodeRuntime::~NodeRuntime() = default;

void NodeRuntime::call_node(const NodeCall& call) { implementation_->call_node(call); }

void NodeRuntime::reconfigure(const NodeConfig& node_config) {
  implementation_->reconfigure(node_config);
  node_config_ = node_config;
}

void NodeRuntime::replace_interface(const std::string& name, std::uint32_t index) {
  implementation_->replace_interface(name, index);
  implementation_->reconfigure(node_config_);
}

void NodeRuntime::cancel_grants() { implementation_->cancel_grants(); }

void NodeRuntime::cancel_lost_grants(const std::vector<ClientContact>& contacts) {
  implementation_->cancel_lost_grants(node_config_.port, contacts);
}

std::vector<ClientContact> NodeRuntime::list_contacts() const {
  return implementation_->list_contacts();
}

NodeStatus NodeRuntime::get_status() const { return implementation_->get_status(); }

std::vector<ClientStatus> NodeRuntime::list_clients() const {
  return implementation_->list_clients();
}

RuntimeCounters NodeRuntime::get_counters() const { return implementation_->get_counters(); }

PageWriter& NodeRuntime::get_page_writer() { return implementation_->get_page_writer(); }

clockid_t NodeRuntime::get_clock_id() const { return implementation_->get_clock_id(); }

std::optional<int> NodeRuntime::find_phc_index() const {
  const int phc_index = implementation_->get_attachment().phc_index;
  return phc_index < 0 ? std::nullopt : std::optional{phc_index};
}

}  // namespace synctree
