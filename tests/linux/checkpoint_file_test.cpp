#include "store/checkpoint_file.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

namespace synctree {
namespace {

/// The file is the unedited one of a radio of release 0.6.0, whose first parent had stepped by 1 s.
class CheckpointFileTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::copy_file(FIXTURE_DIRECTORY "/0.6.0.checkpoint", path); }
  void TearDown() override { std::filesystem::remove(path); }

  std::string page_path = testing::TempDir() + "checkpoint-file-test-" + std::to_string(::getpid());
  std::string path = page_path + ".checkpoint";
  CheckpointFile file{page_path};
};

TEST_F(CheckpointFileTest, LoadsVersion1) {
  const CheckpointRecord record = file.load_record().value();
  EXPECT_EQ(record.oscillator_epoch, 0x3E7918C6U);
  EXPECT_EQ(record.bank.state.withdrawal_count, 1);
  ASSERT_EQ(record.bank.sources.size(), 2U);
  const SourceRecord& stepped = record.bank.sources[0];
  const SourceRecord& healthy = record.bank.sources[1];
  EXPECT_TRUE(stepped.export_evidence().refusal);
  EXPECT_FALSE(stepped.is_first_set);
  const TimeSet& checkpoint = record.bank.checkpoint.value().set;
  EXPECT_TRUE(stepped.set.value().compute_offset_ns(checkpoint).contains(1e9));
  EXPECT_EQ(healthy.falseticker_reason, FalsetickerReason::kNone);
  EXPECT_EQ(healthy.grandmaster, record.bank.state.grandmaster);
  EXPECT_TRUE(healthy.set.value().overlaps(checkpoint));
}

// The code that introduced version 2 wrote this file, from the record of the other one.
TEST_F(CheckpointFileTest, LoadsVersion2) {
  const CheckpointRecord expected = file.load_record().value();
  std::filesystem::copy_file(FIXTURE_DIRECTORY "/version-2.checkpoint", path,
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_TRUE(file.load_record() == expected);
}

// The code of version 3 wrote this file from `expected`.
TEST_F(CheckpointFileTest, LoadsVersion3) {
  CheckpointRecord expected = file.load_record().value();
  expected.store_time = OscillatorTime{5s};
  for (SourceRecord& source : expected.bank.sources) {
    source.evidence.limits = SourceLimits{.allows_holdover = true, .remote_clock = {1, 2, 3}};
    source.evidence.revocation_count = 9;
    source.step_ns = 7;
  }
  std::filesystem::copy_file(FIXTURE_DIRECTORY "/version-3.checkpoint", path,
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_TRUE(file.load_record() == expected);
}

// The code of version 4 wrote this file from `expected`.
TEST_F(CheckpointFileTest, LoadsVersion4) {
  CheckpointRecord expected = file.load_record().value();
  expected.store_time = OscillatorTime{5s};
  for (SourceRecord& source : expected.bank.sources) {
    source.evidence.limits = SourceLimits{.holdover_budget_ns = 4, .no_synctree_ancestor = true};
    source.evidence.lowered_floor = LoweredFloor{100, 90};
    source.step_ns = 7;
  }
  std::filesystem::copy_file(FIXTURE_DIRECTORY "/version-4.checkpoint", path,
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_TRUE(file.load_record() == expected);
}

TEST_F(CheckpointFileTest, CreatesADeletedFileAgain) {
  CheckpointRecord record = file.load_record().value();
  record.bank.sources.resize(1 + kMaxParentCount + kMaxRemovedSourceCount, record.bank.sources[0]);
  record.store_time = OscillatorTime{5s};
  std::filesystem::remove(path);
  file.store_record(record);
  EXPECT_TRUE(CheckpointFile{page_path}.load_record() == record);
}

TEST_F(CheckpointFileTest, IgnoresATruncatedFile) {
  file.store_record(file.load_record().value());
  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
  EXPECT_FALSE(file.load_record());
}

}  // namespace
}  // namespace synctree
