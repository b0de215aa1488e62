#include "server_harness.hpp"

namespace synctree::samples {
namespace {

class LoadAdmissionTest : public ServerTest {
 protected:
  /// `radio_count` is in short exchange clients at 16 exchanges per second.
  void set_capacity(std::uint64_t radio_count, bool is_overloaded = false) {
    server.set_load(
        {.max_work_rate = radio_count * 16 * kShortExchangeWork, .is_overloaded = is_overloaded});
  }

  /// Returns how many of `count` new clients are granted.
  int offer_clients(int count, std::optional<SessionTlv> session, std::int8_t log_interval = -4) {
    int granted_count = 0;
    for (int index = 0; index < count; ++index) {
      if (request_grants(next_client++, session, log_interval) > 0) ++granted_count;
    }
    return granted_count;
  }

  [[nodiscard]] std::ptrdiff_t count_at_rate(double rate_hz) const {
    return std::ranges::count(server.list_clients(get_instant()), rate_hz, &ClientStatus::rate_hz);
  }

  std::uint32_t next_client = 1;
};

TEST_F(LoadAdmissionTest, AdmitsByTheCostOfTheExchangeAndItsRate) {
  set_capacity(80);
  EXPECT_EQ(offer_clients(100, kActiveRadio), 80);
  server.cancel_grants();
  EXPECT_EQ(offer_clients(100, kActiveRelay, -5), 39);
  server.cancel_grants();
  // At 4 Hz, with the reception of every requested Delay_Req.
  EXPECT_EQ(offer_clients(100, kStandardClient, -7), 48);
  server.cancel_grants();
  EXPECT_EQ(offer_clients(200, kStandardClient), 104);
  run_for(61s);
  EXPECT_EQ(offer_clients(100, kActiveRadio), 80);
}

TEST_F(LoadAdmissionTest, RenewsAndPromotesAfterTheCapacityFalls) {
  set_capacity(10);
  ASSERT_EQ(offer_clients(20, kStandbyRadio, -2), 10);
  set_capacity(5);
  EXPECT_GT(request_grants(1, kStandbyRadio, -2), 0);
  for (std::uint32_t client = 1; client <= 10; ++client)
    EXPECT_GT(request_grants(client, kActiveRadio), 0);
  EXPECT_EQ(server.get_counters().active_client_count, 10);
}

TEST_F(LoadAdmissionTest, DeniedRateIncreaseKeepsThePreviousGrant) {
  set_capacity(2);
  ASSERT_EQ(offer_clients(2, kStandardClient, -2), 2);
  EXPECT_EQ(request_grants(1, kStandardClient, -7), 0);
  EXPECT_GT(request_grants(2, kStandardClient, -3), 0);
  set_capacity(10);
  run_for(3s);
  sent.clear();
  run_for(2s);
  EXPECT_EQ(count_sent(MessageType::kSync, 1), 8);
  EXPECT_EQ(count_sent(MessageType::kSync, 2), 16);
}

TEST_F(LoadAdmissionTest, PreemptsOnlyTheLowerRankedWorkThatARequestNeeds) {
  set_capacity(10);
  offer_clients(4, kActiveRadio);
  offer_clients(6, kStandbyRadio);
  EXPECT_EQ(request_grants(20, kActiveRadio), 0);
  run_for(250ms);
  EXPECT_EQ(server.get_counters().standby_client_count, 6);
  set_capacity(8);
  EXPECT_GT(request_grants(20, kActiveRadio), 0);
  EXPECT_EQ(server.get_counters().standby_client_count, 5);
  EXPECT_GT(request_grants(9, SessionTlv{}), 0);  // The newest standby, in the standard exchange.
  EXPECT_EQ(server.get_counters().standby_client_count, 2);
  EXPECT_NE(send_delay_req(9, 1), nullptr);
  EXPECT_EQ(offer_clients(1, kStandbyRelay, -5), 1);
  EXPECT_EQ(server.get_counters().active_client_count, 5);
}

TEST_F(LoadAdmissionTest, RequestThatCannotFitPreemptsNoStandby) {
  set_capacity(10);
  ASSERT_EQ(offer_clients(9, kActiveRadio) + offer_clients(1, kStandbyRadio), 10);
  EXPECT_EQ(request_grants(21, kStandardClient, -7), 0);
  run_for(250ms);
  EXPECT_EQ(request_grants(21, kStandardClient, -7), 0);
  EXPECT_EQ(server.get_counters().standby_client_count, 1);
  EXPECT_GT(request_grants(21, kStandardClient), 0);
  EXPECT_EQ(server.get_counters().standby_client_count, 0);
}

TEST_F(LoadAdmissionTest, SurveyRatesEvictNoStandbyAndYieldToItsPromotion) {
  set_capacity(100);
  ASSERT_EQ(offer_clients(20, kStandbyRadio, -1) + offer_clients(20, kActiveRadio), 40);
  EXPECT_EQ(offer_clients(61, kActiveRadio, -6), 60);
  EXPECT_EQ(server.get_counters().standby_client_count, 20);
  for (std::uint32_t client = 1; client <= 20; ++client)
    EXPECT_GT(request_grants(client, kActiveRadio), 0);
  run_for(0s);
  EXPECT_EQ(count_at_rate(16), 100);
  EXPECT_EQ(server.get_counters().preemption_count, 0);
}

TEST_F(LoadAdmissionTest, SurveyRatesNeitherStarveNorEvictOtherClients) {
  set_capacity(100);
  ASSERT_EQ(offer_clients(40, kActiveRadio), 40);
  EXPECT_EQ(offer_clients(15, kActiveRadio, -6), 15);
  EXPECT_EQ(count_at_rate(64), 15);
  EXPECT_EQ(offer_clients(45, kActiveRadio, -6), 45);
  EXPECT_GT(request_grants(21, kActiveRadio, -6), 0);
  run_for(0s);
  EXPECT_EQ(count_at_rate(16), 100);
  EXPECT_EQ(server.get_counters().preemption_count, 0);
  std::map<Endpoint, int> log_intervals;  // As the clients know them.
  for (const SentMessage& record : sent) {
    log_intervals[record.destination] = int{record.message.negotiations.back().log_interval};
  }
  for (const auto& [client, log_interval] : log_intervals) EXPECT_GE(log_interval, -4);
  set_capacity(283);
  run_for(2s);
  EXPECT_EQ(count_at_rate(64), 61);
}

TEST_F(LoadAdmissionTest, OverloadLowersSurveyRatesBeforeItCancels) {
  offer_clients(10, kActiveRadio, -6);
  set_capacity(10, true);
  run_for(0s);
  EXPECT_EQ(count_at_rate(16), 10);
}

TEST_F(LoadAdmissionTest, PromotionOfARelayPreemptsNoStandby) {
  set_capacity(10);
  offer_clients(1, kStandbyRelay, -2);
  offer_clients(10, kStandbyRadio, -2);
  EXPECT_GT(request_grants(1, kActiveRelay, -5), 0);
  EXPECT_EQ(count_at_rate(32), 1);
  EXPECT_EQ(server.get_counters().preemption_count, 0);
}

TEST_F(LoadAdmissionTest, OverloadCancelsTheNewestExcessGrants) {
  offer_clients(10, kActiveRadio);
  set_capacity(10, true);
  EXPECT_EQ(get_client_count(), 10);
  set_capacity(7, true);
  EXPECT_EQ(sent.back().message.negotiations.at(0).action, NegotiationAction::kCancel);
  EXPECT_NE(send_delay_req(7, 1), nullptr);
  EXPECT_EQ(send_delay_req(8, 1), nullptr);
}

TEST_F(LoadAdmissionTest, BusyServerSendsFewerDenials) {
  server.set_load({.max_work_rate = 0, .cpu_share = 0.9});
  offer_clients(1000, kActiveRadio);
  EXPECT_EQ(server.get_counters().denial_count, 1000);
  EXPECT_EQ(sent.size(), 100);
}

TEST_F(LoadAdmissionTest, OverloadKeepsTheGranteesThatTheCoreCanServe) {
  set_capacity(100);
  ASSERT_EQ(offer_clients(100, SessionTlv{.short_exchange = true}), 100);
  server.set_load({.max_work_rate = kShortExchangeWork * 16 * 60,
                   .work_rate = kShortExchangeWork * 16 * 95,
                   .is_overloaded = true});
  EXPECT_EQ(server.get_counters().active_client_count, 85);
}

}  // namespace
}  // namespace synctree::samples
