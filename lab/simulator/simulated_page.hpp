// A simulated host's clock page, and the checker's reads of it.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "clock/jump_guard.hpp"
#include "clock/oscillator_monitor.hpp"
#include "clock/page_sample.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/model/random_stream.hpp"
#include "lab/simulator/simulation_context.hpp"
#include "neighbor/neighbor_record.hpp"
#include "node/checkpoint_record.hpp"

namespace synctree::lab {

struct PageContents {
  PageContents() = default;
  /// Copies what the file holds.
  PageContents(const PageContents& other);
  PageContents& operator=(const PageContents&) = delete;

  ResetDetector reset_detector;
  OscillatorMonitor monitor{{}, {}};
  RecordRing<3> records;
  /// Readers add `jump_ns` to the bound of the records before this one.
  std::uint64_t jump_generation = 0;
  double jump_ns = 0;
  mutable JumpGuard guard;  ///< Of the checker's reader, which reopens a replaced page.
  std::uint64_t reported_generation = 0;  ///< The newest one that the checker was given.
  /// The newest records, which wait for a read to show that no reset has hidden them.
  std::vector<ClockRecord> unreported_records;
  std::vector<NeighborRecord> neighbors;

  [[nodiscard]] const ClockRecord& get_newest_record() const { return records.get_newest_record(); }
};

struct PageFile {
  std::optional<PageContents> contents;  ///< Empty if the file is absent.
  std::uint32_t boot_count = 0;
};

/// The page changes only while its host runs, so reads are deferred until then. The caller takes
/// the samples up to the time of each change before making it.
class SimulatedPage {
 public:
  SimulatedPage(const SimulationContext& context, NodeIndex node);

  /// As the constructor of `PageWriter`. Returns the newest record, if the page has one.
  [[nodiscard]] std::optional<ClockRecord> open_page(ScenarioTime time, OscillatorTime now);
  /// Ends the boot.
  void remove_page();
  [[nodiscard]] PageFile copy_file() const {
    return replacement_ ? *replacement_ : PageFile{page_, boot_count_};
  }
  /// Readers and a running daemon keep the page that they have mapped, until the next start.
  void replace_file(const PageFile& file) { replacement_ = std::make_unique<PageFile>(file); }
  /// As `PageWriter::restore_file`.
  void restore_file() { replacement_.reset(); }
  void take_sample(ScenarioTime time, Oscillator& oscillator);
  [[nodiscard]] bool publish_record(const ClockRecord& record, OscillatorTime now);
  [[nodiscard]] ReferenceTime select_first_time(OscillatorTime activation_time,
                                                ReferenceTime estimate) const {
    return page_.value().monitor.select_first_time(activation_time, estimate);
  }
  void publish_neighbors(std::span<const NeighborRecord> records) {
    if (page_) page_->neighbors.assign(records.begin(), records.end());
  }
  /// As `PageWriter::check_oscillator`. The oscillator reads `now` at `time`.
  [[nodiscard]] OscillatorCheck check_oscillator(ScenarioTime time, OscillatorTime now);
  /// Passes the checker every read that is due before `end_time`.
  void take_samples(ScenarioTime end_time, Oscillator& oscillator);
  [[nodiscard]] ScenarioTime get_sample_time() const { return sample_time_; }
  /// True while the checker's reader waits out a step, and so sees no updates between its samples.
  [[nodiscard]] bool is_rejecting_reads() const { return is_rejecting_reads_; }
  /// The checkpoint file lasts until the end of the boot.
  void store_checkpoint(std::optional<CheckpointRecord> record) { checkpoint_ = std::move(record); }
  [[nodiscard]] const std::optional<CheckpointRecord>& get_checkpoint() const {
    return checkpoint_;
  }
  void describe_working_set(WorkingSet& working_set) const;

 private:
  /// Empty if the read fails.
  [[nodiscard]] std::optional<PageSample> read_sample(ScenarioTime time, OscillatorTime now) const;
  void report_records(std::uint64_t active_generation);
  void schedule_sample();

  Checker& checker_;
  NodeIndex node_;
  JumpThresholds thresholds_;
  std::uint32_t boot_count_ = 0;
  std::uint32_t replacement_count_ = 0;
  double unreported_jump_ns_ = 0;
  bool is_rejecting_reads_ = false;
  bool has_neighbors_;
  RandomStream random_;
  ScenarioTime period_end_{};
  ScenarioTime sample_time_{};
  /// A read just before each reset shows the checker the records that the reset hides.
  std::set<ScenarioTime> reset_sample_times_{kNever};
  std::optional<PageContents> page_;
  std::optional<CheckpointRecord> checkpoint_;
  std::unique_ptr<PageFile> replacement_;  ///< Null while the file is `page_`.
};

}  // namespace synctree::lab
