#include <gtest/gtest.h>

#include <cmath>

#include "telemetry/report_outbox.hpp"
#include "telemetry/report_store.hpp"
#include "tests/server/server_harness.hpp"

namespace synctree::samples {
namespace {

constexpr MonotonicTime kStartTime{1000s};

Section make_state_section(std::uint32_t generation, float bound_ns = 500) {
  return encode_state(generation, {.state = ClockState::kLocked, .bound_ns = bound_ns});
}

std::vector<StoredReport> list_reports(const ReportStore& store, MonotonicTime now = kStartTime) {
  std::vector<StoredReport> reports;
  store.visit_reports(now, [&](const StoredReport& report) { reports.push_back(report); });
  return reports;
}

TEST(Report, StateOfSixteenLinksFitsAndNeverUnderstatesABound) {
  ReportedState state{.state = ClockState::kHoldover,
                      .reason = 3,
                      .disputes_reference = true,
                      .bound_ns = round_up_to_float(123'456'789)};
  state.links.resize(kMaxReportedLinkCount, {7, 14, true, -3.5, 5001});
  const Section section = encode_state(1, state);
  const ReportedState decoded = decode_state(section).value();
  EXPECT_GE(double{decoded.bound_ns}, 123'456'789);
  EXPECT_GE(decoded.links.back().bound_ns, 5001);
  EXPECT_LT(decoded.links.back().bound_ns, 5051);
  EXPECT_EQ(encode_state(1, decoded), section);
  EXPECT_FALSE(decode_state(std::span(section).first(section.size() - 2)));
}

TEST(ReportOutbox, SlowLinkAlternatesTheStateWithEachOtherSection) {
  ReportOutbox outbox;
  const std::array parents{make_endpoint(1), make_endpoint(2)};
  outbox.set_parents(parents);
  std::vector<int> indices;
  for (int request_index = 0; request_index < 7; ++request_index) {
    for (std::uint8_t index = 0; index < 4; ++index)
      outbox.post_section(index, make_section({index, 1}, {}));
    indices.push_back(decode_header(outbox.take_section(parents[0])).value().index);
  }
  EXPECT_EQ(indices, (std::vector{0, 1, 0, 2, 0, 3, 0}));
  for (int count = 0; count < 4; ++count) EXPECT_FALSE(outbox.take_section(parents[1]).empty());
  EXPECT_TRUE(outbox.take_section(parents[1]).empty());
  EXPECT_TRUE(outbox.take_section(make_endpoint(3)).empty());
}

TEST(ReportOutbox, RequestKeepsItsSizeWithEveryKeyAndAThirdPartyGetsNoReport) {
  for (const std::uint32_t key_id : {0, 1, 2}) {
    ReportOutbox outbox;
    const Endpoint parent = make_endpoint(1);
    outbox.set_parents(std::array{parent});
    const Section section = make_section({1, 1}, Bytes(kMaxSectionSize - 6, 0xAB));
    outbox.post_section(1, section);
    PortConfig config{.identity = 5, .report_outbox = &outbox};
    if (key_id != 0) config.authentication = make_authentication(key_id);
    LastPacketSink sink;
    MessagePort port(config, sink);
    const auto send_request = [&](EventFormat format) {
      port.send_message(parent, {.type = MessageType::kDelayReq, .event_format = format});
      Message message;
      EXPECT_TRUE(decode_message(sink.payload, message));
      return Section(message.report.begin(), message.report.end());
    };
    EXPECT_TRUE(send_request(EventFormat::kThirdParty).empty());
    EXPECT_EQ(send_request(EventFormat::kFixedSize), section);
    EXPECT_EQ(sink.payload.size(), kEventMessageSize);
    EXPECT_TRUE(send_request(EventFormat::kFixedSize).empty());
  }
}

TEST(ReportStore, TableOmitsTheDetailsOfAnotherGenerationAndExpiredReports) {
  ReportStore store;
  const auto add_section = [&](const Section& section) {
    store.add_section(kStartTime, make_endpoint(1).address, 1, section);
  };
  const auto get_size = [&](bool includes_details, Duration age = 0s) {
    return format_report_table(store, kStartTime + age, includes_details).size();
  };
  const std::size_t empty_size = get_size(true);
  add_section(make_section({1, 7}, {}));
  EXPECT_EQ(get_size(true), empty_size);
  add_section(make_state_section(7));
  EXPECT_GT(get_size(true), get_size(false));
  add_section(make_state_section(8));
  EXPECT_EQ(get_size(true), get_size(false));
  EXPECT_GT(get_size(true, kReportRetention - 1s), empty_size);
  EXPECT_EQ(get_size(true, kReportRetention), empty_size);
}

TEST(ReportStore, OneAddressCannotExhaustTheMemory) {
  ReportStore store;
  const Section section = make_state_section(1);
  for (ClockIdentity identity = 0; identity < 10'000; ++identity)
    store.add_section(kStartTime, make_endpoint(1).address, identity, section);
  EXPECT_EQ(list_reports(store).size(), ReportStore::kMaxShardSize);
  store.add_section(kStartTime + kReportRetention, make_endpoint(1).address, 10'000, section);
  EXPECT_EQ(list_reports(store, kStartTime + kReportRetention).size(), 1);
}

class ServerReports : public ServerTest {
 protected:
  void SetUp() override {
    config.report_store = &store;
    server.reconfigure(config);
    request_grants(1, kActiveRadio);
    request_grants(2, kActiveRadio);
  }

  /// `client` sends a request with the clock identity of `named_client`.
  void send_report(std::uint32_t client, std::uint32_t named_client, std::uint32_t key_id = 0) {
    const Section section = make_state_section(1);
    deliver_message(client, {.type = MessageType::kDelayReq,
                             .source_port = {named_client + 1000, 1},
                             .sequence_id = ++sequence_id,
                             .report = section,
                             .key_id = key_id});
  }

  ReportStore store;
  std::uint16_t sequence_id = 0;
};

TEST_F(ServerReports, BelongOnlyToTheGrantOfTheirSender) {
  send_report(1, 2);
  send_report(3, 3);
  EXPECT_TRUE(list_reports(store).empty());
  send_report(1, 1);
  ASSERT_EQ(list_reports(store).size(), 1);
  EXPECT_EQ(list_reports(store)[0].address, make_endpoint(1).address);
}

TEST_F(ServerReports, NeedASignatureEvenOnAPermissiveServer) {
  AuthenticationConfig authentication = make_authentication();
  authentication.enforce = false;
  port.reconfigure({.identity = kServerPort.clock_identity, .authentication = authentication});
  send_report(1, 1);
  EXPECT_TRUE(list_reports(store).empty());
  send_report(1, 1, 1);
  EXPECT_EQ(list_reports(store).size(), 1);
}

}  // namespace
}  // namespace synctree::samples
