#include <map>

#include "server_harness.hpp"

namespace synctree::samples {
namespace {

constexpr SessionTlv make_radio(RateNeed need = RateNeed::kNormal, bool is_standby = false) {
  return {.is_standby = is_standby,
          .short_exchange = true,
          .accepts_sparse_timestamps = true,
          .rate_need = need};
}

class RateAllocatorTest : public ServerTest {
 protected:
  void set_capacity(std::uint64_t exchange_rate_hz, bool is_overloaded = false) {
    server.set_load(
        {.max_work_rate = exchange_rate_hz * kShortExchangeWork, .is_overloaded = is_overloaded});
  }

  /// Requires that all are granted. Returns the number of the first.
  std::uint32_t add_clients(int count, std::optional<SessionTlv> session,
                            std::int8_t log_interval = -4) {
    for (int index = 0; index < count; ++index)
      EXPECT_GT(request_grants(next_client++, session, log_interval), 0);
    return next_client - count;
  }

  double read_limit_hz(std::uint32_t client) {
    run_for(62ms);
    return send_delay_req(client, ++sequence_id)->message.reply.value().rate_limit.to_rate_hz();
  }

  /// Returns the rate of the last Delay_Resp grant that each client has been sent.
  [[nodiscard]] std::map<Endpoint, double> list_granted_rates() const {
    std::map<Endpoint, double> rates_hz;
    for (const SentMessage& record : sent) {
      if (record.message.negotiations.empty()) continue;
      rates_hz[record.destination] = std::exp2(-record.message.negotiations.back().log_interval);
    }
    return rates_hz;
  }

  std::uint32_t next_client = 1;
  std::uint16_t sequence_id = 0;
};

TEST_F(RateAllocatorTest, LowersRatesToTheMinimumBeforeItDenies) {
  set_capacity(1600);
  add_clients(100, make_radio());
  EXPECT_GE(read_limit_hz(1), 16);
  add_clients(300, make_radio());
  EXPECT_EQ(sent.back().message.rate_limit.to_rate_hz(), 4);
  EXPECT_EQ(read_limit_hz(1), 4);
  add_clients(400, make_radio());
  EXPECT_EQ(read_limit_hz(1), kMinLimitedRateHz);
  EXPECT_EQ(request_grants(next_client, make_radio()), 0);
  EXPECT_EQ(count_sent(MessageType::kSignaling), 801);
  EXPECT_EQ(server.get_counters().radio_rate_limit_hz, 2);
  EXPECT_EQ(server.get_counters().granted_capacity_ratio, 8);
}

TEST_F(RateAllocatorTest, LendsTheCapacityOfSilentClientsUntilTheyReturn) {
  set_capacity(1600);
  add_clients(400, make_radio());
  for (int second = 0; second < 4; ++second) {
    run_for(1s);
    EXPECT_EQ(read_limit_hz(1), 4);
  }
  run_for(1s);
  EXPECT_EQ(read_limit_hz(1), 128);
  for (std::uint32_t client = 2; client <= 400; ++client) send_delay_req(client, 1);
  EXPECT_EQ(read_limit_hz(1), 4);
}

TEST_F(RateAllocatorTest, SharesByNeedAndSlowsRankedRelaysLast) {
  const auto low = add_clients(100, make_radio(RateNeed::kLow));
  const auto normal = add_clients(100, make_radio());
  const auto high = add_clients(100, make_radio(RateNeed::kHigh));
  const auto relay = add_clients(
      1, SessionTlv{.is_relay = true, .short_exchange = true, .rate_need = RateNeed::kNormal}, -5);
  for (const auto& [capacity_hz, expected] : {std::pair{2840, std::array{4.0, 8.0, 16.0, 32.0}},
                                              {640, {2, 2, 2, 32}},
                                              {609, {2, 2, 2, 8}}}) {
    set_capacity(capacity_hz, true);
    EXPECT_EQ((std::array{read_limit_hz(low), read_limit_hz(normal), read_limit_hz(high),
                          read_limit_hz(relay)}),
              expected);
  }
  EXPECT_EQ(server.get_counters().preemption_count, 0);
}

TEST_F(RateAllocatorTest, TakesBackRatesAboveTheBaseFirst) {
  const auto modest = add_clients(100, make_radio(RateNeed::kLow));
  const auto fast = add_clients(10, make_radio(RateNeed::kHigh), -7);
  set_capacity(1600 + 640);
  EXPECT_EQ(read_limit_hz(fast), 64);
  set_capacity(1600 + 160);
  EXPECT_EQ(read_limit_hz(fast), 16);
  EXPECT_EQ(read_limit_hz(modest), 16);
}

TEST_F(RateAllocatorTest, StandbysLowerRatesOnlyOncePromoted) {
  set_capacity(1800);
  add_clients(100, make_radio());
  const auto standby = add_clients(100, make_radio(RateNeed::kNormal, true), -1);
  EXPECT_GE(read_limit_hz(standby), 16);
  for (auto client = standby; client < next_client; ++client)
    EXPECT_GT(request_grants(client, make_radio()), 0);
  EXPECT_NEAR(read_limit_hz(1), 8.7, 0.1);
}

TEST_F(RateAllocatorTest, KeepsBaseRatesThroughASmallDipOfTheEstimate) {
  set_capacity(1600);
  add_clients(100, make_radio());
  set_capacity(1500);
  EXPECT_GE(read_limit_hz(1), 16);
  server.set_load({.max_work_rate = 1500 * kShortExchangeWork, .is_congested = true});
  EXPECT_LE(read_limit_hz(1), 15);
  set_capacity(1500);
  EXPECT_LE(read_limit_hz(1), 15);
}

TEST_F(RateAllocatorTest, AppliesTheConfiguredCapacityOnReload) {
  add_clients(10, make_radio());
  config.max_exchange_rate_hz = 40;
  server.reconfigure(config);
  EXPECT_EQ(read_limit_hz(1), 4);
}

TEST_F(RateAllocatorTest, OtherRadiosYieldToThoseThatReadNoLimit) {
  set_capacity(1600 + 400);
  const auto previous_release = add_clients(100, kActiveRadio);
  EXPECT_EQ(read_limit_hz(add_clients(100, make_radio())), 4);
  EXPECT_FALSE(send_delay_req(previous_release, 1)->message.reply.value().rate_limit.is_stated());
  EXPECT_EQ(list_granted_rates().at(make_endpoint(previous_release)), 16);
}

TEST_F(RateAllocatorTest, LowersAndRestoresStandardClientsByGrants) {
  add_clients(200, kStandardClient);
  set_capacity(3200);
  run_for(0s);
  double total_rate_hz = 0;
  for (const auto& [client, rate_hz] : list_granted_rates()) total_rate_hz += rate_hz;
  EXPECT_NEAR(total_rate_hz, 1040, 40);
  sent.clear();
  run_for(2s);
  EXPECT_NEAR(count_sent(MessageType::kSync), 2 * total_rate_hz, 100);
  EXPECT_EQ(count_sent(MessageType::kSignaling), 0);
  set_capacity(10'000);
  run_for(0s);
  ASSERT_EQ(list_granted_rates().size(), 200);
  for (const auto& [client, rate_hz] : list_granted_rates()) EXPECT_EQ(rate_hz, 16);
}

TEST_F(RateAllocatorTest, NoiseOfTheEstimateSendsFewGrants) {
  add_clients(200, kStandardClient);
  set_capacity(3200);
  run_for(0s);
  sent.clear();
  for (int index = 0; index < 16; ++index) {
    set_capacity(index % 2 == 0 ? 3500 : 3200);
    run_for(250ms);
  }
  EXPECT_LT(count_sent(MessageType::kSignaling), 100);
}

TEST_F(RateAllocatorTest, AnswersAClientThatIgnoresItsLimitOnlyNearThatLimit) {
  const auto standard = add_clients(1, kStandardClient, -7);
  const auto radio = add_clients(1, make_radio(), -7);
  set_capacity(76);
  run_for(0s);
  ASSERT_EQ(list_granted_rates().at(make_endpoint(standard)), 16);
  for (int index = 0; index < 1280; ++index) {
    run_for(7'812'500ns);
    for (const auto client : {standard, radio}) send_delay_req(client, ++sequence_id);
  }
  EXPECT_NEAR(count_sent(MessageType::kDelayResp, standard), 4 + 183, 5);
  EXPECT_LE(count_sent(MessageType::kSync, radio), 360);
}

TEST_F(RateAllocatorTest, FastStandardClientsLeaveRadiosTheirTimestamps) {
  server.set_load({.interval = 250ms, .max_timestamp_rate = 1667});
  add_clients(11, kStandardClient, -7);
  EXPECT_EQ(list_granted_rates().at(make_endpoint(11)), 128);
  const auto radio = add_clients(200, make_radio(RateNeed::kHigh), -6);
  EXPECT_EQ(read_limit_hz(radio), 16);
  EXPECT_EQ(list_granted_rates().at(make_endpoint(11)), 16);
}

}  // namespace
}  // namespace synctree::samples
