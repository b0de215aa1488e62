#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "clock/page/page_reader.hpp"
#include "clock/published_clock.hpp"
#include "tests/reader/page_fixture.hpp"

namespace synctree {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ReaderTest : public PageFixture {
 protected:
  static constexpr Duration kTaiOffset = 37s;

  [[nodiscard]] ClockRecord make_locked_record() const {
    const OscillatorTime activation_time = read_oscillator() + kActivationDelay;
    return {.activation_time = activation_time,
            .base_time = ReferenceTime{activation_time.time_since_epoch() + kTaiOffset},
            .error_ns = {-100, 300},
            .lock_expiry = OscillatorTime::max(),
            .phase_budget_ns = 5000,
            .parent_expiry = OscillatorTime::max(),
            .parent = 7,
            .grandmaster = 9,
            .epoch = epoch,
            .time_properties = {.leap61 = true, .current_utc_offset_valid = true},
            .has_locked = true};
  }

  void lock_page(PageWriter& writer) const {
    for (int attempt = 0; !writer.publish_record(make_locked_record()); ++attempt) {
      ASSERT_LT(attempt, 100);
    }
    std::this_thread::sleep_for(2 * kActivationDelay);
  }

  void create_locked_page() const {
    PageWriter writer = open_writer();
    lock_page(writer);
  }

  std::uint32_t epoch = 0;
};

TEST_F(ReaderTest, NewPageIsFreeRunningAndUnbounded) {
  const PageWriter writer = open_writer();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  ASSERT_EQ(read_page(), SYNCTREE_OK);
  EXPECT_STREQ(synctree_get_state_name(reading.state), "free-running");
  EXPECT_EQ(reading.bound_ns, SYNCTREE_UNBOUNDED);
}

TEST_F(ReaderTest, ReadsEveryFieldAfterTheWriterExits) {
  create_locked_page();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  const OscillatorTime start_time = read_oscillator();
  ASSERT_EQ(read_page(), SYNCTREE_OK);
  EXPECT_GE(reading.oscillator_ns, start_time.time_since_epoch().count());
  EXPECT_LE(reading.oscillator_ns, read_oscillator().time_since_epoch().count());
  EXPECT_EQ(reading.time_ns - reading.oscillator_ns, kTaiOffset.count());
  EXPECT_EQ(reading.bound_ns, 303);
  EXPECT_EQ(reading.state, SYNCTREE_LOCKED);
  EXPECT_EQ(reading.parent, 7);
  EXPECT_EQ(reading.grandmaster, 9);
  EXPECT_EQ(reading.utc_offset_s, 37);
  EXPECT_EQ(reading.flags, SYNCTREE_FLAG_UTC_OFFSET_VALID | SYNCTREE_FLAG_LEAP61);
}

TEST_F(ReaderTest, NullArgumentsAreRejected) {
  EXPECT_EQ(synctree_open(page_path.c_str(), nullptr), SYNCTREE_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(synctree_read(nullptr, &reading), SYNCTREE_ERROR_INVALID_ARGUMENT);
}

TEST_F(ReaderTest, MissingPageSetsErrno) {
  EXPECT_EQ(open_reader(), SYNCTREE_ERROR_SYSTEM);
  EXPECT_EQ(errno, ENOENT);
  EXPECT_EQ(reader, nullptr);
}

TEST_F(ReaderTest, TruncatedPageIsRejectedAndReplaced) {
  create_locked_page();
  for (const std::size_t size : {std::size_t{0}, std::size_t{10}, sizeof(ClockPage) - 1}) {
    std::filesystem::resize_file(page_path, size);
    EXPECT_EQ(open_reader(), SYNCTREE_ERROR_INVALID_PAGE) << size;
    EXPECT_FALSE(open_writer().get_record().has_locked);
  }
}

TEST_F(ReaderTest, OtherFormatVersionIsRejectedAndReplaced) {
  create_locked_page();
  ++map_writable_clock_page(page_path.c_str())->version;
  EXPECT_EQ(open_reader(), SYNCTREE_ERROR_UNSUPPORTED_VERSION);
  EXPECT_FALSE(open_writer().get_record().has_locked);
}

TEST_F(ReaderTest, PageOfAnotherBootIsRejectedAndReplaced) {
  create_locked_page();
  map_writable_clock_page(page_path.c_str())->oscillator.boot_id[0] = 'x';
  EXPECT_EQ(open_reader(), SYNCTREE_ERROR_STALE_PAGE);
  EXPECT_FALSE(open_writer().get_record().has_locked);
}

TEST_F(ReaderTest, MissingOrUnreadablePhcIsReported) {
  oscillator_kind = OscillatorKind::kPhc;
  const std::string device_path = page_path.parent_path() / "ptp0";
  const PageWriter writer = open_writer(device_path);
  EXPECT_EQ(open_reader(), SYNCTREE_ERROR_OSCILLATOR_ACCESS);
  std::ofstream{device_path} << "not a clock";
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  EXPECT_EQ(read_page(), SYNCTREE_ERROR_OSCILLATOR_ACCESS);
}

TEST_F(ReaderTest, RestartedWriterContinuesThePage) {
  create_locked_page();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  EXPECT_TRUE(open_writer().get_record().has_locked);
  EXPECT_EQ(read_page(), SYNCTREE_OK);
}

TEST_F(ReaderTest, WriterOnAnotherOscillatorRetiresThePage) {
  create_locked_page();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  oscillator_kind = OscillatorKind::kRealtime;
  EXPECT_FALSE(open_writer().get_record().has_locked);
  EXPECT_EQ(read_page(), SYNCTREE_ERROR_STALE_PAGE);
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  EXPECT_EQ(read_page(), SYNCTREE_OK);
  EXPECT_EQ(reading.epoch, 1);
}

class OscillatorResetTest : public ReaderTest, public testing::WithParamInterface<Duration> {};

TEST_P(OscillatorResetTest, FailsReadsUntilTheNextEpochLocks) {
  oscillator_kind = OscillatorKind::kRealtime;
  writer_clock_offset = -GetParam();
  {
    PageWriter writer = open_writer();
    lock_page(writer);
    lock_page(writer);  // After a backward jump, a reader uses the record before the newest.
    ASSERT_EQ(open_reader(), SYNCTREE_OK);
    EXPECT_FALSE(writer.check_oscillator().is_reset);
    EXPECT_EQ(read_page(), SYNCTREE_ERROR_OSCILLATOR_RESET);
    writer_clock_offset = 0s;
    EXPECT_TRUE(writer.check_oscillator().is_reset);
  }
  EXPECT_EQ(read_page(), SYNCTREE_ERROR_OSCILLATOR_RESET);

  PageWriter restarted_writer = open_writer();
  std::this_thread::sleep_for(2 * kActivationDelay);
  EXPECT_FALSE(restarted_writer.get_record().has_locked);
  EXPECT_EQ(read_page(), SYNCTREE_ERROR_OSCILLATOR_RESET);
  epoch = restarted_writer.get_record().epoch;
  lock_page(restarted_writer);
  ASSERT_EQ(read_page(), SYNCTREE_OK);
  EXPECT_EQ(reading.epoch, 1);
}

TEST_P(OscillatorResetTest, FailsReadsOfAFreeRunningNodesParentUntilTheNextEpoch) {
  oscillator_kind = OscillatorKind::kRealtime;
  writer_clock_offset = -GetParam();
  PageWriter writer = open_writer();
  const auto publish_free_running_records = [&](std::uint32_t record_epoch) {
    for (int published_count = 0; published_count < 2;) {
      ClockRecord record = make_locked_record();
      record.has_locked = false;
      record.parent = 1;
      record.epoch = record_epoch;
      if (writer.publish_record(record)) ++published_count;
      std::this_thread::sleep_for(2 * kActivationDelay);
    }
  };
  publish_free_running_records(0);
  EXPECT_FALSE(writer.check_oscillator().is_reset);
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  EXPECT_EQ(read_page(), SYNCTREE_ERROR_OSCILLATOR_RESET);
  writer_clock_offset = 0s;
  EXPECT_TRUE(writer.check_oscillator().is_reset);
  EXPECT_EQ(read_page(), SYNCTREE_ERROR_OSCILLATOR_RESET);
  publish_free_running_records(writer.get_record().epoch + 1);
  EXPECT_EQ(read_page(), SYNCTREE_OK);
}

INSTANTIATE_TEST_SUITE_P(Jumps, OscillatorResetTest,
                         testing::Values(37s, 400ms, -400ms, 1ms, -1ms));

TEST_F(ReaderTest, WriterPausedBeforeAnUpdateDetectsNoReset) {
  PageWriter writer = open_writer();
  lock_page(writer);
  ClockRecord late_record = make_locked_record();
  late_record.activation_time -= 10s;
  EXPECT_FALSE(writer.publish_record(late_record));
  EXPECT_FALSE(writer.check_oscillator().is_reset);
}

TEST_F(ReaderTest, SecondWriterIsRefused) {
  const PageWriter writer = open_writer();
  EXPECT_THAT([this] { (void)open_writer(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("in use by another daemon")));
}

TEST_F(ReaderTest, WriterKeepsAFileThatIsNotAClockPage) {
  std::ofstream{page_path} << "role = 'radio'";
  EXPECT_THAT([this] { (void)open_writer(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("is not a clock page")));
  EXPECT_EQ(std::filesystem::file_size(page_path), 14);
}

TEST_F(ReaderTest, FrequencyBoundIncludesTheSlew) {
  PageWriter writer = open_writer();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  double bound_ppb = 0;
  EXPECT_EQ(synctree_read_with_frequency_bound(reader, &reading, nullptr),
            SYNCTREE_ERROR_INVALID_ARGUMENT);
  ASSERT_EQ(synctree_read_with_frequency_bound(reader, &reading, &bound_ppb), SYNCTREE_OK);
  EXPECT_TRUE(std::isinf(bound_ppb));

  ClockRecord record;
  do {
    record = make_locked_record();
    record.slow_rate_ppb = {-30, 10};
    record.slew_ppb = 5;
    record.slew_duration_s = 3600;
  } while (!writer.publish_record(record));
  std::this_thread::sleep_for(2 * kActivationDelay);
  ASSERT_EQ(synctree_read_with_frequency_bound(reader, &reading, &bound_ppb), SYNCTREE_OK);
  EXPECT_NEAR(bound_ppb, 35, 1e-3);
}

TEST_F(ReaderTest, PartialTruncationGivesNoOtherReading) {
  create_locked_page();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  for (std::size_t size = offsetof(ClockPage, forecasts); size > 0; --size) {
    std::filesystem::resize_file(page_path, size);
    ASSERT_EQ(read_page(), SYNCTREE_ERROR_STALE_PAGE) << size;
  }
}

TEST_F(ReaderTest, DamagedRecordFailsReadsAndIsNotContinued) {
  create_locked_page();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  const WritablePageMapping page = map_writable_clock_page(page_path.c_str());
  const_cast<ClockRecord&>(page->records.get_newest_record()).base_time += 1ms;
  EXPECT_EQ(read_page(), SYNCTREE_ERROR_STALE_PAGE);
  EXPECT_FALSE(open_writer().get_record().has_locked);
}

TEST_F(ReaderTest, DamagedGrandmasterHealthFailsReads) {
  create_locked_page();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  const WritablePageMapping page = map_writable_clock_page(page_path.c_str());
  const_cast<ClockRecord&>(page->records.get_newest_record()).grandmaster_health =
      GrandmasterHealth{1};
  EXPECT_EQ(read_page(), SYNCTREE_ERROR_STALE_PAGE);
}

// The fixture is the unedited page of a locked radio with software timestamps.
TEST_F(ReaderTest, PageOfRelease070IsReadAndContinued) {
  std::filesystem::copy_file(FIXTURE_DIRECTORY "/0.7.0.clock", page_path);
  const WritablePageMapping page = map_writable_clock_page(page_path.c_str());
  ASSERT_TRUE(page && read_boot_id(page->oscillator) && read_namespace_offsets(page->oscillator));
  const ClockRecord record = page->records.get_newest_record();
  const OscillatorTime now = record.activation_time + 100ms;
  const auto check_reading = [&] {
    PageSample sample;
    const PageReader page_reader{*page, CLOCK_MONOTONIC_RAW};
    ASSERT_EQ(page_reader.read_sample([&] { return now.time_since_epoch(); }, sample), SYNCTREE_OK);
    EXPECT_EQ(sample.compute_reading().state, ClockState::kLocked);
    EXPECT_EQ(sample.compute_reading().time, record.compute_time(now));
  };
  check_reading();
  const PageWriter writer{page_path, OscillatorKind::kMonotonicRaw, "", [&] { return now; }};
  EXPECT_EQ(writer.get_record().checksum, record.checksum);
  check_reading();
}

}  // namespace
}  // namespace synctree
