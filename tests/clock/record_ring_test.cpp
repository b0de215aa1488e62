#include "clock/record_ring.hpp"

#include <gtest/gtest.h>

#include <stdexcept>

namespace synctree {
namespace {

auto make_fixed_clock(Duration time) {
  return [time] { return OscillatorTime{time}; };
}

ClockRecord make_record(Duration activation_time) {
  return {.activation_time = OscillatorTime{activation_time}, .has_locked = true};
}

class RecordRingTest : public testing::Test {
 protected:
  void commit_record(Duration activation_time) {
    ASSERT_TRUE(ring.publish_record(make_record(activation_time),
                                    make_fixed_clock(activation_time - 10ms)));
  }

  /// Leaves the ring as a writer does that is killed during its clock read.
  void abandon_update(Duration activation_time) {
    const auto kill_writer = []() -> OscillatorTime { throw std::runtime_error("killed"); };
    EXPECT_THROW((void)ring.publish_record(make_record(activation_time), kill_writer),
                 std::runtime_error);
  }

  ReadStatus read_sample(Duration time) { return ring.read_sample(make_fixed_clock(time), sample); }

  RecordRing<4> ring;
  ClockSample sample;
};

TEST_F(RecordRingTest, NewRingIsFreeRunningAndUnbounded) {
  ASSERT_EQ(read_sample(5s), ReadStatus::kOk);
  EXPECT_EQ(sample.compute_reading().state, ClockState::kFreeRunning);
  EXPECT_EQ(sample.compute_reading().time, ReferenceTime{5s});
  EXPECT_TRUE(std::isinf(sample.compute_reading().bound_ns));
}

TEST_F(RecordRingTest, RecordTakesEffectAtItsActivationTime) {
  commit_record(1s);
  commit_record(2s);
  ASSERT_EQ(read_sample(2s - 1ns), ReadStatus::kOk);
  EXPECT_EQ(sample.generation, 1);
  ASSERT_EQ(read_sample(2s), ReadStatus::kOk);
  EXPECT_EQ(sample.generation, 2);
}

TEST_F(RecordRingTest, LateUpdateLeavesThePreviousRecordInForce) {
  commit_record(1s);
  EXPECT_FALSE(ring.publish_record(make_record(2s), make_fixed_clock(2s - kCommitMargin)));
  ASSERT_EQ(read_sample(3s), ReadStatus::kOk);
  EXPECT_EQ(sample.record.activation_time, OscillatorTime{1s});
}

TEST_F(RecordRingTest, UndecidedUpdateFailsReadsFromItsActivationUntilCleared) {
  commit_record(1s);
  abandon_update(2s);
  EXPECT_EQ(read_sample(2s - 1ns), ReadStatus::kOk);
  EXPECT_EQ(read_sample(2s), ReadStatus::kUndecidedUpdate);
  ring.clear_pending_update();
  ASSERT_EQ(read_sample(3s), ReadStatus::kOk);
  EXPECT_EQ(sample.generation, 1);
}

TEST_F(RecordRingTest, ReaderRetriesWhenTheRingWrapsDuringItsRead) {
  commit_record(1s);
  int read_count = 0;
  const auto read_oscillator = [&] {
    if (read_count++ == 0) {
      for (Duration time = 2s; time <= 5s; time += 1s) commit_record(time);
    }
    return OscillatorTime{6s};
  };
  ASSERT_EQ(ring.read_sample(read_oscillator, sample), ReadStatus::kOk);
  EXPECT_EQ(read_count, 2);
  EXPECT_EQ(sample.generation, 5);
}

TEST_F(RecordRingTest, OscillatorEarlierThanTheRecordInForceIsAReset) {
  commit_record(10s);
  commit_record(11s);
  EXPECT_EQ(read_sample(1s), ReadStatus::kOscillatorReset);
}

TEST_F(RecordRingTest, RetiredRingFailsEveryRead) {
  ring.retire();
  EXPECT_EQ(read_sample(1s), ReadStatus::kRetired);
}

TEST_F(RecordRingTest, HistoryExcludesTheSlotThatTheWriterFillsNext) {
  for (Duration time = 1s; time <= 6s; time += 1s) commit_record(time);
  EXPECT_FALSE(ring.read_record(3));
  EXPECT_EQ(ring.read_record(4).value().activation_time, OscillatorTime{4s});
  EXPECT_EQ(ring.read_record(6).value().activation_time, OscillatorTime{6s});
  EXPECT_FALSE(ring.read_record(7));
}

}  // namespace
}  // namespace synctree
