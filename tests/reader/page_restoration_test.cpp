#include <sys/shm.h>
#include <unistd.h>

#include <set>
#include <span>
#include <thread>

#include "clock/page/mirror_mapping.hpp"
#include "clock/page/page_reader.hpp"
#include "tests/reader/page_fixture.hpp"

namespace synctree {
namespace {

using PageRestoration = PageFixture;

TEST_F(PageRestoration, AdjustmentLogKeepsItsAddressAndContentsThroughATruncation) {
  PageWriter writer = open_writer();
  const AdjustmentWriter log = writer.get_adjustment_writer();
  log.begin_adjustment();
  log.commit_adjustment({.raw_start = OscillatorTime{5s}, .adjustment_ppb = 250});
  EXPECT_FALSE(writer.restore_file());
  for (const std::size_t size : {std::size_t{0}, offsetof(ClockPage, adjustments)}) {
    std::filesystem::resize_file(page_path, size);
    EXPECT_TRUE(writer.restore_file());
    EXPECT_EQ(log.get_newest_segment().adjustment_ppb, 250);
    const PageMapping page = map_clock_page(page_path.c_str());
    ASSERT_TRUE(page);
    EXPECT_EQ(page->adjustments.get_newest_segment().raw_start, OscillatorTime{5s});
  }
}

TEST_F(PageRestoration, AnotherSegmentWithTheIdentifierOfTheMirrorIsNotAttached) {
  const int segment_id = shmget(IPC_PRIVATE, 2 * sizeof(ClockPage), 0600);
  ASSERT_GE(segment_id, 0);
  EXPECT_EQ(attach_mirror(std::uint64_t{1} << 32U | segment_id, geteuid(), SHM_RDONLY), nullptr);
  shmid_ds status{};
  EXPECT_EQ(shmctl(segment_id, IPC_STAT, &status), 0);
  EXPECT_EQ(status.shm_atime, 0);
  shmctl(segment_id, IPC_RMID, nullptr);
}

TEST_F(PageRestoration, PageWithADamagedForecastIsReplacedInTheNextEpoch) {
  const std::uint32_t epoch = open_writer().get_record().epoch;
  {
    const WritablePageMapping page = map_writable_clock_page(page_path.c_str());
    std::as_writable_bytes(std::span{&page->forecasts, 1}).back() ^= std::byte{2};
  }
  EXPECT_EQ(open_writer().get_record().epoch, epoch + 1);
}

TEST_F(PageRestoration, SuccessorOfALostPageHasAnUnusedEpoch) {
  const auto map_page = [&] { return map_writable_clock_page(page_path.c_str()); };
  const std::vector<std::function<void()>> faults{
      [&] { std::filesystem::remove(page_path); },
      [&] { std::filesystem::resize_file(page_path, 0); },
      [&] { map_page()->oscillator.boot_id[0] = 'x'; },
      [&] { --const_cast<ClockRecord&>(map_page()->records.get_newest_record()).epoch; }};
  std::set epochs{open_writer().get_record().epoch};
  for (const auto& apply_fault : faults) {
    apply_fault();
    std::this_thread::sleep_for(15ms);  // No process can lock sooner.
    EXPECT_TRUE(epochs.insert(open_writer().get_record().epoch).second) << epochs.size();
  }
}

TEST_F(PageRestoration, AdjustmentWithoutItsChecksumFailsReads) {
  oscillator_kind = OscillatorKind::kSteeredPhc;
  const OscillatorTime now = read_oscillator();
  const PhcSegment segment{.start = PhcTime{now.time_since_epoch()}, .raw_start = now};
  {
    PageWriter writer = open_writer();
    writer.get_adjustment_writer().begin_adjustment();
    writer.get_adjustment_writer().commit_adjustment(segment);
  }
  const WritablePageMapping page = map_writable_clock_page(page_path.c_str());
  const PageReader page_reader{*page, CLOCK_MONOTONIC_RAW};
  PageSample sample;
  ASSERT_EQ(page_reader.read_sample(sample), SYNCTREE_OK);
  const std::span words{reinterpret_cast<std::uint32_t*>(&page->adjustments),
                        sizeof(AdjustmentLog) / sizeof(std::uint32_t)};
  std::ranges::replace(words, segment.compute_checksum(), 0U);
  EXPECT_EQ(page_reader.read_sample(sample), SYNCTREE_ERROR_STALE_PAGE);
}

TEST_F(PageRestoration, DamagedAdjustmentLogDoesNotReachTheWriter) {
  oscillator_kind = OscillatorKind::kRealtime;
  PageWriter writer = open_writer();
  {
    const WritablePageMapping page = map_writable_clock_page(page_path.c_str());
    page->adjustments.begin_adjustment();
    page->adjustments.commit_adjustment({.raw_start = OscillatorTime{5s}, .adjustment_ppb = 250});
  }
  EXPECT_EQ(writer.get_adjustment_writer().get_newest_segment().adjustment_ppb, 0);
  EXPECT_FALSE(writer.check_oscillator().is_reset);
  EXPECT_TRUE(writer.restore_file());
  EXPECT_EQ(map_clock_page(page_path.c_str())->adjustments.get_newest_segment().adjustment_ppb, 0);
}

}  // namespace
}  // namespace synctree
