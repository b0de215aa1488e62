#include "linux/loop/event_loop.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <deque>
#include <map>

#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

RC_GTEST_PROP(EventLoop, RunsEachScheduledTimerOnceInDeadlineOrder, ()) {
  constexpr int kTimerCount = 20;
  EventLoop loop;
  std::deque<Timer> timers;
  std::map<int, int> deadlines;
  std::vector<int> expired_deadlines;
  for (int index = 0; index < kTimerCount; ++index) {
    timers.emplace_back(loop, [&, index] { expired_deadlines.push_back(deadlines.at(index)); });
  }
  for (int step = 0; step < 60; ++step) {
    const int index = *rc::gen::inRange(0, kTimerCount);
    if (*rc::gen::element(true, true, false)) {
      deadlines[index] = *rc::gen::inRange(1, 1000);
      timers[index].set_deadline(MonotonicTime{deadlines[index] * 1us});
    } else {
      deadlines.erase(index);
      timers[index].cancel();
    }
  }
  loop.run_for(0ms);
  RC_ASSERT(expired_deadlines.size() == deadlines.size());
  RC_ASSERT(std::ranges::is_sorted(expired_deadlines));
}

TEST(EventLoop, RepeatsPeriodicTimerNoEarlierThanItsPeriod) {
  EventLoop loop;
  int call_count = 0;
  Timer timer(loop, [&] {
    if (++call_count == 3) loop.stop();
  });
  const MonotonicTime start_time = read_monotonic_time();
  timer.set_period(5ms);
  loop.run();
  EXPECT_GE(read_monotonic_time() - start_time, 15ms);
}

TEST(EventLoop, LimitsWakeUpsToMinWakeInterval) {
  EventLoop loop(20ms);
  int call_count = 0;
  Timer timer(loop, [&] { ++call_count; });
  timer.set_period(1ms);
  loop.run_for(50ms);
  EXPECT_LE(call_count, 4);
}

TEST(EventLoop, NestedLoopRunsItsTimersOnlyWhenDispatched) {
  EventLoop loop;
  EventLoop nested_loop = loop.create_nested_loop();
  EXPECT_EQ(&nested_loop.get_packet_buffers(), &loop.get_packet_buffers());
  int call_count = 0;
  Timer timer(nested_loop, [&] { ++call_count; });
  const MonotonicTime deadline{1ms};
  timer.set_deadline(deadline);
  loop.run_for(0ms);
  nested_loop.dispatch_timers(deadline - 1ns);
  EXPECT_EQ(call_count, 0);
  EXPECT_EQ(nested_loop.get_next_deadline(), deadline);
  nested_loop.dispatch_timers(deadline);
  EXPECT_EQ(call_count, 1);
  EXPECT_EQ(nested_loop.get_next_deadline(), MonotonicTime::max());
}

TEST(EventLoop, TimerThatIsAlwaysDueDoesNotStarveOtherCallbacks) {
  EventLoop loop;
  Timer timer(loop, [&] { timer.set_deadline(MonotonicTime::min()); });
  timer.set_deadline(MonotonicTime::min());
  const FileDescriptor event(::eventfd(1, EFD_NONBLOCK));
  bool was_readable = false;
  loop.watch_descriptor(event.get(), [&] { was_readable = true; });
  loop.run_for(5ms);
  EXPECT_TRUE(was_readable);
}

TEST(EventLoop, CallbackRemovesItsOwnWatchAndAnotherReadyWatch) {
  EventLoop loop;
  const FileDescriptor first(::eventfd(1, EFD_NONBLOCK));
  const FileDescriptor second(::eventfd(1, EFD_NONBLOCK));
  int call_count = 0;
  const auto remove_watches = [&] {
    loop.unwatch_descriptor(first.get());
    loop.unwatch_descriptor(second.get());
    ++call_count;
  };
  loop.watch_descriptor(first.get(), remove_watches);
  loop.watch_descriptor(second.get(), remove_watches);
  loop.run_for(5ms);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace synctree
