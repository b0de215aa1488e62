// These releases copied their structs to the file, so the layouts below must never change.
#include "store/released_checkpoint.hpp"

#include <boost/crc.hpp>
#include <span>

#include "ptp/wire/version_1_adapter.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

/// The file ends after `source_count` sources.
template <std::uint32_t kVersion, typename Combiner, typename Source, std::size_t kMaxSourceCount>
struct FileLayout {
  std::uint32_t checksum = 0;  ///< Of the rest.
  std::uint32_t version = 0;
  std::uint32_t page_epoch = 0;
  std::uint32_t oscillator_epoch = 0;
  std::uint64_t source_count = 0;
  Combiner combiner;
  std::array<Source, kMaxSourceCount> sources;

  /// Returns whether `file` is intact and has this layout.
  [[nodiscard]] bool read_file(const FileDescriptor& file) {
    static_assert(std::is_trivially_copyable_v<FileLayout>);
    if (::pread(file.get(), this, sizeof *this, 0) <= 0 || version != kVersion ||
        source_count > kMaxSourceCount)
      return false;
    boost::crc_32_type crc;
    crc.process_block(&version, sources.data() + source_count);
    return checksum == crc.checksum();
  }
  [[nodiscard]] std::span<const Source> list_sources() const {
    return std::span{sources}.first(source_count);
  }
};

struct CombinerVersion1 {
  Checkpoint checkpoint;
  MonotonicTime first_lock_time;
  ClockIdentity grandmaster = 0;
  std::uint16_t steps_removed = 0;
  std::uint8_t withdrawal_count = 0;
};

struct SourceVersion1 {
  std::uint64_t key = 0;
  std::optional<TimeSet> set;
  ClockIdentity grandmaster = 0;
  std::uint16_t steps_removed = 0;
  std::optional<std::uint8_t> withdrawal_count;
  FalsetickerReason falseticker_reason = FalsetickerReason::kNone;
  bool is_first_set = true;
  bool trusts_parent_suspect = false;
};

struct CombinerVersion5 {
  std::optional<Checkpoint> checkpoint;
  MonotonicTime first_lock_time;
  ClockIdentity grandmaster = 0;
  std::uint16_t steps_removed = 0;
  std::uint8_t withdrawal_count = 0;
  std::uint8_t revocation_count = 0;
  MonotonicTime revocation_time;
  double revoked_error_ns = 0;
  std::optional<OscillatorTime> store_time;
};

struct LimitsVersion5 {
  OscillatorLimits oscillator;
  double max_timestamp_error_ns = 0;
  std::optional<double> max_asymmetry_ns;
  std::optional<double> min_round_trip_ns;
  std::optional<double> floor_window_s;
  double max_correction_error_ppm = 0;
  std::optional<double> max_asymmetry_change_ns;
  double delay_asymmetry_ns = 0;
  double max_error_ns = 0;
  double max_steering_ppb = 0;
  bool allows_holdover = false;
  std::optional<std::int16_t> tai_offset_s;
  OscillatorLimits remote_clock;
  std::optional<double> holdover_budget_ns;
  bool no_synctree_ancestor = false;
  std::optional<DriverLimits> driver;
};

struct RefusalVersion5 {
  std::optional<Interval> offset_ns;
  double margin_ns = 0;
  bool has_new_margin = false;
  bool is_adoptable = false;
  bool is_inherited = false;
  bool is_corroborated = false;
};

struct SummaryVersion5 {
  std::uint32_t digest = 0;
  std::uint16_t process_id = 0;
  bool lacks_record = false;
};

struct EvidenceVersion5 {
  std::uint64_t key = 0;
  std::optional<LimitsVersion5> limits;
  std::optional<std::uint8_t> revocation_count;
  std::optional<RefusalVersion5> refusal;
  std::optional<LoweredFloor> lowered_floor;
  bool has_answered = false;
  alignas(8) std::optional<SummaryVersion5> limit_summary;
};

struct SourceVersion5 {
  EvidenceVersion5 evidence;
  std::optional<TimeSet> set;
  ClockIdentity grandmaster = 0;
  std::uint16_t steps_removed = 0;
  std::optional<std::uint8_t> withdrawal_count;
  FalsetickerReason falseticker_reason = FalsetickerReason::kNone;
  bool is_first_set = true;
  bool trusts_parent_suspect = false;
  bool is_used = false;
  bool is_revoked = false;
  bool has_open_refutation = false;
  bool is_disagreeing = false;
  MonotonicTime chain_time;
  MonotonicTime floor_change_time;
  double floor_ns = 0;
  std::optional<Interval> earlier_floors_ns;
  std::optional<TimeSet> inherited_hull;
  std::optional<TimeSet> followed_set;
  std::optional<TimeSet> contradicted_set;
  std::optional<TimeSet> refused_set;
  std::optional<TimeSet> expected_set;
  double step_ns = 0;
  MonotonicTime step_time;
};

using FileVersion1 = FileLayout<1, CombinerVersion1, SourceVersion1, 16>;  ///< 0.5.0 and 0.6.0.
using FileVersion5 = FileLayout<5, CombinerVersion5, SourceVersion5, 33>;  ///< 0.7.0.

static_assert(sizeof(FileVersion1) == 1928 && sizeof(FileVersion5) == 31328);

/// Converts the members that both versions have.
SourceRecord migrate_common_fields(const auto& source) {
  SourceRecord record{.set = source.set,
                      .grandmaster = source.grandmaster,
                      .steps_removed = source.steps_removed,
                      .withdrawal_count = source.withdrawal_count,
                      .is_first_set = source.is_first_set,
                      .trusts_parent_suspect = source.trusts_parent_suspect};
  const FalsetickerReason reason = source.falseticker_reason;
  if (reason == FalsetickerReason::kBrokenLimits) record.state.emplace<Suspect>();
  if (reason > FalsetickerReason::kBrokenLimits)
    record.state.emplace<Refused>().is_outvoted = reason == FalsetickerReason::kOutvoted;
  return record;
}

SourceRecord migrate_source(const SourceVersion1& source) {
  SourceRecord record = migrate_common_fields(source);
  record.key = source.key;
  record.has_answered = record.is_used = source.grandmaster != 0;
  return record;
}

SourceLimits migrate_limits(const LimitsVersion5& limits) {
  return {.oscillator = limits.oscillator,
          .max_timestamp_error_ns = limits.max_timestamp_error_ns,
          .path = {.max_asymmetry_ns = limits.max_asymmetry_ns,
                   .min_round_trip_ns = limits.min_round_trip_ns,
                   .floor_window_s = limits.floor_window_s,
                   .max_correction_error_ppm = limits.max_correction_error_ppm,
                   .max_asymmetry_change_ns = limits.max_asymmetry_change_ns},
          .delay_asymmetry_ns = limits.delay_asymmetry_ns,
          .max_error_ns = limits.max_error_ns,
          .max_steering_ppb = limits.max_steering_ppb,
          .allows_holdover = limits.allows_holdover,
          .tai_offset_s = limits.tai_offset_s,
          .remote_clock = limits.remote_clock,
          .holdover_budget_ns = limits.holdover_budget_ns,
          .no_synctree_ancestor = limits.no_synctree_ancestor,
          .driver = limits.driver};
}

void migrate_evidence(const EvidenceVersion5& stored, SourceRecord& record) {
  record.key = stored.key;
  record.lowered_floor = stored.lowered_floor;
  record.has_answered = stored.has_answered;
  if (stored.limits) record.limits = migrate_limits(*stored.limits);
  if (stored.revocation_count) {
    const SummaryVersion5 summary = stored.limit_summary.value_or(SummaryVersion5{});
    record.premises = ParentPremises::from_first(layout::version_1::make_premises(
        *stored.revocation_count, summary.digest, summary.process_id, !summary.lacks_record));
  }
  if (Refusal* const refusal = record.find_refusal(); refusal != nullptr && stored.refusal) {
    *refusal = {.offset_ns = stored.refusal->offset_ns,
                .margin_ns = stored.refusal->margin_ns,
                .has_new_margin = stored.refusal->has_new_margin,
                .is_adoptable = stored.refusal->is_adoptable,
                .is_corroborated = stored.refusal->is_corroborated};
  }
}

SourceRecord migrate_source(const SourceVersion5& source) {
  SourceRecord record = migrate_common_fields(source);
  migrate_evidence(source.evidence, record);
  if (auto* const truechimer = record.find_state<Truechimer>()) {
    truechimer->is_disagreeing = source.is_disagreeing;
    if (source.is_revoked) record.set.reset();
  } else if (auto* const refused = record.find_state<Refused>()) {
    refused->refused_set = source.refused_set;
    refused->expected_set = source.expected_set;
  } else {
    record.state.emplace<Suspect>().expected_set = source.expected_set;
  }
  record.is_used = source.is_used;
  record.is_revoked = source.is_revoked;
  record.has_open_refutation = source.has_open_refutation;
  record.chain_time = source.chain_time;
  record.floor_change_time = source.floor_change_time;
  record.floor_ns = source.floor_ns;
  record.earlier_floors_ns = source.earlier_floors_ns;
  record.inherited_hull = source.inherited_hull;
  record.followed_set = source.followed_set;
  record.contradicted_set = source.contradicted_set;
  record.step = {source.step_ns, source.step_time};
  return record;
}

CheckpointRecord migrate_record(const auto& content) {
  CheckpointRecord record{content.page_epoch,
                          content.oscillator_epoch,
                          {content.combiner.checkpoint,
                           {content.combiner.first_lock_time, content.combiner.grandmaster,
                            content.combiner.steps_removed, content.combiner.withdrawal_count}}};
  for (const auto& source : content.list_sources())
    record.combiner.sources.push_back(migrate_source(source));
  return record;
}

}  // namespace

std::optional<CheckpointRecord> load_released_checkpoint(const std::string& path) {
  const FileDescriptor file{::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)};
  if (FileVersion1 content; content.read_file(file)) return migrate_record(content);
  FileVersion5 content;
  if (!content.read_file(file)) return std::nullopt;
  CheckpointRecord record = migrate_record(content);
  record.combiner.state.revocation_time = content.combiner.revocation_time;
  record.store_time = content.combiner.store_time;
  record.edits = kReleasedEditRecord;
  return record;
}

}  // namespace synctree
