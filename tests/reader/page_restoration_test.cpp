#include <span>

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

TEST_F(PageRestoration, PageWithADamagedForecastIsReplacedInTheNextEpoch) {
  const std::uint32_t epoch = open_writer().get_record().epoch;
  {
    const WritablePageMapping page = map_writable_clock_page(page_path.c_str());
    std::as_writable_bytes(std::span{&page->forecasts, 1}).back() ^= std::byte{2};
  }
  EXPECT_EQ(open_writer().get_record().epoch, epoch + 1);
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
