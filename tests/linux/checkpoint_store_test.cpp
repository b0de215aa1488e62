#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "clock/page/page_file.hpp"
#include "store/checkpoint_codec.hpp"
#include "store/released_checkpoint.hpp"
#include "util/file_writer.hpp"

namespace synctree {
namespace {

// The file is the unedited one of a radio of release 0.6.0, whose first parent had stepped by 1 s.
TEST(ReleasedCheckpoint, LoadsVersion1) {
  const CheckpointRecord record =
      load_released_checkpoint(FIXTURE_DIRECTORY "/0.6.0.checkpoint").value();
  EXPECT_EQ(record.oscillator_epoch, 0x3E7918C6U);
  EXPECT_EQ(record.combiner.state.withdrawal_count, 1);
  ASSERT_EQ(record.combiner.sources.size(), 2U);
  const SourceRecord& stepped = record.combiner.sources[0];
  const SourceRecord& healthy = record.combiner.sources[1];
  EXPECT_TRUE(stepped.export_evidence().refusal);
  EXPECT_FALSE(stepped.is_first_set);
  const TimeSet& checkpoint = record.combiner.checkpoint.value().set;
  EXPECT_TRUE(stepped.set.value().compute_offset_ns(checkpoint).contains(1e9));
  EXPECT_EQ(to_falseticker_reason(healthy.state), FalsetickerReason::kNone);
  EXPECT_EQ(healthy.grandmaster, record.combiner.state.grandmaster);
  EXPECT_TRUE(healthy.set.value().overlaps(checkpoint));
}

// Likewise of release 0.7.0.
CheckpointRecord load_version_5() {
  return load_released_checkpoint(FIXTURE_DIRECTORY "/0.7.0.checkpoint").value();
}

TEST(ReleasedCheckpoint, LoadsVersion5) {
  const CheckpointRecord record = load_version_5();
  EXPECT_TRUE(record.store_time);
  ASSERT_EQ(record.combiner.sources.size(), 2U);
  const SourceRecord& stepped = record.combiner.sources[0];
  const SourceRecord& healthy = record.combiner.sources[1];
  EXPECT_TRUE(stepped.export_evidence().refusal.value().offset_ns.value().contains(1e9));
  EXPECT_TRUE(healthy.set.value().overlaps(record.combiner.checkpoint.value().set));
  EXPECT_TRUE(healthy.is_used);
  EXPECT_TRUE(healthy.premises.value().last.is_version_1);
  EXPECT_NE(healthy.premises.value().last.limit_digest, 0U);
  EXPECT_EQ(healthy.limits.value().path.max_correction_error_ppm, 200);
  EXPECT_EQ(healthy.limits.value().oscillator.max_offset_ppb, 100'000);
}

TEST(CheckpointCodec, RoundTripIsExact) {
  CheckpointRecord record = load_version_5();
  record.combiner.sources[0].find_refusal()->conflicting_keys = {1, UINT64_MAX};
  record.combiner.sources[0].step.size_ns = -HUGE_VAL;
  record.combiner.sources.resize(1 + kMaxParentCount + kMaxRemovedSourceCount,
                                 record.combiner.sources[0]);
  Declarations& declarations = record.declarations.emplace(Declarations{.port = "port"});
  for (std::size_t index = 0; index < kMaxParentCount; ++index) {
    const std::string address = "[2001:db8::" + std::to_string(index) + "]:319";
    record.surveys_ns[address] = {1000, 1200};
    const ArchivedSample sample{OscillatorTime{-5s}, RemoteTime{1'800'000'000s + 1ns}, 7, 0.1F};
    record.samples[address] = {UINT64_MAX, 1, 2, {3, 4, 5}, 6, 7, {sample, sample}, {sample}};
    declarations.parents[address] = {.path = {.max_asymmetry_ns = 20, .floor_window_s = 60}};
  }
  const std::string data = encode_checkpoint(record);
  EXPECT_TRUE(decode_checkpoint(data) == record);
  EXPECT_LT(data.size(), PageAppendix::kSlotSize / 2);
  EXPECT_FALSE(decode_checkpoint(data.substr(0, data.size() / 2)));
}

class PageAppendixTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(directory);
    file.emplace(path).publish_contents(ClockPage{});
    file->store_section(PageSection::kCheckpoint, "older");
    file->store_section(PageSection::kCheckpoint, "newer");
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::string reopen_file(PageSection section = PageSection::kCheckpoint) {
    return file.emplace(path).get_section(section);
  }

  std::filesystem::path directory = testing::TempDir() + "appendix-" + std::to_string(::getpid());
  std::filesystem::path path = directory / "clock";
  std::optional<PageFile> file;
};

TEST_F(PageAppendixTest, LongerCheckpointNeedsNoFurtherBlocks) {
  const auto count_blocks = [&] {
    struct stat status {};
    EXPECT_EQ(stat(path.c_str(), &status), 0);
    return status.st_blocks;
  };
  CheckpointRecord record = load_version_5();
  record.combiner.sources.resize(kMaxParentCount, record.combiner.sources[0]);
  const auto block_count = count_blocks();
  for (int slot = 0; slot < 2; ++slot)
    file->store_section(PageSection::kCheckpoint, encode_checkpoint(record));
  EXPECT_EQ(count_blocks(), block_count);
}

TEST_F(PageAppendixTest, ReplacementOfADeletedPageHasTheData) {
  std::filesystem::remove(path);
  file.value().publish_contents(ClockPage{});
  EXPECT_EQ(reopen_file(), "newer");
}

TEST_F(PageAppendixTest, FailedWriteOfALaterSectionKeepsTheCheckpoint) {
  file.value().store_section(PageSection::kLostTime, "lost");
  file.value().store_section(PageSection::kSubscribers, "outdated");
  file.value().store_section(PageSection::kSubscribers, std::string(PageAppendix::kSlotSize, 'x'));
  EXPECT_EQ(reopen_file(), "newer");
  EXPECT_EQ(reopen_file(PageSection::kLostTime), "lost");
  EXPECT_EQ(reopen_file(PageSection::kSubscribers), "");
}

TEST_F(PageAppendixTest, NextWriteRestoresTheSectionsThatAFailedOneDiscarded) {
  file.value().store_section(PageSection::kSecondVerdict, "unconfirmed");
  file.value().store_section(PageSection::kCheckpoint, std::string(PageAppendix::kSlotSize, 'x'));
  file.value().store_section(PageSection::kCheckpoint, "newest");
  EXPECT_EQ(reopen_file(), "newest");
  EXPECT_EQ(reopen_file(PageSection::kSecondVerdict), "unconfirmed");
}

TEST_F(PageAppendixTest, ImportsAndRemovesAFileOfRelease070) {
  const std::filesystem::path released_path = directory / "control.second";
  for (const std::string text : {"1 2 37 0", ""}) {
    write_file(released_path, text);
    file.value().import_section(PageSection::kSecondVerdict, released_path);
    EXPECT_FALSE(std::filesystem::exists(released_path));
    file.value().import_section(PageSection::kSecondVerdict, released_path);
    EXPECT_EQ(reopen_file(PageSection::kSecondVerdict), text + '\n');
  }
}

TEST_F(PageAppendixTest, UnfinishedWriteLeavesThePreviousData) {
  file.value().store_section(PageSection::kCheckpoint, "unfinished");
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_EQ(reopen_file(), "newer");
}

TEST_F(PageAppendixTest, FailedWriteLeavesNoOutdatedData) {
  file.value().store_section(PageSection::kCheckpoint, std::string(PageAppendix::kSlotSize, 'x'));
  EXPECT_EQ(reopen_file(), "");
}

}  // namespace
}  // namespace synctree
