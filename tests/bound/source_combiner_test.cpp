// The rules for a broken limit, without the protocol.
#include "integrity/source_combiner.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>

#include "proof/compose.hpp"

namespace synctree {
namespace {

constexpr OscillatorLimits kLimits{1000, 0.1, 1};
constexpr Duration kDelay = 50us;
constexpr Duration kPeriod = 62500us;
constexpr Duration kStep = 100us;
constexpr double kNarrowNs = 500;

struct Parent {
  Parent(std::uint64_t key, ClockIdentity grandmaster_identity, std::uint16_t steps_removed)
      : bound(key, kLimits),
        grandmaster{.identity = grandmaster_identity, .steps_removed = steps_removed} {
    bound.start_link(
        {{.max_asymmetry_ns = 20, .min_round_trip_ns = 100'000}, kLimits, kLimits, 20});
  }

  /// Moves its oscillator, and the time that it serves with it.
  void step_clock(Duration step) {
    phase += step;
    error += step;
  }

  SourceBound bound;
  GrandmasterData grandmaster;
  ServedTime served{.is_confirmed = true, .lock_age_s = 100'000};
  Duration phase{};  ///< Its oscillator minus true time.
  Duration error{};  ///< Its served time minus true time.
  /// If set, it follows a suspect with this error, and serves the hull of both.
  std::optional<Duration> suspect_error;
  PerDirection<Duration> delays{kDelay, kDelay};
  bool is_answering = true;
  bool has_lease = true;
  bool is_preferred = false;
};

class SourceCombinerTest : public testing::Test {
 protected:
  Parent& add_parent(ClockIdentity grandmaster, std::uint16_t steps_removed) {
    parents.emplace_back(parents.size(), grandmaster, steps_removed);
    std::vector<SourceBound*> sources;
    sources.reserve(parents.size());
    for (Parent& parent : parents) sources.push_back(&parent.bound);
    combiner.set_sources(sources);
    return parents.back();
  }
  Parent& add_grandmaster() { return add_parent(parents.size() + 1, 0); }
  Parent& add_calibrated_grandmaster() {
    Parent& parent = add_grandmaster();
    parent.bound.start_link({{.min_round_trip_ns = 100'000,
                              .floor_window_s = 10,
                              .max_asymmetry_change_ns = 20,
                              .max_round_trip_change_ns = 500},
                             kLimits,
                             kLimits,
                             20});
    return parent;
  }
  Parent& add_wide_grandmaster() {
    Parent& parent = add_grandmaster();
    parent.bound.start_link(
        {{.max_asymmetry_ns = 1000, .min_round_trip_ns = 100'000}, kLimits, kLimits, 20});
    return parent;
  }
  Parent& add_relay() { return add_parent(1, 1); }

  void exchange_packets(Parent& parent) const {
    LinkBound& link = parent.bound.get_link().value();
    const RemoteTime remote_time{true_time + parent.phase};
    const Instant now = read_clocks();
    link.add_sample({kUpstream, now.oscillator - parent.delays[kUpstream], remote_time});
    link.add_sample({kDownstream, now.oscillator + parent.delays[kDownstream], remote_time});
    const auto make_set = [&](Duration error) {
      return DisciplinedClock{kLimits, 50, error - parent.phase}.compute_set(
          OscillatorTime{remote_time.time_since_epoch()}, 1h);
    };
    ServedTime served = parent.served;
    served.time = make_set(parent.error);
    if (parent.suspect_error) {
      served.time =
          served.time.compute_hull(served.followed_time.emplace(make_set(*parent.suspect_error)));
      served.follows_suspect = true;
    }
    parent.bound.update_set(now, served, parent.grandmaster, parent.has_lease);
  }

  /// Follows a preferred or the first current truechimer, or else the first parent.
  void run_for(Duration duration, bool may_lock = true) {
    for (const Duration end = true_time + duration; true_time < end;) {
      true_time += kPeriod;
      for (Parent& parent : parents) {
        parent.bound.set_answering(parent.is_answering);
        if (parent.is_answering) exchange_packets(parent);
      }
      combiner.assess_sources(read_clocks());
      const auto active = std::ranges::max_element(parents, {}, [](const Parent& parent) {
        return std::pair{parent.bound.is_current() && parent.bound.is_truechimer(),
                         parent.is_preferred};
      });
      result = combiner.decide_time(read_clocks(), &active->bound, may_lock && true_time > 1005s);
    }
  }

  [[nodiscard]] Instant read_clocks() const {
    return {OscillatorTime{true_time + local_phase}, MonotonicTime{true_time}};
  }
  [[nodiscard]] Interval get_error_ns() const {
    return result.value().served.time.compute_error_ns(ReferenceTime{true_time});
  }
  [[nodiscard]] bool is_narrow_and_true() const {
    return get_error_ns().contains(0) && get_error_ns().get_magnitude() < kNarrowNs;
  }
  [[nodiscard]] bool covers_both(Duration error) const {
    return get_error_ns().contains(0) && get_error_ns().contains(to_nanoseconds(error));
  }

  std::deque<Parent> parents;
  EditLog edits{std::nullopt, 0, 0};
  SourceCombiner combiner{true, edits};
  Duration true_time = 1000s;
  Duration local_phase{};
  std::optional<TimeResult> result;
};

TEST_F(SourceCombinerTest, OneWrongTimestampCostsNothing) {
  Parent& parent = add_grandmaster();
  run_for(60s);
  parent.delays = {kDelay - 10us, kDelay + 10us};
  run_for(kPeriod);
  parent.delays = {kDelay, kDelay};
  run_for(1s);
  EXPECT_FALSE(parent.bound.is_suspect());
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, DroppedContradictionCountsIfAQueueHidesItsDirection) {
  Parent& parent = add_grandmaster();
  run_for(60s);
  parent.step_clock(10us);
  run_for(kPeriod);
  parent.delays[kDownstream] += kStep;
  run_for(6s);
  EXPECT_TRUE(parent.bound.is_suspect());
  EXPECT_TRUE(covers_both(10us));
}

TEST_F(SourceCombinerTest, WithdrawalPropagatesOnlyFromASourceThatWasUsed) {
  Parent& used = add_relay();
  Parent& unused = add_parent(2, 1);
  run_for(60s);
  ++unused.served.withdrawal_count;
  run_for(1s);
  EXPECT_EQ(result.value().served.withdrawal_count, 0);
  ++used.served.withdrawal_count;
  run_for(1s);
  EXPECT_EQ(result.value().served.withdrawal_count, 1);
  EXPECT_FALSE(used.bound.is_suspect());
}

TEST_F(SourceCombinerTest, OnlyGrandmasterIsCoveredUntilTheAdoptionTimeout) {
  Parent& parent = add_grandmaster();
  run_for(60s);
  parent.step_clock(kStep);
  run_for(kAdoptionTimeout - 1s);
  EXPECT_EQ(parent.bound.get_falseticker_reason(), FalsetickerReason::kMissedCheckpoint);
  EXPECT_TRUE(covers_both(kStep));
  EXPECT_TRUE(combiner.has_alarm());
  run_for(2s);
  EXPECT_EQ(combiner.get_adoption_count(), 1);
}

TEST_F(SourceCombinerTest, OperatorAdoptsOnlyASuspect) {
  add_grandmaster();
  run_for(60s);
  EXPECT_FALSE(combiner.adopt_suspect(read_clocks()));
  local_phase += kStep;
  run_for(5s);
  EXPECT_TRUE(combiner.adopt_suspect(read_clocks()));
  run_for(1s);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, SuspectClearsAfterAHorizonOfAgreement) {
  Parent& parent = add_grandmaster();
  run_for(60s);
  parent.step_clock(kStep);
  run_for(30s);
  parent.step_clock(-kStep);
  run_for(kHorizon - 1s);
  EXPECT_TRUE(parent.bound.is_suspect());
  run_for(2s);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, NoTimeoutClearsASuspectBesideATruechimer) {
  Parent& truechimer = add_grandmaster();
  Parent& falseticker = add_grandmaster();
  run_for(60s);
  falseticker.step_clock(kStep);
  run_for(kAdoptionTimeout + 1min);
  EXPECT_TRUE(is_narrow_and_true());
  truechimer.is_answering = false;
  run_for(1min);
  EXPECT_TRUE(covers_both(kStep));
}

TEST_F(SourceCombinerTest, SamplesOlderThanAContradictionDoNotRefuteIt) {
  add_grandmaster();
  Parent& standby = add_grandmaster();
  run_for(60s);
  local_phase -= 3s;
  // The standby is current, but slow.
  for (int index = 0; index < 3; ++index) {
    true_time += kPeriod;
    exchange_packets(parents[0]);
  }
  combiner.assess_sources(read_clocks());
  result = combiner.decide_time(read_clocks(), &standby.bound, true);
  EXPECT_TRUE(covers_both(-3s));
}

TEST_F(SourceCombinerTest, TwoGrandmastersNeverNarrowEachOther) {
  add_grandmaster();
  add_grandmaster().step_clock(170ns);
  run_for(60s);
  EXPECT_TRUE(get_error_ns().contains(0));
  EXPECT_FALSE(combiner.has_alarm());
}

TEST_F(SourceCombinerTest, TwoGrandmastersArePublishedAtOnceAndAdoptedAfterAHorizon) {
  add_grandmaster();
  add_grandmaster();
  run_for(60s);
  local_phase += kStep;
  run_for(2s);
  EXPECT_TRUE(is_narrow_and_true());
  EXPECT_EQ(combiner.get_adoption_count(), 0);
  run_for(kHorizon);
  EXPECT_EQ(combiner.get_adoption_count(), 1);
}

TEST_F(SourceCombinerTest, OnlyRelayIsAdoptedOnceItsOwnLinkIsConfirmed) {
  Parent& relay = add_relay();
  run_for(60s);
  relay.served.is_confirmed = false;
  local_phase += kStep;
  run_for(60s);
  EXPECT_TRUE(covers_both(kStep));
  relay.served.is_confirmed = true;
  run_for(1s);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, RelayThatLockedAfterTheCheckpointHasNoVote) {
  Parent& relay = add_relay();
  run_for(60s);
  relay.error = kStep;
  relay.served.lock_age_s = 0;
  run_for(60s);
  EXPECT_TRUE(covers_both(kStep));
}

TEST_F(SourceCombinerTest, LinkWhoseFloorChangedHasNoVote) {
  Parent& relay = add_relay();
  run_for(60s);
  relay.delays[kDownstream] -= 40us;
  run_for(200s);
  EXPECT_TRUE(relay.bound.is_suspect());
  EXPECT_TRUE(covers_both(20us));
}

TEST_F(SourceCombinerTest, LinkVotesIfItsFloorChangedByLessThanItDisagrees) {
  add_grandmaster();
  add_grandmaster();
  run_for(60s);
  for (Parent& parent : parents) parent.delays = {kDelay - 400ns, kDelay - 400ns};
  run_for(5s);
  local_phase += kStep;
  run_for(150s);
  EXPECT_EQ(combiner.get_adoption_count(), 1);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, RelayThatLockedAfterTheCheckpointRepresentsItsGrandmaster) {
  add_parent(2, 0);
  add_relay().served.lock_age_s = 0;
  run_for(60s);
  local_phase += kStep;
  run_for(kHorizon + 2s);
  EXPECT_EQ(combiner.get_adoption_count(), 1);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, SetsOlderThanAClearedSuspicionNarrowNothing) {
  Parent& parent = add_relay();
  Parent& queued_parent = add_relay();
  run_for(60s);
  queued_parent.delays = {kDelay + 1ms, kDelay + 1ms};
  // The upstream packets show the step. The downstream queue leaves the old time possible.
  parent.delays[kDownstream] += 1ms;
  local_phase += 20us;
  for (int index = 0; index < 2; ++index) {
    true_time += kPeriod;
    exchange_packets(parent);
  }
  ASSERT_TRUE(parent.bound.is_suspect());
  parent.delays[kUpstream] += 1ms;
  ++parent.served.withdrawal_count;
  parent.bound.get_link().value().reset_phase();
  run_for(kHorizon + 2s);
  EXPECT_FALSE(parent.bound.is_suspect());
  EXPECT_TRUE(get_error_ns().contains(0));
}

TEST_F(SourceCombinerTest, CheckpointOlderThanAParentsCoverNarrowsNothing) {
  Parent& relay = add_relay();
  relay.error = 20us;
  run_for(60s);
  relay.delays = {kDelay + 1ms, kDelay + 1ms};
  relay.bound.get_link().value().reset_phase();
  relay.suspect_error = 0s;
  ++relay.served.withdrawal_count;
  run_for(kHorizon);
  relay.suspect_error.reset();
  relay.error = 0s;
  run_for(1s);
  EXPECT_TRUE(get_error_ns().contains(0));
}

TEST_F(SourceCombinerTest, ShorterSymmetricRouteIsSurveyedWithinTheBound) {
  Parent& relay = add_relay();
  run_for(60s);
  relay.delays = {kDelay - 400ns, kDelay - 400ns};
  for (int second = 0; second < 130; ++second) {
    run_for(1s);
    ASSERT_TRUE(get_error_ns().contains(0));
    ASSERT_LT(get_error_ns().get_magnitude(), 5000);
  }
  EXPECT_TRUE(is_narrow_and_true());
  EXPECT_TRUE(relay.bound.get_link().value().is_floor_lowered());
  EXPECT_EQ(result.value().served.time.get_assurance(), Assurance::kSurveyed);
}

TEST_F(SourceCombinerTest, OneWayShorteningIsRefusedAlthoughTheCheckpointGrowsDuringTheSurvey) {
  Parent& parent = add_grandmaster();
  run_for(60s);
  parent.delays[kDownstream] -= 1400ns;
  run_for(400s);
  EXPECT_EQ(parent.bound.get_falseticker_reason(), FalsetickerReason::kMissedCheckpoint);
  EXPECT_TRUE(covers_both(700ns));
  ASSERT_TRUE(combiner.adopt_suspect(read_clocks()));
  run_for(60s);
  EXPECT_FALSE(parent.bound.is_suspect());
  EXPECT_LT(get_error_ns().get_width(), kNarrowNs);
}

TEST_F(SourceCombinerTest, StepThatOnlyCompressesTheSetIsCovered) {
  Parent& parent = add_wide_grandmaster();
  run_for(60s);
  local_phase = 1800ns;
  run_for(5s);
  EXPECT_FALSE(parent.bound.is_suspect());
  EXPECT_TRUE(get_error_ns().contains(0));
}

TEST_F(SourceCombinerTest, CoverOfASuspectHoldsBetweenTheBreaksOfARamp) {
  Parent& parent = add_wide_grandmaster();
  run_for(60s);
  for (Duration elapsed{}; elapsed < 60s; elapsed += kPeriod) {
    local_phase = round_to_duration(100 * std::pow(to_seconds(elapsed), 2));
    run_for(kPeriod);
    ASSERT_TRUE(get_error_ns().contains(0)) << to_seconds(elapsed);
  }
  EXPECT_TRUE(parent.bound.is_suspect());
}

TEST_F(SourceCombinerTest, CoverOfASuspectHoldsWhileAQueueHidesARamp) {
  for (const double drift_ppb_per_s : {200, -200}) {
    parents.clear();
    combiner = SourceCombiner{true, edits};
    true_time = 1000s;
    local_phase = {};
    Parent& parent = add_grandmaster();
    run_for(60s);
    for (Duration elapsed{}; elapsed < 60s; elapsed += kPeriod) {
      local_phase = round_to_duration(drift_ppb_per_s / 2 * std::pow(to_seconds(elapsed), 2));
      const bool is_queued = elapsed > 20s && elapsed % 20s < 10s;
      parent.delays[drift_ppb_per_s > 0 ? kUpstream : kDownstream] =
          is_queued ? kDelay + 1ms : kDelay;
      parent.delays[drift_ppb_per_s > 0 ? kDownstream : kUpstream] =
          elapsed > 20s && elapsed % 20s > 15s ? kDelay + 1ms : kDelay;
      run_for(kPeriod);
      if (elapsed < 10s) continue;
      ASSERT_TRUE(get_error_ns().contains(0)) << drift_ppb_per_s << " " << to_seconds(elapsed);
    }
  }
}

TEST_F(SourceCombinerTest, CoverOfARampOutlastsAnAdoptionAndEndsAfterTheRamp) {
  constexpr double kDriftPpbPerS = 2;
  constexpr Duration kRampDuration = 300s;
  Parent& parent = add_grandmaster();
  add_grandmaster();
  run_for(60s);
  int truechimer_count = 0;
  for (Duration elapsed{}; elapsed < kRampDuration + 150s; elapsed += kPeriod) {
    const double rate_ppb = kDriftPpbPerS * to_seconds(std::min(elapsed, kRampDuration));
    local_phase = round_to_duration(
        rate_ppb * (to_seconds(elapsed) - to_seconds(std::min(elapsed, kRampDuration)) / 2));
    run_for(kPeriod);
    if (parent.bound.get_link()->get_break_count() < 2) continue;
    truechimer_count += parent.bound.is_truechimer() && elapsed < kRampDuration ? 1 : 0;
    ASSERT_TRUE(get_error_ns().contains(0)) << to_seconds(elapsed);
    ASSERT_TRUE(result->served.time.get_rate_ppb().widen(2).contains(-rate_ppb))
        << to_seconds(elapsed);
  }
  EXPECT_GT(truechimer_count, 0);
  EXPECT_TRUE(is_narrow_and_true());
  EXPECT_EQ(result->served.time, result->own_set);
}

TEST_F(SourceCombinerTest, UndoneFrequencyStepIsNoRamp) {
  Parent& parent = add_grandmaster();
  run_for(60s);
  for (Duration elapsed{}; elapsed < 40s; elapsed += kPeriod) {
    parent.step_clock(50ns);
    run_for(kPeriod);
  }
  parent.step_clock(-parent.phase);
  run_for(20s);
  EXPECT_TRUE(parent.bound.is_truechimer());
  EXPECT_EQ(result->served.time, result->own_set);
}

TEST_F(SourceCombinerTest, FirstSetOfARelayInHoldoverStaysCovered) {
  add_grandmaster();
  run_for(60s);
  Parent& relay = add_parent(2, 1);
  relay.error = kStep;
  run_for(5s);
  relay.has_lease = false;
  run_for(60s);
  EXPECT_TRUE(covers_both(kStep));
}

TEST_F(SourceCombinerTest, DisagreementEndsOnEvidenceAndNotOnAQueue) {
  add_grandmaster();
  Parent& other = add_grandmaster();
  run_for(60s);
  const auto move_clock = [&](Duration step) {
    for (int index = 0; index < 250; ++index) {
      other.step_clock(step);
      run_for(1s);
    }
  };
  move_clock(1ns);
  ASSERT_TRUE(combiner.has_alarm() && other.bound.is_truechimer());
  other.delays[kDownstream] += 1us;
  run_for(60s);
  EXPECT_TRUE(covers_both(250ns));
  other.delays[kDownstream] = kDelay;
  move_clock(-1ns);
  EXPECT_FALSE(combiner.has_alarm());
}

TEST_F(SourceCombinerTest, DisagreementEndsOnEvidenceAndNotOnAFailover) {
  const Parent& correct = add_grandmaster();
  Parent& wrong = add_grandmaster();
  run_for(60s);
  const auto move_clock = [&](Duration step) {
    wrong.step_clock(step);
    run_for(1s);
  };
  const auto has_overlap = [&] {
    return wrong.bound.get_set().value().overlaps(correct.bound.get_set().value());
  };
  while (has_overlap()) move_clock(1ns);
  for (int index = 0; index < 20; ++index) move_clock(-1ns);
  ASSERT_TRUE(has_overlap() && combiner.has_alarm());
  for (const bool is_preferred : {true, false, true}) {
    wrong.is_preferred = is_preferred;
    run_for(60s);
    EXPECT_TRUE(combiner.has_alarm());
    EXPECT_TRUE(covers_both(wrong.error));
  }
  while (wrong.error > 0ns) move_clock(-1ns);
  EXPECT_FALSE(combiner.has_alarm());
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, KnownFailureDisagreementOutlastsARepairBesideAnAsymmetricLink) {
  Parent& active = add_grandmaster();
  Parent& standby = add_wide_grandmaster();
  standby.delays = {kDelay - 990ns, kDelay + 990ns};
  run_for(60s);
  const auto move_clock = [&](Duration step) {
    active.step_clock(step);
    run_for(1s);
  };
  while (!combiner.has_alarm() && active.error > -5us) move_clock(-1ns);
  ASSERT_TRUE(combiner.has_alarm());
  while (active.error < 0ns) move_clock(1ns);
  run_for(60s);
  EXPECT_TRUE(get_error_ns().contains(0));
  EXPECT_LT(get_error_ns().get_magnitude(), 2500);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(combiner.has_alarm()), "has_alarm");
}

TEST_F(SourceCombinerTest, SetsThatWereDisjointAreNotIntersected) {
  Parent& wrong = add_relay();
  add_relay();
  run_for(60s);
  while (wrong.bound.get_set().value().overlaps(parents[1].bound.get_set().value())) {
    wrong.step_clock(1ns);
    run_for(1s);
  }
  for (int index = 0; index < 30; ++index) {
    wrong.step_clock(-1ns);
    run_for(1s);
    ASSERT_TRUE(combiner.has_alarm() && covers_both(wrong.error)) << index;
  }
}

TEST_F(SourceCombinerTest, AdoptionByTheOperatorRevokes) {
  Parent& parent = add_grandmaster();
  run_for(60s);
  parent.step_clock(kStep);
  run_for(30s);
  ASSERT_TRUE(combiner.adopt_suspect(read_clocks()));
  run_for(1s);
  EXPECT_EQ(edits.get_premises().revocation_count, 1);
}

TEST_F(SourceCombinerTest, ChildUsesItsParentsSuspectOnlyIfTheirLinkBroke) {
  Parent& stepped_relay = add_relay();
  Parent& relay_below_stepped_grandmaster = add_parent(2, 1);
  run_for(60s);
  stepped_relay.step_clock(kStep);
  stepped_relay.suspect_error = 0s;
  relay_below_stepped_grandmaster.suspect_error = -kStep;
  for (Parent& parent : parents) ++parent.served.withdrawal_count;
  run_for(kHorizon + 1s);
  EXPECT_TRUE(stepped_relay.bound.owns_lease());
  EXPECT_FALSE(relay_below_stepped_grandmaster.bound.owns_lease());
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, FirstLockSidesWithTwoRelaysAgainstThePreferredOne) {
  add_relay().error = 1s;
  add_relay();
  run_for(10s, false);
  EXPECT_FALSE(result);
  EXPECT_TRUE(combiner.has_alarm());
  add_relay();
  run_for(10s);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, MajorityOfFirstSetsOverturnsAFirstLock) {
  add_relay().error = 1s;
  run_for(60s);
  add_relay();
  run_for(60s);
  EXPECT_TRUE(covers_both(1s));
  add_relay();
  run_for(kHorizon + 2s);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, SuspectSurvivesARestartAfterTheCheckpointHasGrownOverIt) {
  add_grandmaster();
  run_for(60s);
  parents[0].step_clock(2us);
  run_for(600s);
  const CombinerRecord record = combiner.export_record();
  parents.clear();
  combiner = SourceCombiner{true, edits};
  add_grandmaster().step_clock(2us);
  combiner.restore_record(read_clocks().monotonic, record);
  run_for(60s);
  EXPECT_TRUE(parents[0].bound.is_suspect());
  EXPECT_TRUE(covers_both(2us));
}

TEST_F(SourceCombinerTest, PauseAndSilenceDoNotCountTowardAHorizon) {
  Parent& parent = add_relay();
  for (const bool is_paused : {true, false}) {
    run_for(60s);
    const MonotonicTime last_reply_time = read_clocks().monotonic;
    parent.is_answering = false;
    if (is_paused) true_time += 1min;
    run_for(is_paused ? kPeriod : Duration{1min});
    parent.is_answering = true;
    ++parent.served.withdrawal_count;
    run_for(kPeriod);
    EXPECT_LE(combiner.export_record().checkpoint.value().time, last_reply_time - kHorizon);
  }
}

TEST_F(SourceCombinerTest, PauseNeitherAdoptsNorClearsASuspect) {
  Parent& relay = add_relay();
  run_for(60s);
  relay.step_clock(kStep);
  run_for(1s);
  true_time += 2h;
  run_for(1s);
  EXPECT_EQ(combiner.get_adoption_count(), 0);
  relay.step_clock(-kStep);
  run_for(1s);
  true_time += 1min;
  run_for(1s);
  EXPECT_TRUE(relay.bound.is_suspect());
}

TEST_F(SourceCombinerTest, TruechimerClearsASuspectThatWasRepairedDuringAnOutage) {
  add_grandmaster();
  Parent& repaired = add_grandmaster();
  run_for(60s);
  repaired.step_clock(2us);
  run_for(5s);
  repaired.is_answering = false;
  run_for(10min);
  repaired.step_clock(-2us);
  repaired.is_answering = true;
  run_for(kHorizon - 1s);
  EXPECT_TRUE(repaired.bound.is_suspect());
  run_for(2s);
  EXPECT_FALSE(repaired.bound.is_suspect());
}

TEST_F(SourceCombinerTest, WideSetAfterAWithdrawalEndsNoRefusal) {
  Parent& parent = add_grandmaster();
  run_for(60s);
  parent.step_clock(20us);
  run_for(1s);
  parent.delays = {kDelay + 1ms, kDelay + 1ms};
  ++parent.served.withdrawal_count;
  parent.bound.get_link().value().reset_phase();
  run_for(1min);
  EXPECT_TRUE(parent.bound.is_suspect());
  EXPECT_TRUE(covers_both(20us));
}

TEST_F(SourceCombinerTest, WideTruechimerClearsNoSuspect) {
  Parent& queued = add_grandmaster();
  Parent& stepped = add_grandmaster();
  run_for(60s);
  stepped.step_clock(2us);
  run_for(5s);
  queued.delays = {kDelay + 1ms, kDelay + 1ms};
  run_for(20min);
  EXPECT_TRUE(stepped.bound.is_suspect());
}

TEST_F(SourceCombinerTest, GapInThePulsesClearsNoSuspectReference) {
  SourceBound reference{0, kLimits};
  combiner.set_sources({&reference});
  const auto add_pulses = [&](int count, Duration error) {
    for (int index = 0; index < count; ++index) {
      true_time += 1s;
      const Instant now = read_clocks();
      reference.add_pulse(
          now, make_pulse_set(now.oscillator, ReferenceTime{true_time + error}, 100, kLimits), 1);
      reference.set_answering(true);
      combiner.assess_sources(now);
      result = combiner.decide_time(now, &reference, true);
    }
  };
  add_pulses(60, 0s);
  add_pulses(600, 2us);
  reference.set_answering(false);
  add_pulses(60, 2us);
  EXPECT_TRUE(covers_both(2us));
  add_pulses(20, 0s);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(SourceCombinerTest, SuspicionEndsWithTheCalibrationThatCausedIt) {
  add_grandmaster();
  Parent& backup = add_calibrated_grandmaster();
  run_for(300s);
  backup.delays[kDownstream] -= 8us;
  backup.delays[kUpstream] += 20us;
  run_for(5s);
  ASSERT_EQ(backup.bound.get_falseticker_reason(), FalsetickerReason::kMissedCheckpoint);
  run_for(300s);
  EXPECT_FALSE(backup.bound.is_suspect());
  EXPECT_TRUE(is_narrow_and_true());

  // The node uses the new calibration, until the operator discards it.
  parents[0].is_answering = false;
  run_for(1s);
  combiner.clear_evidence();
  combiner.reset_time();
  run_for(1s);
  EXPECT_NE(edits.get_premises().revocation_count, 0);
}

TEST_F(SourceCombinerTest, RevocationOfTheCalibratingSourceDiscardsACalibration) {
  Parent& active = add_grandmaster();
  const Parent& backup = add_calibrated_grandmaster();
  run_for(300s);
  ASSERT_FALSE(backup.bound.export_calibrations().empty());
  active.bound.revoke_parent_time({});
  run_for(1s);
  EXPECT_TRUE(backup.bound.export_calibrations().empty());
}

TEST_F(SourceCombinerTest, RelayThatATruechimerContradictedIsNotAdoptedAfterAFailover) {
  Parent& healthy = add_relay();
  Parent& wrong = add_parent(2, 1);
  run_for(60s);
  wrong.error = kStep;
  run_for(30s);
  healthy.is_answering = false;
  run_for(60s);
  EXPECT_TRUE(covers_both(kStep));
}

TEST_F(SourceCombinerTest, RelayIsNotAdoptedAgainstATruechimerInHoldover) {
  Parent& healthy = add_relay();
  Parent& wrong = add_parent(2, 1);
  run_for(60s);
  healthy.has_lease = false;
  wrong.error = kStep;
  run_for(60s);
  EXPECT_TRUE(covers_both(kStep));
}

TEST_F(SourceCombinerTest, WideTruechimerDoesNotEndTheCoverOfASilentSuspect) {
  Parent& narrow = add_grandmaster();
  add_grandmaster().bound.start_link({{}, kLimits, kLimits, 20});
  run_for(60s);
  local_phase += 20us;
  run_for(5s);
  narrow.is_answering = false;
  run_for(60s);
  EXPECT_TRUE(covers_both(20us));
}

TEST_F(SourceCombinerTest, AdoptionWithdrawsSetsThatNoSuspicionHasWithdrawn) {
  Parent& wrong = add_grandmaster();
  wrong.error = kStep;
  run_for(60s);
  add_grandmaster();
  run_for(5s);
  wrong.is_answering = false;
  run_for(1s);
  ASSERT_TRUE(combiner.adopt_suspect(read_clocks()));
  run_for(kPeriod);
  EXPECT_EQ(result.value().served.withdrawal_count, 1);
}

TEST_F(SourceCombinerTest, BriefSilenceDoesNotDecideAFirstLock) {
  add_grandmaster().error = 1s;
  Parent& correct = add_grandmaster();
  run_for(10s);
  correct.is_answering = false;
  run_for(kHorizon - 1s);
  EXPECT_FALSE(result);
}

/// The first parent steps during an outage, by less than the checkpoint grows.
class DisagreementTest : public SourceCombinerTest {
 protected:
  void start_disagreement(int parent_count) {
    for (int index = 0; index < parent_count; ++index) add_grandmaster();
    run_for(60s);
    for (Parent& parent : parents) parent.is_answering = false;
    run_for(10min);
    parents[0].step_clock(2us);
    for (Parent& parent : parents) parent.is_answering = true;
    run_for(25s);
  }
};

TEST_F(DisagreementTest, TwoGrandmastersOutvoteATruechimer) {
  start_disagreement(3);
  EXPECT_TRUE(is_narrow_and_true());
}

TEST_F(DisagreementTest, SilenceOfOneSideDecidesNothing) {
  start_disagreement(2);
  parents[1].is_answering = false;
  run_for(10min);
  EXPECT_TRUE(covers_both(2us));
  parents[0].step_clock(-2us);
  run_for(kHorizon + 2s);
  EXPECT_TRUE(is_narrow_and_true());
}

}  // namespace
}  // namespace synctree
