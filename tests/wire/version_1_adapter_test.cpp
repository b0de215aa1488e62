#include "ptp/wire/version_1_adapter.hpp"

#include <gtest/gtest.h>

#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

using layout::version_1::make_premises;

/// Returns what a client of release 0.7.0 reads in a reply.
Premises transmit_premises(const Premises& premises) {
  SourceStatus status = make_status();
  status.premises = premises;
  Message message;
  EXPECT_TRUE(decode_message(encode_bytes({.status = status, .has_version_2 = false}), message));
  return message.status.value().premises;
}

bool is_revoked(const Premises& earlier, const Premises& premises) {
  ParentPremises stored = ParentPremises::from_first(earlier);
  return layout::version_1::update_premises(stored, premises).has_value();
}

constexpr Premises kServer{.process_id = 1, .limit_digest = 10, .revocation_time_ms = 500};

TEST(Version1Adapter, ClientRevokesOnlyForAnEdit) {
  const auto is_revoked_by = [](const Premises& premises) {
    return is_revoked(transmit_premises(kServer), transmit_premises(premises));
  };
  EXPECT_FALSE(is_revoked_by({.process_id = 2, .limit_digest = 10, .revocation_time_ms = 500}));
  EXPECT_FALSE(is_revoked_by(
      {.process_id = 2, .limit_digest = 11, .implied_digest = 10, .revocation_time_ms = 500}));
  EXPECT_TRUE(is_revoked_by({.process_id = 2, .limit_digest = 11, .revocation_time_ms = 500}));
  EXPECT_TRUE(is_revoked_by({.process_id = 2, .limit_digest = 10, .revocation_time_ms = 501}));
  EXPECT_TRUE(is_revoked_by({.process_id = 1, .revocation_count = 1, .limit_digest = 10}));
}

TEST(Version1Adapter, UpgradeOfEitherEndRevokesNothing) {
  const Premises released_server = make_premises(200, 77, 5, true);
  EXPECT_FALSE(is_revoked(released_server, {.limit_digest = 10, .implied_digest = 1}));
  Premises server = kServer;
  server.revocation_count = 3;
  EXPECT_FALSE(is_revoked(transmit_premises(server), server));
  EXPECT_TRUE(is_revoked(transmit_premises(kServer), server));
}

TEST(Version1Adapter, ReleasedServerRevokesByAKnownCountOrANewDigest) {
  const Premises earlier = make_premises(3, 77, 5, true);
  EXPECT_FALSE(is_revoked(earlier, make_premises(3, 77, 6, true)));
  EXPECT_FALSE(is_revoked(earlier, make_premises(200, 77, 6, false)));
  EXPECT_TRUE(is_revoked(earlier, make_premises(200, 78, 6, false)));
  EXPECT_TRUE(is_revoked(earlier, make_premises(4, 77, 5, true)));
}

TEST(Version1Adapter, DenialCarriesOnlyARevocation) {
  Message denial{.type = MessageType::kSignaling, .session = SessionTlv{.has_version_2 = false}};
  for (const std::uint8_t count : {0, 1}) {
    denial.premises = kServer;
    denial.premises->revocation_count = count;
    Message decoded;
    ASSERT_TRUE(decode_message(encode_bytes(denial), decoded));
    EXPECT_EQ(decoded.premises && is_revoked(transmit_premises(kServer), *decoded.premises),
              count == 1);
  }
}

TEST(Version1Adapter, RevocationItemHasTheReleasedLayout) {
  Message grant = make_messages().at("grant");
  grant.session.value().has_version_2 = false;
  const Bytes plain = encode_bytes(grant);
  grant.premises = make_premises(5, 0, 0, false);
  const Bytes bytes = encode_bytes(grant);
  // The count, no shift, and a radius of 256 s.
  EXPECT_EQ(Bytes(bytes.begin() + std::ssize(plain), bytes.end()),
            parse_hex("8000 0010 025354 010007 05 00 424DCD6500000000"));
  Message decoded;
  ASSERT_TRUE(decode_message(bytes, decoded));
  EXPECT_EQ(decoded.premises, grant.premises);
}

}  // namespace
}  // namespace synctree::samples
