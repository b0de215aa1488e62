#include "linux/checkpoint_file.hpp"

#include <boost/crc.hpp>
#include <cstddef>
#include <tuple>

namespace synctree {
namespace {

constexpr std::uint32_t kCheckpointFileVersion = 1;

/// The file ends after `source_count` sources.
struct FileContent {
  std::uint32_t checksum = 0;  ///< Of the rest.
  std::uint32_t version = kCheckpointFileVersion;
  std::uint32_t page_epoch = 0;
  std::uint32_t oscillator_epoch = 0;
  std::uint64_t source_count = 0;
  Checkpoint checkpoint;
  BankState state;
  std::array<SourceRecord, kMaxParentCount> sources;

  [[nodiscard]] std::size_t get_size() const {
    return sizeof(FileContent) - (sources.size() - source_count) * sizeof(SourceRecord);
  }
  [[nodiscard]] std::uint32_t compute_checksum() const {
    boost::crc_32_type crc;
    crc.process_block(&version, sources.data() + source_count);
    return crc.checksum();
  }
};

static_assert(std::is_trivially_copyable_v<FileContent>);
static_assert(sizeof(FileContent) == 1928, "a layout change needs a new kCheckpointFileVersion");

}  // namespace

std::optional<CheckpointRecord> CheckpointFile::load_record() const {
  FileContent content;
  if (::pread(file_.get(), &content, sizeof content, 0) <= 0 ||
      content.version != kCheckpointFileVersion || content.source_count > kMaxParentCount ||
      content.checksum != content.compute_checksum()) {
    return std::nullopt;
  }
  return CheckpointRecord{
      content.page_epoch,
      content.oscillator_epoch,
      {content.checkpoint,
       content.state,
       {content.sources.data(), content.sources.data() + content.source_count}}};
}

void CheckpointFile::store_record(const CheckpointRecord& record) const {
  FileContent content{.page_epoch = record.page_epoch,
                      .oscillator_epoch = record.oscillator_epoch,
                      .source_count = std::min(record.bank.sources.size(), kMaxParentCount),
                      .checkpoint = record.bank.checkpoint,
                      .state = record.bank.state};
  std::copy_n(record.bank.sources.begin(), content.source_count, content.sources.begin());
  content.checksum = content.compute_checksum();
  std::ignore = ::pwrite(file_.get(), &content, content.get_size(), 0);
}

}  // namespace synctree
