#include "store/checkpoint_file.hpp"

#include <boost/crc.hpp>
#include <cstddef>
#include <cstring>
#include <span>

#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

constexpr int kOpenFlags = O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC;
constexpr mode_t kFileMode = 0600;

/// The file ends after `source_count` sources.
template <std::uint32_t kVersion, typename Bank, typename Source, std::size_t kMaxSourceCount>
struct FileLayout {
  std::uint32_t checksum = 0;  ///< Of the rest.
  std::uint32_t version = kVersion;
  std::uint32_t page_epoch = 0;
  std::uint32_t oscillator_epoch = 0;
  std::uint64_t source_count = 0;
  Bank bank;
  std::array<Source, kMaxSourceCount> sources;

  [[nodiscard]] std::size_t get_size() const {
    return sizeof(FileLayout) - (sources.size() - source_count) * sizeof(Source);
  }
  [[nodiscard]] std::uint32_t compute_checksum() const {
    boost::crc_32_type crc;
    crc.process_block(&version, sources.data() + source_count);
    return crc.checksum();
  }
  /// Returns whether `file` is intact and has this layout.
  [[nodiscard]] bool read_file(const FileDescriptor& file) {
    static_assert(std::is_trivially_copyable_v<FileLayout>);
    return ::pread(file.get(), this, sizeof *this, 0) > 0 && version == kVersion &&
           source_count <= kMaxSourceCount && checksum == compute_checksum();
  }
};

struct BankVersion1 {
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

struct BankVersion2 {
  std::optional<Checkpoint> checkpoint;
  BankState state;
};

struct BankVersion3 {
  std::optional<Checkpoint> checkpoint;
  BankState state;
  std::optional<OscillatorTime> store_time;
};

/// Of releases 0.5.0 and 0.6.0.
using FileVersion1 = FileLayout<1, BankVersion1, SourceVersion1, 16>;
constexpr std::size_t kMaxRecordCount = 1 + kMaxParentCount + kMaxRemovedSourceCount;

constexpr std::size_t kOldPathSize = offsetof(PathLimits, max_round_trip_change_ns);

/// A `SourceRecord` before version 6. It, its limits and its evidence end at the offsets `kEnd`,
/// `kLimitsSize` and `kEvidenceSize`, and its path has `kOldPathSize` bytes.
template <std::size_t kLimitsSize, std::size_t kEnd,
          std::size_t kEvidenceSize = offsetof(SourceEvidence, limit_summary)>
struct OldSource {
  std::array<std::byte, kEnd - (sizeof(SourceLimits) - kLimitsSize) -
                            (sizeof(PathLimits) - kOldPathSize) -
                            (sizeof(SourceEvidence) - kEvidenceSize)>
      bytes;
};

using SourceVersion2 =
    OldSource<offsetof(SourceLimits, holdover_budget_ns), offsetof(SourceRecord, step_ns)>;
using SourceVersion3 = OldSource<offsetof(SourceLimits, holdover_budget_ns), sizeof(SourceRecord)>;
using SourceVersion4 = OldSource<offsetof(SourceLimits, driver), sizeof(SourceRecord)>;
using SourceVersion5 =
    OldSource<sizeof(SourceLimits), sizeof(SourceRecord), sizeof(SourceEvidence)>;
using FileVersion2 = FileLayout<2, BankVersion2, SourceVersion2, kMaxRecordCount>;
using FileVersion3 = FileLayout<3, BankVersion3, SourceVersion3, kMaxRecordCount>;
using FileVersion4 = FileLayout<4, BankVersion3, SourceVersion4, kMaxRecordCount>;
using FileVersion5 = FileLayout<5, BankVersion3, SourceVersion5, kMaxRecordCount>;
using FileVersion6 = FileLayout<6, BankVersion3, SourceRecord, kMaxRecordCount>;

static_assert(sizeof(FileVersion1) == 1928 && sizeof(FileVersion2) == 28672 &&
                  sizeof(FileVersion3) == 29216 && sizeof(FileVersion4) == 30008 &&
                  sizeof(FileVersion5) == 31328 && sizeof(FileVersion6) == 31856,
              "a layout change needs a new version");

CheckpointRecord migrate_record(const FileVersion1& content) {
  BankRecord bank{content.bank.checkpoint,
                  {content.bank.first_lock_time, content.bank.grandmaster,
                   content.bank.steps_removed, content.bank.withdrawal_count}};
  for (const SourceVersion1& source : std::span{content.sources}.first(content.source_count)) {
    const bool is_refused = source.falseticker_reason > FalsetickerReason::kBrokenLimits;
    bank.sources.push_back(
        {.evidence = {.key = source.key,
                      .refusal = is_refused ? std::optional{Refusal{}} : std::nullopt,
                      .has_answered = source.grandmaster != 0},
         .set = source.set,
         .grandmaster = source.grandmaster,
         .steps_removed = source.steps_removed,
         .withdrawal_count = source.withdrawal_count,
         .falseticker_reason = source.falseticker_reason,
         .is_first_set = source.is_first_set,
         .trusts_parent_suspect = source.trusts_parent_suspect,
         .is_used = source.grandmaster != 0});
  }
  return {content.page_epoch, content.oscillator_epoch, std::move(bank)};
}

SourceRecord migrate_source(const SourceRecord& source) { return source; }

template <std::size_t kLimitsSize, std::size_t kEnd, std::size_t kEvidenceSize>
SourceRecord migrate_source(const OldSource<kLimitsSize, kEnd, kEvidenceSize>& old_source) {
  static_assert(offsetof(SourceRecord, evidence) == 0);
  constexpr std::size_t kLimitsOffset = offsetof(SourceEvidence, limits);
  // The storage of an empty optional would be uninitialized.
  SourceRecord source{.evidence = {.limits = SourceLimits{}}};
  const auto output = std::as_writable_bytes(std::span{&source, 1});
  std::span<const std::byte> input = old_source.bytes;
  const auto copy_range = [&](std::size_t start, std::size_t end) {
    std::memcpy(&output[start], input.data(), end - start);
    input = input.subspan(end - start);
  };
  constexpr std::size_t kPathOffset = kLimitsOffset + offsetof(SourceLimits, path);
  copy_range(0, kPathOffset + kOldPathSize);
  copy_range(kPathOffset + sizeof(PathLimits), kLimitsOffset + kLimitsSize);
  copy_range(kLimitsOffset + sizeof(SourceLimits), kEvidenceSize);
  copy_range(sizeof(SourceEvidence), kEnd);
  return source;
}

std::optional<CheckpointRecord> read_record(auto content, const FileDescriptor& file) {
  if (!content.read_file(file)) return std::nullopt;
  BankRecord bank{content.bank.checkpoint, content.bank.state};
  for (const auto& source : std::span{content.sources}.first(content.source_count))
    bank.sources.push_back(migrate_source(source));
  CheckpointRecord record{content.page_epoch, content.oscillator_epoch, std::move(bank)};
  if constexpr (requires { content.bank.store_time; }) record.store_time = content.bank.store_time;
  return record;
}

}  // namespace

CheckpointFile::CheckpointFile(const std::string& page_path) : path_(page_path + ".checkpoint") {}

std::optional<CheckpointRecord> CheckpointFile::load_record() const {
  const FileDescriptor file = open_file(path_, kOpenFlags, kFileMode);
  if (FileVersion1 content; content.read_file(file)) return migrate_record(content);
  if (auto record = read_record(FileVersion2{}, file)) return record;
  if (auto record = read_record(FileVersion3{}, file)) return record;
  if (auto record = read_record(FileVersion4{}, file)) return record;
  if (auto record = read_record(FileVersion5{}, file)) return record;
  return read_record(FileVersion6{}, file);
}

void CheckpointFile::store_record(const CheckpointRecord& record) const {
  // Reused, because a new one initializes all `kMaxRecordCount` sources.
  thread_local FileVersion6 content;
  content.page_epoch = record.page_epoch;
  content.oscillator_epoch = record.oscillator_epoch;
  content.bank = {record.bank.checkpoint, record.bank.state, record.store_time};
  content.source_count = std::min(record.bank.sources.size(), content.sources.size());
  std::copy_n(record.bank.sources.begin(), content.source_count, content.sources.begin());
  content.checksum = content.compute_checksum();
  const FileDescriptor file{::open(path_.c_str(), kOpenFlags, kFileMode)};
  // A start would trust an outdated record.
  if (::pwrite(file.get(), &content, content.get_size(), 0) < 0) ::unlink(path_.c_str());
}

}  // namespace synctree
