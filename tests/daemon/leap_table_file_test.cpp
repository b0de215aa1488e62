#include "daemon/config/leap_table_file.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "daemon/config/daemon_config.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr Duration kJuly2027 = std::chrono::sys_days{2027y / 7 / 1}.time_since_epoch();
constexpr Duration kJanuary2028 = std::chrono::sys_days{2028y / 1 / 1}.time_since_epoch();

class LeapTableFile : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }

  [[nodiscard]] LeapTable parse_table(const std::string& text) const {
    write_file(path, text);
    return read_leap_table(path);
  }

  std::string path = testing::TempDir() + "leap-table-" + std::to_string(getpid());
};

TEST_F(LeapTableFile, EndsAtTheFirstPossibleLeapSecondAfterItsExpiry) {
  const LeapTable expected{{{kJuly2027, 38}}, kJanuary2028};
  EXPECT_EQ(
      parse_table("#$ 1\n#@\t4038940800\n3692217600\t37\n4023388800\t38\t# 1 Jul 2027\n#h 0\n"),
      expected);
  EXPECT_EQ(parse_table("\xEF\xBB\xBF#@ 4038940800\r\n\r\n 3692217600 37\r\n4023388800 38"),
            expected);
  EXPECT_EQ(expected.find_offset_s(kJuly2027 - 1ns), 37);
  EXPECT_EQ(expected.find_offset_s(kJuly2027), 38);
  EXPECT_EQ(expected.find_offset_s(kJanuary2028), std::nullopt);
}

TEST_F(LeapTableFile, BuiltInTableReplacesAnOlderOne) {
  EXPECT_EQ(parse_table("#@ 3991593600\n3644697600 36\n3692217600 37\n"), kBuiltInLeapTable);
}

TEST_F(LeapTableFile, ReadsTheTableOfTzdata) {
  EXPECT_EQ(read_leap_table(kDefaultLeapTablePath).find_offset_s(kJuly2027 - 1s), 37);
}

TEST_F(LeapTableFile, RejectsADamagedTable) {
  for (const char* text :
       {"", "3692217600 37\n", "#@ 4038940800\n", "#$ 1\n#@ 4038940800\n3692217600 37\n",
        "#@ 4038940800\n3692217600 37\n40233", "#@ 4038940800\n3692217600 37\n4023388800 3",
        "#@ 4038940800\n3692217600 37\n4023388801 38", "#@ 4038940800\n3644697600 36\n",
        "#@ 4038940800\n4023388800 38\n", "#@ 99999999999999\n3692217600 37\n"}) {
    EXPECT_THAT([&] { std::ignore = parse_table(text); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(path)))
        << text;
  }
}

TEST_F(LeapTableFile, ReadsTheOffsetThatAReleaseStored) {
  EXPECT_EQ(read_stored_utc_offset(path), std::nullopt);
  write_file(path,
             "#@ 4023388800\n#state 0 0 0 1\n3692217600 37\n3692217600 38\n#step 5\n4023388800 "
             "39\n#file_id 7\n");
  EXPECT_EQ(read_stored_utc_offset(path), 38);
}

}  // namespace
}  // namespace synctree
