// One simulated machine: its oscillator, network port, clock page and node process.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "lab/model/timeline.hpp"
#include "lab/simulator/network_port.hpp"
#include "lab/simulator/simulated_disk.hpp"
#include "lab/simulator/simulated_page.hpp"
#include "lab/simulator/site_ports.hpp"
#include "lab/simulator/working_set_cache.hpp"
#include "node/reset_recovery.hpp"

namespace synctree::lab {

/// As in the daemon, a radio runs only at its timeouts. A server also runs at the start of the
/// first window after input is ready. Packets are stamped at their exact arrival either way.
class Host final : public NodeOutput {
 public:
  Host(const SimulationContext& context, NodeIndex node, Outbox& outbox, Prefetcher& prefetcher);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  [[nodiscard]] NetworkPort& get_port() { return port_; }
  /// Starts loading what `NetworkPort::enqueue_datagram` and `get_working_set` read.
  void prefetch_queue() const {
    port_.prefetch_queue();
    prefetch_object(working_set_);
  }
  /// Does all that is due within `window`. Returns a time before which nothing more is due.
  [[nodiscard]] ScenarioTime run_window(TimeSpan window);
  /// Takes the remaining samples and ends the process.
  void finish_run(ScenarioTime end_time);

  [[nodiscard]] std::span<const LineRange> get_working_set() const { return working_set_; }
  /// Lists the memory that the next `run_window` will read.
  void update_working_set();

  void send_packet(const OutgoingPacket& packet) override;
  void send_frame(const OutgoingFrame& frame) override;
  [[nodiscard]] bool publish_record(const ClockRecord& record) override;
  [[nodiscard]] ReferenceTime select_first_time(OscillatorTime activation_time,
                                                ReferenceTime estimate) const override {
    return page_.select_first_time(activation_time, estimate);
  }
  void store_checkpoint(const CheckpointRecord& record) override { page_.store_checkpoint(record); }
  void publish_neighbors(std::span<const NeighborRecord> records) override {
    page_.publish_neighbors(records);
  }
  void report_event(const NodeEvent& event) override;

 private:
  struct FileBackup {
    SavedState state;
    std::optional<CheckpointRecord> checkpoint;
    PageFile page;
  };

  [[nodiscard]] bool is_runnable() const { return process_ != nullptr && !is_paused_; }
  [[nodiscard]] ScenarioTime find_next_arrival_time() const;
  void advance_time(ScenarioTime time);
  void apply_transitions();
  void apply_transition(const Transition& transition);
  void record_lifecycle_event(LifecycleEvent event, const char* description);
  void start_process();
  void stop_process(bool is_orderly);
  /// Reads the configuration file.
  [[nodiscard]] NodeConfig load_config();
  void reload_config();
  void replace_files(std::uint32_t event_index);
  void check_oscillator();
  void discard_input();
  void record_first_service();
  void run_process();
  void renew_reference_lease();
  void report_frequency_reference();
  void update_state_file();
  void schedule_wake_up();

  const SimulationContext& context_;
  Prefetcher& prefetcher_;
  NodeIndex node_;
  Role role_;
  bool is_logged_;
  bool has_receiver_;
  bool is_paused_ = false;
  bool has_reference_ = true;
  bool has_served_ = false;
  bool is_reload_due_ = false;
  bool has_all_parents_ = true;
  std::span<const LineRange> working_set_;
  ScenarioTime time_{};
  Instant now_;                          ///< The clocks at `time_`.
  std::uint64_t sent_packet_count_ = 0;  ///< After the warm-up.
  ScenarioTime wake_time_{};
  ScenarioTime transition_time_ = kNever;
  ScenarioTime lease_renewal_time_{};
  ScenarioTime frequency_report_time_ = kNever;
  ScenarioTime save_time_{};
  ScenarioTime page_check_time_ = kNever;
  ScenarioTime status_log_time_{};
  RandomStream random_;
  std::vector<Transition> transitions_;  ///< The next one is last.
  Oscillator oscillator_;
  NetworkPort port_;
  std::unique_ptr<SitePorts> site_ports_;  ///< Null without vendor radios.
  std::unique_ptr<NodeProcess> process_;
  ResetRecovery reset_recovery_;
  WorkingSetCache working_sets_;
  SimulatedPage page_;
  SaveSchedule save_schedule_;
  SimulatedDisk disk_;
  ScenarioTime start_time_{};
  Declarations declarations_;
  std::vector<std::size_t> parent_indices_;      ///< Of each configured parent, in the scenario.
  std::map<std::uint32_t, FileBackup> backups_;  ///< By event index.
  std::vector<TimeSpan> reported_spans_;         ///< Of the frequency reference.
};

}  // namespace synctree::lab
