#include "daemon/utc_offset_store.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "util/file_writer.hpp"

namespace synctree {
namespace {

constexpr Duration kMidnight = std::chrono::sys_days{2027y / 7 / 1}.time_since_epoch();

class UtcOffsetAfterReboot : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(directory);
    write_file(directory / "table", "#@ 3991593600\n3644697600 36\n3692217600 37 # 1 Jan 2017\n");
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  [[nodiscard]] UtcOffsetStore open_store(std::int16_t configured_offset_s = 37) const {
    return {directory / "store", configured_offset_s, directory / "table"};
  }

  std::filesystem::path directory = testing::TempDir() + "utc-offset-" + std::to_string(getpid());
};

TEST_F(UtcOffsetAfterReboot, IncludesACountedLeapSecond) {
  EXPECT_EQ(open_store().load_offset(kMidnight), 37);
  for (const std::int16_t utc_offset_s : std::array<std::int16_t, 2>{36, 38}) {
    open_store().store_offset(kMidnight, utc_offset_s, 0);
    EXPECT_EQ(open_store().load_offset(kMidnight + 1h), utc_offset_s);
  }
}

TEST_F(UtcOffsetAfterReboot, IncludesALeapSecondThatWasAnnouncedBeforeAnOutage) {
  open_store().store_offset(kMidnight - 1h, 37, 1);
  open_store().store_offset(kMidnight - 1s, 38, 1);
  EXPECT_EQ(open_store().load_offset(kMidnight - 1min), 37);
  EXPECT_EQ(open_store().load_offset(kMidnight + 1min), 38);
}

TEST_F(UtcOffsetAfterReboot, ComesFromTheSystemTableWithoutAStore) {
  write_file(directory / "table", "3692217600 37\r\n\r\n4023388800 38 # 1 Jul 2027\r\n");
  EXPECT_EQ(open_store().load_offset(kMidnight - 1s), 37);
  EXPECT_EQ(open_store().load_offset(kMidnight), 38);
}

TEST_F(UtcOffsetAfterReboot, IgnoresAnImpossibleOffsetAndAnOlderConfiguration) {
  open_store().store_offset(kMidnight, 38, 0);
  open_store().store_offset(kMidnight, 51, 0);
  EXPECT_EQ(open_store().load_offset(kMidnight), 38);
  EXPECT_EQ(open_store(39).load_offset(kMidnight), 39);
}

}  // namespace
}  // namespace synctree
