// The rules of the survey in src/path/README.md.
#include "tests/bound/surveyed_link.hpp"

namespace synctree {
namespace {

constexpr double kRoundTripNs = SurveyedLink::kRoundTripNs;
constexpr double kQueueNs = 50'000;

testing::AssertionResult has_floor(const SurveyedLink& path, double round_trip_ns,
                                   double max_margin_ns = 500) {
  const double floor_ns = path.link.get_floor_ns();
  if (path.miss_count == 0 && Interval{0, max_margin_ns}.contains(round_trip_ns - floor_ns)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << "floor " << floor_ns << " ns, " << path.miss_count << " misses";
}

TEST(FloorSurveyTest, TakesAtLeast1600Exchanges) {
  SurveyedLink path(10);
  path.run_exchanges(99);
  EXPECT_TRUE(has_floor(path, 0));
  path.run_exchanges(2);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
}

TEST(FloorSurveyTest, TakesOneWindow) {
  SurveyedLink path(200);
  path.run_exchanges(190, kQueueNs);
  EXPECT_GT(path.link.get_survey()->compute_useful_rate_hz(), 0);
  path.run_exchanges(12);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
  path.run_exchanges(1400);
  EXPECT_EQ(path.link.get_survey()->compute_useful_rate_hz(), 0);
}

TEST(FloorSurveyTest, OutageCannotHideTheTimeWithoutAQueue) {
  SurveyedLink path(100);
  for (int window = 0; window < 3; ++window) {
    path.run_exchanges(95, kQueueNs);
    path.skip_exchanges(5);
  }
  EXPECT_TRUE(has_floor(path, 0));
}

TEST(FloorSurveyTest, SlowRateCannotHideTheTimeWithoutAQueue) {
  SurveyedLink path(100);
  path.run_exchanges(90, kQueueNs);
  // The path has no queue from 92 s to 97 s, between two exchanges.
  path.rate_hz = 0.125;
  path.run_exchanges(8, kQueueNs);
  path.rate_hz = 16;
  path.run_exchanges(90, kQueueNs);
  EXPECT_TRUE(has_floor(path, 0));
}

TEST(FloorSurveyTest, BriefLossesDoNotEndARun) {
  SurveyedLink path(100);
  for (int part = 0; part < 11; ++part) {
    path.run_exchanges(10);
    path.skip_exchanges(0.9);
  }
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
}

TEST(FloorSurveyTest, BlocksFindAFloorThatNoSingleExchangeReaches) {
  SurveyedLink path(10);
  int packet_count = 0;
  path.draw_jitter_ns = [&](Direction direction) {
    return packet_count++ / 2 % 2 == direction ? 0 : path.random.draw_uniform({1e5, 1e6});
  };
  path.run_exchanges(101);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
}

TEST(FloorSurveyTest, BlocksFindTheFloorWhenTheDirectionsAreFarApart) {
  SurveyedLink path(10, 1, {});
  path.world.local = ExactClock(90'000);
  path.reply_delay_ns = 30e6;
  path.run_exchanges(200);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
}

TEST(FloorSurveyTest, DriftAndWanderAtTheirLimitsNeitherRaiseNorRefuteTheFloor) {
  SurveyedLink path(10, 1, {100'000, 20, 100});
  path.draw_jitter_ns = [](Direction /*direction*/) { return 0; };
  path.reply_delay_ns = 30e6;
  path.run_exchanges(110);
  for (int index = 0; index < 100; ++index) {
    const double sign = index % 2 == 0 ? 1 : -1;
    path.world.local.change_frequency(path.time_ns + 40e6, sign * 20, sign * 100);
    path.run_exchanges(1.5);
    EXPECT_FALSE(path.link.compute_cover({}));
  }
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
  EXPECT_EQ(path.link.get_refutation_count(), 0);
}

TEST(FloorSurveyTest, MarginCoversJitterThatThinsAsTheFourthPower) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SurveyedLink path(10, seed);
    path.draw_jitter_ns = [&](Direction direction) {
      return direction == kUpstream ? 0 : 1e4 * std::pow(path.random.draw_uniform({0, 1}), 0.25);
    };
    path.run_exchanges(110);
    EXPECT_TRUE(has_floor(path, kRoundTripNs, 4e4));
  }
}

TEST(FloorSurveyTest, ConstantQueueCannotHideRareUnqueuedPackets) {
  for (const Direction loaded_direction : kDirections) {
    SurveyedLink path(100);
    int packet_count = 0;
    // None of the first 81 packets, which meet no standing queue, is unqueued.
    path.draw_jitter_ns = [&](Direction direction) {
      if (direction != loaded_direction) return 0.0;
      const double queue_ns = ++packet_count > 81 ? 2000 : 0;
      return queue_ns +
             (queue_ns > 0 && packet_count % 16 == 8 ? 0 : path.random.draw_uniform({3000, 1e5}));
    };
    path.run_exchanges(102);
    ASSERT_EQ(path.link.get_survey()->compute_progress(), 1);
    EXPECT_TRUE(has_floor(path, kRoundTripNs, kRoundTripNs));
  }
}

TEST(FloorSurveyTest, ConstantQueueCannotHideRandomUnqueuedPackets) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SurveyedLink path(100, seed);
    path.draw_jitter_ns = [&](Direction direction) {
      const bool is_unqueued =
          direction == kDirections[seed % 2] || path.random.draw_bernoulli(0.03);
      return is_unqueued ? 0 : path.random.draw_uniform({0, 1e5});
    };
    path.run_exchanges(5);
    path.run_exchanges(95, 2000, 2000);
    EXPECT_TRUE(has_floor(path, kRoundTripNs, kRoundTripNs));
  }
}

TEST(FloorSurveyTest, PacketGapOfOneBlockDoesNotCountInTheNext) {
  ExchangeBlocks blocks;
  for (int index = 0; index <= 256; ++index) {
    const Duration time = index * 1s;
    const Duration delay = index == 0 ? 1us : 5us;
    std::ignore =
        blocks.add_exchange({Sample{kDownstream, OscillatorTime{time}, RemoteTime{time - delay}},
                             Sample{kUpstream, OscillatorTime{time}, RemoteTime{time + delay}}},
                            {}, {0, 0, 0});
  }
  EXPECT_EQ(blocks.get_packet_gaps_ns(kDownstream).front(), 10'000);
}

TEST(FloorSurveyTest, MarginCoversTenSaturatedSwitches) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SurveyedLink path(100, seed);
    double burst_ns = seed % 3 == 0 ? 2e6 : 0;
    path.draw_jitter_ns = [&](Direction direction) {
      if (direction == kUpstream && seed % 2 == 0) return 0.0;
      double delay_ns = path.random.draw_uniform({0, burst_ns});
      for (int index = 0; index < 10; ++index) delay_ns += path.random.draw_uniform({0, 1200});
      return delay_ns;
    };
    path.run_exchanges(70);
    burst_ns = 0;
    for (int part = 0; part < 5; ++part) {
      path.run_exchanges(32);
      EXPECT_TRUE(has_floor(path, kRoundTripNs, 5e4));
    }
  }
}

TEST(FloorSurveyTest, LongerRouteAppliesOnlyToSamplesAfterItsSurvey) {
  SurveyedLink path(100);
  path.run_exchanges(110);
  path.run_exchanges(99, kQueueNs, kQueueNs);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
  path.run_exchanges(28, kQueueNs, kQueueNs);
  EXPECT_TRUE(has_floor(path, kRoundTripNs + 2 * kQueueNs));
  EXPECT_EQ(path.link.get_floor_change_count(), 1);
  EXPECT_EQ(path.link.get_break_count(), 0);
}

TEST(FloorSurveyTest, LongerRouteIsFollowedAfterOneWindowAtAnyPhaseAndAfterBursts) {
  for (const int start_s : {110, 117, 126, 133}) {
    SurveyedLink path(100);
    path.run_exchanges(start_s);
    for (int burst_index = 0; burst_index < 20; ++burst_index) {
      path.run_exchanges(4, kQueueNs, kQueueNs);
      path.run_exchanges(1);
    }
    path.run_exchanges(105, kQueueNs, kQueueNs);
    EXPECT_TRUE(has_floor(path, kRoundTripNs + 2 * kQueueNs)) << start_s;
    EXPECT_EQ(path.miss_count, 0);
  }
}

TEST(FloorSurveyTest, OnlyTheEarlierRouteRegainsItsFloorAtOnce) {
  for (const double added_ns : {0.0, -kQueueNs / 2, kQueueNs / 2}) {
    SurveyedLink path(100);
    path.run_exchanges(110);
    path.run_exchanges(110, kQueueNs, kQueueNs);
    path.run_exchanges(2, added_ns, added_ns);
    EXPECT_TRUE(has_floor(path, added_ns == 0 ? kRoundTripNs : 0)) << added_ns;
    EXPECT_EQ(path.miss_count, 0);
  }
}

TEST(FloorSurveyTest, TwoLowerRoundTripsVoidTheSurveyUntilANewOneEnds) {
  SurveyedLink path(100);
  path.run_exchanges(110);
  path.run_exchanges(1.0 / 16, -kQueueNs, -kQueueNs);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
  path.run_exchanges(90, -kQueueNs, -kQueueNs);
  EXPECT_TRUE(has_floor(path, 0));
  EXPECT_TRUE(path.link.compute_cover({}));
  path.run_exchanges(15, -kQueueNs, -kQueueNs);
  EXPECT_TRUE(has_floor(path, kRoundTripNs - 2 * kQueueNs));
  EXPECT_FALSE(path.link.compute_cover({}));
}

TEST(FloorSurveyTest, CoverContainsTheTruthAfterAQueueHidAShorterRoute) {
  // The cases need the cover of a small fall, the earlier set, and the set on the lower floor.
  for (const auto& [duration_s, remaining_queue_ns] : {std::pair(80, 200), {80, -600}, {2000, 0}}) {
    SurveyedLink path(100);
    path.run_exchanges(250);
    // The route shortens by 2 ns a second, and a queue upstream keeps the round trip.
    for (int second = 1; second <= duration_s; ++second) {
      path.run_exchanges(1, -2 * second, 2 * second);
    }
    ASSERT_GT(path.miss_count, 0);
    path.run_exchanges(1, -2 * duration_s, remaining_queue_ns - 2 * duration_s);
    EXPECT_TRUE(
        path.world.is_within(path.link.compute_cover(path.world.local.read_time(path.time_ns))));
  }
}

TEST(FloorSurveyTest, SampleIsNotCommittedWhileTheOtherDirectionIsQueued) {
  SurveyedLink path(100);
  path.run_exchanges(110);
  path.run_exchanges(60, kQueueNs, kQueueNs);
  path.run_exchanges(10, -300, kQueueNs);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
}

TEST(FloorSurveyTest, StoredFloorSkipsTheWindowOnlyIfTheRoundTripMatches) {
  SurveyedLink previous(100);
  previous.run_exchanges(110);
  // A queue, a longer route, a shorter route, and a shorter route behind a queue.
  for (const auto& [down_ns, up_ns] :
       {std::pair(0, 0), {5000, 0}, {5000, 5000}, {-5000, -5000}, {-5000, 20'000}}) {
    SurveyedLink path(100, 2);
    path.link.restore_survey(previous.link.get_survey()->export_range_ns());
    path.run_exchanges(20, down_ns, up_ns);
    EXPECT_TRUE(has_floor(path, down_ns == 0 ? kRoundTripNs : 0));
  }
}

TEST(FloorSurveyTest, StoredFloorAppliesLongBeforeItsLowestGapRecurs) {
  SurveyedLink previous(100);
  SurveyedLink path(100, 2);
  previous.draw_jitter_ns = path.draw_jitter_ns = [&](Direction /*direction*/) {
    return path.random.draw_uniform({0, 10'000});
  };
  previous.run_exchanges(1000);
  path.link.restore_survey(previous.link.get_survey()->export_range_ns());
  path.run_exchanges(4);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
}

TEST(FloorSurveyTest, SetIsNarrowIfOneDirectionIsRarelyUnqueued) {
  SurveyedLink path(10);
  int reply_count = 0;
  path.draw_jitter_ns = [&](Direction direction) {
    return direction == kUpstream || ++reply_count % 64 == 32 ? 0 : kQueueNs;
  };
  // The floor is true from the first survey, but needs 270 unqueued packets to be tight.
  path.run_exchanges(140);
  EXPECT_TRUE(has_floor(path, kRoundTripNs, 5e4));
  path.run_exchanges(950);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
  EXPECT_LT(path.compute_covered_set().value().get_radius_ns(), 500);
}

TEST(FloorSurveyTest, FewUnqueuedPacketsOnALongerParallelRouteAreNoFloor) {
  SurveyedLink path(10);
  int reply_count = 0;
  path.draw_jitter_ns = [&](Direction direction) {
    if (direction == kUpstream) return 0.0;
    return ++reply_count % 100 == 0 ? 4000 : path.random.draw_uniform({1e4, 1e6});
  };
  path.run_exchanges(110);
  EXPECT_TRUE(has_floor(path, kRoundTripNs, kRoundTripNs));
}

TEST(FloorSurveyTest, LongerRouteNeedsMoreUnqueuedPacketsThanAFirstSurvey) {
  SurveyedLink path(10);
  path.run_exchanges(112);
  int reply_count = 0;
  path.draw_jitter_ns = [&](Direction direction) {
    return direction == kUpstream || ++reply_count % 64 == 32
               ? 0
               : path.random.draw_uniform({1e4, 1e6});
  };
  path.run_exchanges(200, 2000, 2000);
  EXPECT_TRUE(has_floor(path, kRoundTripNs));
  path.run_exchanges(910, 2000, 2000);
  EXPECT_TRUE(has_floor(path, kRoundTripNs + 4000));
}

TEST(FloorSurveyTest, RoundTripBelowAnEarlierFloorRefutesItOrIsCovered) {
  for (const bool is_fall_small : {true, false}) {
    SurveyedLink path(10);
    if (!is_fall_small)
      path.draw_jitter_ns = [&](Direction /*direction*/) {
        return path.random.draw_uniform({0, 1e4});
      };
    path.run_exchanges(110);
    const double margin_ns = kRoundTripNs - path.link.get_floor_ns();
    const auto run_one_exchange = [&](double shortening_ns) {
      path.draw_jitter_ns = [](Direction /*direction*/) { return 0; };
      path.run_exchanges(1.0 / 16, -shortening_ns);
      path.run_exchanges(2, kQueueNs);
    };
    // A gap just above the floor widens the margin.
    run_one_exchange(margin_ns);
    ASSERT_LT(path.link.get_floor_ns(), kRoundTripNs - 2 * margin_ns);
    ASSERT_EQ(path.link.get_refutation_count(), 0);
    ASSERT_FALSE(path.link.compute_cover({}));
    run_one_exchange(2 * margin_ns);
    EXPECT_EQ(path.link.get_refutation_count(), is_fall_small ? 0 : 1);
    const OscillatorTime time = path.link.get_exchange_time();
    const double cover_radius_ns = path.link.compute_cover(time).value().get_radius_ns();
    if (!is_fall_small) continue;
    EXPECT_GT(cover_radius_ns, path.link.compute_set(time).value().get_radius_ns() + margin_ns / 2);
  }
}

TEST(FloorSurveyTest, FloorFollowsACoolingFibre) {
  SurveyedLink path(100);
  path.run_exchanges(110);
  for (int step = 1; step <= 1000; ++step) {
    path.run_exchanges(20, -step, -step);
    ASSERT_GT(path.link.get_floor_ns(), kRoundTripNs - 2 * step - 500) << step;
  }
  EXPECT_TRUE(has_floor(path, kRoundTripNs - 2000));
}

TEST(FloorSurveyTest, StoredFloorFollowsAFibreThatHasCooledSince) {
  SurveyedLink previous(100);
  previous.run_exchanges(110);
  SurveyedLink path(100, 2);
  path.link.restore_survey(previous.link.get_survey()->export_range_ns());
  path.run_exchanges(5, -150, -150);
  EXPECT_TRUE(has_floor(path, kRoundTripNs - 300));
}

TEST(FloorSurveyTest, FallThatNoSingleExchangeShowsDoesNotBreakTheLinkForEver) {
  for (const double fall_ns : {150, 1000}) {
    SurveyedLink path(10, 1, {});
    path.reply_delay_ns = 30e6;
    path.draw_jitter_ns = [](Direction /*direction*/) { return 0; };
    path.run_exchanges(110.1);
    path.run_exchanges(2, -fall_ns, -fall_ns);
    const std::uint32_t break_count = path.link.get_break_count();
    path.miss_count = 0;
    path.run_exchanges(110, -fall_ns, -fall_ns);
    EXPECT_EQ(path.link.get_break_count(), break_count);
    EXPECT_TRUE(has_floor(path, kRoundTripNs - 2 * fall_ns));
  }
}

TEST(FloorSurveyTest, SmallFallsThatAddUpRefuteTheFloor) {
  SurveyedLink path(10);
  path.run_exchanges(110, 1000);
  for (int queue_ns = 1000; queue_ns >= 0; queue_ns -= 20) path.run_exchanges(1, queue_ns);
  EXPECT_EQ(path.link.get_refutation_count(), 1);
  EXPECT_EQ(path.link.get_floor_ns(), 0);
}

TEST(FloorSurveyTest, ResponseTimeRevealsASyncThatAlwaysWaitsEquallyLong) {
  for (const double wait_ns : {0.0, kQueueNs}) {
    SurveyedLink path(10);
    path.response_time = round_to_duration(kRoundTripNs + kQueueNs / 2);
    path.run_exchanges(110, wait_ns);
    EXPECT_TRUE(has_floor(path, kRoundTripNs, wait_ns > 0 ? kRoundTripNs : 500));
  }
}

TEST(PhaseJumpTest, SurveyedLinkKeepsItsRateAndContainsTheTruth) {
  for (const double jump_ns : {-900'000, -300, 300, 900'000}) {
    SCOPED_TRACE(jump_ns);
    SurveyedLink run(60);
    run.run_exchanges(100);
    const LinkSet earlier = run.compute_covered_set().value();
    run.skip_exchanges(0.01);
    run.world.remote.change_frequency(run.time_ns, 0, jump_ns * 100);
    run.skip_exchanges(0.01);
    run.world.remote.change_frequency(run.time_ns, 0, 0);
    run.link.handle_jump(JumpKind::kPhase);
    run.run_exchanges(0.5);
    const LinkSet later = run.compute_covered_set().value();
    EXPECT_LT(later.get_rate_ppb().get_width(), earlier.get_rate_ppb().get_width() + 1);
    EXPECT_LT(later.get_radius_ns(), earlier.get_radius_ns() + 100);
    run.run_exchanges(100);
    EXPECT_EQ(run.miss_count, 0);
    EXPECT_EQ(run.link.get_break_count() + run.link.get_refutation_count(), 0);
  }
}

}  // namespace
}  // namespace synctree
