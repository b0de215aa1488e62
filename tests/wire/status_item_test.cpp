#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <limits>

#include "ptp/wire/layout.hpp"
#include "ptp/wire/version_1_adapter.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

using Limits = std::numeric_limits<double>;

std::optional<Message> decode_bytes(const Bytes& bytes) {
  Message message;
  if (!decode_message(bytes, message)) return std::nullopt;
  return message;
}

SourceStatus transmit_status(const SourceStatus& status, bool has_version_2) {
  const Bytes bytes = encode_bytes({.status = status, .has_version_2 = has_version_2});
  return decode_bytes(bytes).value().status.value();
}

/// Returns whether a status item is accepted with `value` at `offset`.
template <typename Real>
bool accepts_real(bool has_version_2, std::size_t offset, double value) {
  Bytes bytes = encode_bytes({.status = make_status(), .has_version_2 = has_version_2});
  const std::size_t size = has_version_2 ? layout::kStatusSize : layout::version_1::kStatusSize;
  ByteWriter(std::span(bytes).last(size - offset)).write(static_cast<Real>(value));
  return decode_bytes(bytes).has_value();
}

template <typename Real>
void expect_rejected_reals(bool has_version_2, const std::vector<std::size_t>& offsets) {
  for (const std::size_t offset : offsets) {
    for (const double value : {Limits::quiet_NaN(), Limits::infinity(), 1e19, -1e19})
      EXPECT_FALSE(accepts_real<Real>(has_version_2, offset, value)) << offset << ": " << value;
  }
}

Interval draw_interval() {
  const auto draw_integer = [](int min) {
    return *rc::gen::resize(100, rc::gen::inRange(min, 1'000'000'000));
  };
  const double low = draw_integer(-1'000'000'000) / 777.0;
  return {low, low + draw_integer(0) / 333.0};
}

void assert_rounded_outward(Interval received, Interval sent, double relative_error) {
  RC_ASSERT(received.low <= sent.low && received.high >= sent.high);
  RC_ASSERT(sent.low - received.low <= std::abs(sent.low) * relative_error);
  RC_ASSERT(received.high - sent.high <= std::abs(sent.high) * relative_error);
}

RC_GTEST_PROP(StatusItem, RoundsSetsOutwardAndKeepsLimitsExact, (bool has_version_2)) {
  SourceStatus sent = make_status();
  const auto draw_set = [&] {
    return TimeSet{
        sent.estimate.anchor, kTimestamp, draw_interval(), draw_interval(), {1100.1, 0.1, 0.3}};
  };
  sent.served.time = draw_set();
  sent.served.followed_time = draw_set();
  sent.max_timestamp_error_ns = 24.1;
  const SourceStatus received = transmit_status(sent, has_version_2);
  const double relative_error = has_version_2 ? 0x1p-23 : 0;
  for (const auto& [received_set, sent_set] :
       {std::pair{received.served.time, sent.served.time},
        {received.served.followed_time.value(), sent.served.followed_time.value()}}) {
    assert_rounded_outward(received_set.compute_error_ns(kTimestamp),
                           sent_set.compute_error_ns(kTimestamp), relative_error);
    assert_rounded_outward(received_set.get_rate_ppb(), sent_set.get_rate_ppb(), relative_error);
  }
  if (!has_version_2) sent.premises = received.premises;
  RC_ASSERT(received.get_link_status() == sent.get_link_status());
}

RC_GTEST_PROP(StatusItem, CarriesEveryFlag,
              (bool draining, bool follows_suspect, bool is_confirmed, bool has_healthy_holdover)) {
  SourceStatus status = make_status();
  status.draining = draining;
  status.has_healthy_holdover = has_healthy_holdover;
  status.chain_pause = 24ms;
  status.served.followed_time = status.served.time;
  status.served.follows_suspect = follows_suspect;
  status.served.is_confirmed = is_confirmed;
  status.served.confirmed_radius_ns = 40.5;
  status.served.max_steering_ppb = 9;
  status.served.branch = 0x01020304;
  RC_ASSERT(transmit_status(status, true) == status);
}

TEST(StatusItem, AcceptsEverySetThatItSends) {
  for (const bool has_version_2 : {false, true}) {
    const auto transmit_set = [&](const TimeSet& time) {
      SourceStatus status = make_status();
      status.served.followed_time = status.served.time = time;
      return transmit_status(status, has_version_2).served.time;
    };
    for (const double magnitude : {1.2e7, 1.8e18, 1e300, Limits::infinity()}) {
      const TimeSet time = transmit_set({{}, kTimestamp, {-magnitude, 5}, {-magnitude, 7}, {}});
      const Interval error_ns = time.compute_error_ns(kTimestamp);
      EXPECT_LE(error_ns.low, -std::min(magnitude, 4.1e18));
      EXPECT_GT(error_ns.low, -1.000001 * std::min(magnitude, 4.1e18));
      EXPECT_EQ(error_ns.high, 5);
      EXPECT_EQ(time.get_rate_ppb(), (Interval{-1e7, 7}));
    }
    EXPECT_EQ(transmit_set({{}, kTimestamp, {}, {2e7, 3e7}, {}}).get_rate_ppb(),
              (Interval{-1e7, 1e7}));
  }
}

TEST(StatusItem, AcceptsEveryEstimateThatItSends) {
  for (const ReferenceTime time : {ReferenceTime::min(), ReferenceTime::max()}) {
    SourceStatus status = make_status();
    status.label.origin_time = status.estimate.time = time;
    status.estimate.rate_ppb = Limits::quiet_NaN();
    for (const bool has_version_2 : {false, true})
      EXPECT_TRUE(decode_bytes(encode_bytes({.status = status, .has_version_2 = has_version_2})));
  }
}

TEST(StatusItem, RejectsNonFiniteAndAbsurdNumbers) {
  ASSERT_TRUE(accepts_real<float>(true, 68, 1));
  expect_rejected_reals<float>(true, {68, 72, 76, 80, 84, 88, 92, 96, 100, 104});
  expect_rejected_reals<double>(true, {116, 124, 132, 140});
  ASSERT_TRUE(accepts_real<double>(false, 60, 1));
  expect_rejected_reals<double>(false,
                                {60, 68, 76, 84, 92, 100, 108, 116, 124, 132, 140, 152, 160});
}

TEST(StatusItem, RejectsInvertedIntervalsAndNegativeLimits) {
  EXPECT_FALSE(accepts_real<float>(true, 72, 281));
  EXPECT_FALSE(accepts_real<double>(true, 124, -1));
  EXPECT_FALSE(accepts_real<double>(false, 68, 281));
  EXPECT_FALSE(accepts_real<double>(false, 108, -1));
}

TEST(LinkItem, ReplacesTheStatus) {
  LinkStatus link = make_status().get_link_status();
  link.awaited_relay = {0x0102030405060708, 9};
  const Message decoded =
      decode_bytes(encode_bytes({.status = make_status(), .link = link})).value();
  EXPECT_EQ(decoded.link, link);
  EXPECT_FALSE(decoded.status);
}

TEST(LinkItem, IsMalformedWithoutTheAwaitedRelay) {
  constexpr std::size_t kTlvLengthOffset = 47;
  constexpr std::uint8_t kAwaitedRelaySize = layout::kLinkSize - layout::kLinkFieldsSize;
  const LinkStatus link = make_status().get_link_status();
  Bytes bytes = encode_bytes({.link = link});
  bytes.resize(bytes.size() - kAwaitedRelaySize);
  bytes.at(kTlvLengthOffset) -= kAwaitedRelaySize;
  layout::set_message_length(bytes);
  EXPECT_FALSE(decode_bytes(bytes));
}

TEST(LinkItem, IsMalformedBesideAStatus) {
  constexpr std::size_t kSyncSize = 44;
  Bytes bytes = encode_bytes({.status = make_status()});
  const Bytes link_reply = encode_bytes({.link = LinkStatus{}});
  std::ranges::copy(std::span(link_reply).subspan(kSyncSize), std::back_inserter(bytes));
  layout::set_message_length(bytes);
  EXPECT_FALSE(decode_bytes(bytes));
}

}  // namespace
}  // namespace synctree::samples
