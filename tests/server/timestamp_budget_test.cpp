#include <map>

#include "server_harness.hpp"

namespace synctree::samples {
namespace {

constexpr Duration kExchangePeriod = 62'500us;
constexpr int kRoundsPerSample = 4;
constexpr SessionTlv kSparseRadio{.short_exchange = true, .accepts_sparse_timestamps = true};

class TimestampBudgetTest : public ServerTest {
 protected:
  void offer_clients(int count, SessionTlv session) {
    for (int index = 0; index < count; ++index) request_grants(++client_count, session);
  }

  /// Every client sends 16 requests a second. Returns each client's number of stamped replies.
  std::map<std::uint32_t, int> run_load_samples(int sample_count) {
    std::map<std::uint32_t, int> stamped_counts;
    for (int sample_index = 0; sample_index < sample_count; ++sample_index) {
      for (int round = 0; round < kRoundsPerSample; ++round) run_round(stamped_counts);
      server.set_load({.interval = kRoundsPerSample * kExchangePeriod,
                       .max_timestamp_rate = max_timestamp_rate});
    }
    return stamped_counts;
  }

  void run_round(std::map<std::uint32_t, int>& stamped_counts) {
    ++round_index;
    for (std::uint32_t client = 1; client <= client_count; ++client) {
      now += kExchangePeriod / client_count;
      is_acquiring = client <= acquiring_count;
      const SentMessage* reply = send_delay_req(client, round_index + client);
      if (reply != nullptr) stamped_counts[client] += reply->token != 0 ? 1 : 0;
    }
    max_round_timestamp_count = std::max(max_round_timestamp_count, pending_tokens.size());
    deliver_timestamps();
    sent.clear();
  }

  std::optional<double> max_timestamp_rate = 1600;
  std::uint32_t client_count = 0;
  std::uint32_t acquiring_count = 0;
  std::uint16_t round_index = 0;
  std::size_t max_round_timestamp_count = 0;
};

TEST_F(TimestampBudgetTest, StampsEveryReplyWhileTimestampsSuffice) {
  offer_clients(80, kActiveRadio);
  for (const auto& [client, count] : run_load_samples(4)) EXPECT_EQ(count, 16) << client;
  max_timestamp_rate.reset();
  run_load_samples(1);
  offer_clients(320, kActiveRadio);
  for (const auto& [client, count] : run_load_samples(4)) EXPECT_EQ(count, 16) << client;
}

TEST_F(TimestampBudgetTest, RelaysKeepEveryTimestampAndRadiosDivideTheRest) {
  config.relay_networks.clear();
  server.reconfigure(config);
  offer_clients(10, kActiveRelay);
  offer_clients(400, kActiveRadio);
  run_load_samples(1);
  const auto stamped_counts = run_load_samples(20);
  ASSERT_EQ(stamped_counts.size(), 410);
  for (const auto& [client, count] : stamped_counts) {
    EXPECT_NEAR(count, client <= 10 ? 80 : 16, client <= 10 ? 0 : 2) << client;
  }
  EXPECT_NEAR(server.get_counters().radio_timestamp_ratio, 0.2, 0.01);
}

TEST_F(TimestampBudgetTest, LimitsASurgeBeforeTheNextLoadSample) {
  offer_clients(80, kActiveRadio);
  run_load_samples(2);
  offer_clients(400, kActiveRadio);
  ASSERT_EQ(get_client_count(), 480);
  run_load_samples(4);
  EXPECT_LE(max_round_timestamp_count, 150);
}

TEST_F(TimestampBudgetTest, FastNicStampsAWholeBatch) {
  max_timestamp_rate = 60'000;
  offer_clients(200, kActiveRadio);
  run_load_samples(1);
  for (std::uint32_t client = 1; client <= client_count; ++client) send_delay_req(client, 1000);
  EXPECT_EQ(pending_tokens.size(), client_count);
}

TEST_F(TimestampBudgetTest, StampsTheMinimumShareDuringACpuBacklog) {
  max_timestamp_rate.reset();
  offer_clients(80, kActiveRadio);
  server.set_load({.is_congested = true});
  run_load_samples(1);
  EXPECT_NEAR(max_round_timestamp_count, 10, 2);
  run_load_samples(1);
  EXPECT_EQ(max_round_timestamp_count, 80);
}

TEST_F(TimestampBudgetTest, DeniesAndCancelsRadiosBelowTheMinimumShare) {
  offer_clients(80, kActiveRadio);
  run_load_samples(2);
  offer_clients(1000, kActiveRadio);
  EXPECT_NEAR(get_client_count(), 700, 20);
  max_timestamp_rate = 800;
  run_load_samples(3);
  EXPECT_NEAR(get_client_count(), 350, 10);
}

TEST_F(TimestampBudgetTest, OnlyRadiosWithoutASurveyGetLessThanAnEighth) {
  offer_clients(100, kActiveRadio);
  offer_clients(1550, kSparseRadio);
  run_load_samples(2);
  const auto stamped_counts = run_load_samples(20);
  ASSERT_EQ(stamped_counts.size(), 1650);
  for (const auto& [client, count] : stamped_counts) {
    EXPECT_NEAR(count, client <= 100 ? 10 : 4, client <= 100 ? 0 : 1) << client;
  }
  EXPECT_NEAR(server.get_counters().radio_timestamp_ratio, 0.05, 0.001);
}

TEST_F(TimestampBudgetTest, AcquiringRadiosDivideHalfOfTheSpareTimestamps) {
  offer_clients(1200, kSparseRadio);
  // The minimum share takes 800 of the 1,440 planned timestamps a second.
  for (const auto& [count, acquiring_share, other_share] :
       {std::tuple{10U, 1.0, 0.067}, {200U, 0.158, 0.058}}) {
    acquiring_count = count;
    run_load_samples(2);
    for (const auto& [client, stamped_count] : run_load_samples(10)) {
      ASSERT_NEAR(stamped_count, 40 * (client <= count ? acquiring_share : other_share), 1)
          << client;
    }
  }
}

TEST_F(TimestampBudgetTest, DeniesRadiosBelowTheSparseShare) {
  offer_clients(80, kSparseRadio);
  run_load_samples(2);
  offer_clients(3000, kSparseRadio);
  EXPECT_NEAR(get_client_count(), 2160, 1);
}

TEST_F(TimestampBudgetTest, FollowUpWaitsForAStampedReply) {
  offer_clients(1, kActiveRadio);
  server.set_load({.is_congested = true});
  ASSERT_EQ(send_delay_req(1, 0)->token, 0);
  for (std::uint16_t sequence_id = 1; sequence_id < 2 * kShortFollowUpPeriod; ++sequence_id) {
    run_for(kExchangePeriod);
    send_delay_req(1, sequence_id);
  }
  EXPECT_EQ(count_sent(MessageType::kFollowUp), 2);
}

}  // namespace
}  // namespace synctree::samples
