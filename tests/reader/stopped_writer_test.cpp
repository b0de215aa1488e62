// Stops and kills a real writer process at arbitrary instructions while the C API reads its page.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "tests/reader/page_fixture.hpp"

namespace synctree {
namespace {

class StoppedWriterTest : public PageFixture {
 protected:
  // A short delay and a rate that alternates in sign make a late commit show as a step.
  static constexpr Duration kUpdateDelay = 2 * kCommitMargin;
  static constexpr double kRatePpb = 1e8;

  [[noreturn]] void run_writer() const {
    PageWriter writer = open_writer();
    while (true) {
      const ClockRecord previous = writer.get_record();
      // While the previous record is inactive, the update is too late to commit. The writer thus
      // spends most of its time inside the protocol.
      const OscillatorTime now = read_oscillator();
      const OscillatorTime activation_time =
          now + (now >= previous.activation_time ? kUpdateDelay : kCommitMargin);
      (void)writer.publish_record({.activation_time = activation_time,
                                   .base_time = previous.compute_time(activation_time),
                                   .rate_ppb = previous.rate_ppb > 0 ? -kRatePpb : kRatePpb,
                                   .has_locked = true});
    }
  }

  void start_writer() {
    writer_pid = fork();
    ASSERT_GE(writer_pid, 0);
    if (writer_pid > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    run_writer();
  }

  void signal_writer(int signal_number) const {
    ASSERT_GT(writer_pid, 0);
    ASSERT_EQ(kill(writer_pid, signal_number), 0);
    if (signal_number == SIGCONT) return;
    ASSERT_EQ(waitpid(writer_pid, nullptr, WUNTRACED), writer_pid);
  }

  /// Reads continuously for `duration`, checks each reading, and returns the last result.
  synctree_result check_reads(Duration duration) {
    const OscillatorTime end_time = read_oscillator() + duration;
    synctree_result result = SYNCTREE_OK;
    do {
      const synctree_reading previous = reading;
      result = read_page();
      if (result == SYNCTREE_ERROR_UNAVAILABLE) continue;
      EXPECT_EQ(result, SYNCTREE_OK);
      const auto elapsed_ns = static_cast<double>(reading.oscillator_ns - previous.oscillator_ns);
      EXPECT_NEAR(static_cast<double>(reading.time_ns - previous.time_ns), elapsed_ns,
                  elapsed_ns * kRatePpb * 1e-9 + 2);
      if (reading.frequency_ppb != previous.frequency_ppb) ++observed_update_count;
    } while (read_oscillator() < end_time && !HasFailure());
    return result;
  }

  void wait_for_update() {
    const int previous_count = observed_update_count;
    const OscillatorTime deadline = read_oscillator() + 30s;
    while (observed_update_count == previous_count && !HasFailure()) {
      ASSERT_LT(read_oscillator(), deadline);
      check_reads(10us);
    }
  }

  pid_t writer_pid = 0;
  int observed_update_count = 0;
};

TEST_F(StoppedWriterTest, StopsAndKillsCauseNoStep) {
  constexpr int kStopCount = 1000;
  constexpr int kStopsPerKill = 10;
  (void)open_writer();
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  ASSERT_EQ(read_page(), SYNCTREE_OK);
  std::minstd_rand generator;  // NOLINT(cert-msc32-c,cert-msc51-cpp): reproducible on purpose.
  int unavailable_count = 0;
  start_writer();
  for (int index = 0; index < kStopCount && !HasFailure(); ++index) {
    wait_for_update();
    check_reads(Duration{generator()} % kUpdateDelay);
    signal_writer(SIGSTOP);
    if (check_reads(2 * kUpdateDelay) != SYNCTREE_OK) ++unavailable_count;
    if (index % kStopsPerKill == 0) {
      signal_writer(SIGKILL);
      start_writer();
    } else {
      signal_writer(SIGCONT);
    }
  }
  signal_writer(SIGKILL);
  EXPECT_GT(unavailable_count, 0) << "no stop interrupted an update";
  EXPECT_LT(unavailable_count, kStopCount);
}

}  // namespace
}  // namespace synctree
