// Parents and references whose own messages show that their time or their UTC data is wrong.
#include "tests/field_reports/third_party_network.hpp"

namespace synctree::test {
namespace {

using ThirdPartyTime = ThirdPartyTest;

/// Returns a response filter for a parent whose timestamps are TAI + `shift`.
auto make_shifted_parent(Duration shift,
                         TimeProperties properties = {.current_utc_offset_valid = true}) {
  return [=](const InFlightPacket&, Message& message) {
    message.timestamp += shift;
    message.grandmaster.time_properties = properties;
    return true;
  };
}

TEST_F(ThirdPartyTime, AmbiguousTimescaleNeedsADeclaration) {
  // The defaults of ptpd, those of ptp4l on software timestamps, ptpd with `utc_offset` or with
  // `time_traceable`, and a wrong offset that is valid.
  for (const TimeProperties properties :
       {TimeProperties{.current_utc_offset = 0}, TimeProperties{.ptp_timescale = false},
        TimeProperties{}, TimeProperties{.time_traceable = true},
        TimeProperties{
            .current_utc_offset = 18, .current_utc_offset_valid = true, .ptp_timescale = false}}) {
    edit_response = make_shifted_parent(-37s, properties);
    auto& client = network.add_host(Role::kRadio, {0});
    expect_refusal(client, "ambiguous_timescale");

    client.config.parents.at(0).third_party.tai_offset_s = kUtcTimescale;
    client.start_node();
    network.run_for(kRelockTimeout);
    EXPECT_TRUE(network.holds_lock(client, server));
    EXPECT_EQ(client.record.value().time_properties,
              (TimeProperties{.current_utc_offset_valid = properties.current_utc_offset_valid,
                              .time_traceable = properties.time_traceable}));
  }
}

TEST_F(ThirdPartyTime, LockSurvivesTheExpiryOfTheParentsLeapSecondData) {
  const auto& client = network.add_host(Role::kRadio, {0});
  network.run_for(kRelockTimeout);
  edit_response = make_shifted_parent(0s, {});
  EXPECT_TRUE(network.holds_lock(client, server));
}

TEST_F(ThirdPartyTime, ParentThatClearsTheValidFlagAndStampsUtcIsRefused) {
  auto& client = network.add_host(Role::kRadio, {0});
  for (const bool resets_clock : {false, true}) {
    network.run_for(kFirstLockTimeout);
    edit_response = make_shifted_parent(-37s, {});
    network.run_for(2s);
    if (resets_clock) {
      client.node->clear_evidence();
      client.node->reset_clock(client.read_clocks());
    }
    expect_refusal(client, "ambiguous_timescale");
    edit_response = make_shifted_parent(0s);
    network.run_for(kRelockTimeout);
    EXPECT_TRUE(network.holds_lock(client, server));
  }
}

TEST_F(ThirdPartyTime, ValidFlagBeforeTheFirstReplyDoesNotProveTai) {
  const auto& client = network.add_host(Role::kRadio, {0});
  bool is_valid = true;
  edit_response = [&](const InFlightPacket&, Message& message) {
    message.timestamp -= 37s;
    if (message.type == MessageType::kAnnounce)
      message.grandmaster.time_properties.current_utc_offset_valid = std::exchange(is_valid, false);
    return true;
  };
  expect_refusal(client, "ambiguous_timescale");
}

/// A new client declares that its parent stamps UTC.
class ThirdPartyOnUtc : public ThirdPartyTest {
 protected:
  static constexpr Duration kJuly2027 = std::chrono::sys_days{2027y / 7 / 1}.time_since_epoch();
  static constexpr Duration kHalfYear = 184 * 24h;

  /// Returns the client's error at a TAI - UTC of `offset_s`; empty if it does not lock.
  std::optional<double> measure_error_ns(int offset_s, const TimeProperties& properties,
                                         const LeapTable& table) {
    edit_response = make_shifted_parent(date_shift - offset_s * 1s, properties);
    auto& client = network.add_host(Role::kRadio, {0});
    client.config.parents.at(0).third_party.tai_offset_s = kUtcTimescale;
    client.config.leap_table = table;
    client.start_node();
    network.run_for(kRelockTimeout);
    if (!client.is_locked()) {
      EXPECT_STREQ(to_string(client.get_status().reason), "ambiguous_timescale");
      return std::nullopt;
    }
    EXPECT_EQ(client.record.value().time_properties.current_utc_offset, offset_s);
    return to_nanoseconds(client.read_page().time.time_since_epoch() - date_shift -
                          server.read_clocks().oscillator.time_since_epoch());
  }

  static TimeProperties make_properties(int offset_s, bool is_valid, int leap_s = 0) {
    return {static_cast<std::int16_t>(offset_s), leap_s > 0, leap_s < 0, is_valid, false};
  }

  Duration date_shift = kHalfYear;  ///< From January 2027.
};

TEST_F(ThirdPartyOnUtc, TableGivesALeapSecondThatTheParentDoesNotAnnounce) {
  const LeapTable table{{{kJuly2027, 38}}, kJuly2027 + kHalfYear};
  // ptpd has added the leap second to an offset of 0. ptp4l keeps its old offset, or its flag too.
  for (const TimeProperties& properties :
       {make_properties(1, false), make_properties(0, false, 1), make_properties(37, false),
        make_properties(37, true), make_properties(37, true, 1), make_properties(38, true)})
    EXPECT_LT(std::abs(measure_error_ns(38, properties, table).value_or(HUGE_VAL)), 1000);
}

TEST_F(ThirdPartyOnUtc, LeapSecondBackToTheDefaultOffsetIsSeen) {
  date_shift = 2 * kHalfYear;
  for (const std::int16_t previous_s : std::array<std::int16_t, 2>{36, 38}) {
    const LeapTable table{{{kJuly2027, previous_s}, {kJuly2027 + kHalfYear, 37}},
                          kJuly2027 + 366 * 24h};
    EXPECT_LT(std::abs(measure_error_ns(37, make_properties(37, false), table).value_or(HUGE_VAL)),
              1000);
  }
}

TEST_F(ThirdPartyOnUtc, AfterTheEndOfTheTableOnlyAPresentOffsetGivesALock) {
  for (const TimeProperties& properties :
       {make_properties(1, false), make_properties(37, false), make_properties(37, true, 1)})
    EXPECT_EQ(measure_error_ns(38, properties, {}), std::nullopt);
  for (const bool is_valid : {false, true})
    EXPECT_LT(std::abs(measure_error_ns(38, make_properties(38, is_valid), {}).value_or(HUGE_VAL)),
              1000);
}

TEST_F(ThirdPartyOnUtc, AnnounceThatContradictsTheTableOrTheDeclarationIsRefused) {
  date_shift = {};
  for (const TimeProperties& properties :
       {make_properties(38, true), make_properties(36, false), make_properties(37, false, 1),
        make_properties(0, false, -1), TimeProperties{.current_utc_offset_valid = true}})
    EXPECT_EQ(measure_error_ns(38, properties, {}), std::nullopt);
}

/// A relay with one client has locked to a parent that stamps UTC.
class EditedTimescale : public ThirdPartyTest {
 protected:
  void lock_relay(std::optional<std::int16_t> tai_offset_s, bool is_offset_valid) {
    properties.current_utc_offset_valid = is_offset_valid;
    step_parent(0s);
    relay.config.parents.at(0).third_party.tai_offset_s = tai_offset_s;
    relay.start_node();
    network.run_for(90s);
    ASSERT_TRUE(client.is_locked());
  }

  void step_parent(Duration step) { edit_response = make_shifted_parent(step - 37s, properties); }

  void reboot_relay(std::int16_t tai_offset_s) {
    relay.config.parents.at(0).third_party.tai_offset_s = tai_offset_s;
    const SavedState state = relay.node->export_state(relay.read_clocks()).state;
    relay.record.reset();
    relay.previous_record = {};
    relay.checkpoint.reset();
    relay.node = std::make_unique<Node>(
        relay.config,
        NodeStartup{.now = relay.read_clocks(), .random_seed = 7, .saved_state = state}, relay);
  }

  /// Returns whether the bound of `client` is true for 90 s.
  bool stays_within_bound() {
    return !network.run_until(
        [&] { return std::abs(client.get_error_ns()) > client.read_page().bound_ns; }, 90s);
  }

  TimeProperties properties{.ptp_timescale = false};
  TestNetwork::Host& relay = network.add_host(Role::kRelay, {0});
  TestNetwork::Host& client = network.add_host(Role::kRadio, {1});
};

TEST_F(EditedTimescale, FirstDeclarationAtARebootExcusesNoStep) {
  lock_relay(std::nullopt, true);
  step_parent(2ms);
  reboot_relay(kUtcTimescale);
  EXPECT_TRUE(stays_within_bound());
  EXPECT_TRUE(relay.is_locked());
  step_parent(0s);
  reboot_relay(kUtcTimescale);
  network.run_for(90s);
  EXPECT_TRUE(client.is_locked());
  EXPECT_LT(std::abs(client.get_error_ns()), 1000);
}

TEST_F(EditedTimescale, ClientFollowsACorrectionAtAReboot) {
  lock_relay(kGpsTimescale, false);
  reboot_relay(kUtcTimescale);
  network.run_for(90s);
  EXPECT_EQ(client.get_status().parents.at(0).falseticker_reason, FalsetickerReason::kNone);
  EXPECT_TRUE(stays_within_bound());
}

TEST_F(EditedTimescale, FirstDeclarationAtARestartExcusesNoStep) {
  lock_relay(std::nullopt, true);
  step_parent(2ms);
  relay.config.parents.at(0).third_party.tai_offset_s = kUtcTimescale;
  relay.start_node();
  EXPECT_TRUE(stays_within_bound());
}

TEST_F(ThirdPartyTime, AnnounceThatContradictsADeclarationConfirmsNoSample) {
  auto& client = network.add_host(Role::kRadio, {0});
  client.config.parents.at(0).third_party.tai_offset_s = kUtcTimescale;
  client.start_node();
  for (const auto& [shift, properties] : std::vector<std::pair<Duration, TimeProperties>>{
           {0s, {.current_utc_offset_valid = true}}, {-38s, {.current_utc_offset = 38}}}) {
    edit_response = make_shifted_parent(-37s, {});
    network.run_for(kRelockTimeout);
    ASSERT_TRUE(network.holds_lock(client, server));
    edit_response = [edit = make_shifted_parent(shift)](auto& packet, Message& message) {
      return edit(packet, message) && message.type != MessageType::kAnnounce;
    };
    network.run_for(500ms);
    edit_response = make_shifted_parent(shift, properties);
    network.run_for(1s);
    expect_refusal(client, "ambiguous_timescale");
    EXPECT_LT(client.read_page().bound_ns, 1e6);
  }
}

TEST_F(ThirdPartyTime, DeclaredGpsTimeOverridesAnAnnounceOfUtc) {
  edit_response =
      make_shifted_parent(-19s, {.current_utc_offset_valid = true, .ptp_timescale = false});
  auto& client = network.add_host(Role::kRadio, {0});
  client.config.parents.at(0).third_party.tai_offset_s = kGpsTimescale;
  client.start_node();
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(client, server));
}

TEST_F(ThirdPartyTime, ParentOnUtcIsRefusedWhileItKeepsTheFlagOfAnUnlistedLeapSecond) {
  TimeProperties properties{
      .leap61 = true, .current_utc_offset_valid = true, .ptp_timescale = false};
  edit_response = make_shifted_parent(-38s, properties);
  const auto& client = network.add_host(Role::kRadio, {0});
  expect_refusal(client, "ambiguous_timescale");
  properties.leap61 = false;
  edit_response = make_shifted_parent(-37s, properties);
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(client, server));
}

/// The parent's clock repeats the last second of June 2027.
class ThirdPartyLeapSecond : public ThirdPartyTest {
 protected:
  ThirdPartyLeapSecond() {
    edit_response = [this](const InFlightPacket&, Message& message) {
      constexpr std::chrono::sys_days kMidnight{2027y / 7 / 1};
      if (message.timestamp.time_since_epoch() >= leap_time) message.timestamp -= 1s;
      message.timestamp += kMidnight.time_since_epoch() - leap_time;
      message.grandmaster.time_properties = properties;
      return true;
    };
  }

  void run_until_leap_time(Duration offset) {
    network.run_for(leap_time + offset - server.read_clocks().oscillator.time_since_epoch());
  }

  void clear_leap_flag() {
    properties.leap61 = false;
    properties.current_utc_offset = 38;
  }

  const Duration leap_time = server.read_clocks().oscillator.time_since_epoch() + 100s;
  TimeProperties properties{
      .leap61 = true, .current_utc_offset_valid = true, .ptp_timescale = false};
};

TEST_F(ThirdPartyLeapSecond, NoFirstLockInTheRepeatedSecond) {
  std::vector<const TestNetwork::Host*> clients;
  for (Duration offset = -2s; offset < 1s; offset += 100ms) {
    run_until_leap_time(offset);
    clients.push_back(&network.add_host(Role::kRadio, {0}));
  }
  network.run_for(5s);
  for (const auto* client : clients)
    EXPECT_EQ(client->read_page().state, ClockState::kFreeRunning) << client->index;
  clear_leap_flag();
  network.run_for(kRelockTimeout);
  for (const auto* client : clients) EXPECT_TRUE(client->is_locked()) << client->index;
}

TEST_F(ThirdPartyLeapSecond, RepeatedSecondKeepsTheBoundAndANewOffsetRelocks) {
  properties.current_utc_offset_valid = false;
  auto& client = network.add_host(Role::kRadio, {0});
  client.config.parents.at(0).third_party.tai_offset_s = kUtcTimescale;
  client.start_node();
  run_until_leap_time(-3s);
  ASSERT_TRUE(client.is_locked());
  EXPECT_FALSE(network.run_until([&] { return client.read_page().bound_ns > 1e6; }, 33s));
  clear_leap_flag();
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(client.is_locked());
}

TEST_F(ThirdPartyLeapSecond, TableCarriesAClientAcrossAnUnannouncedOne) {
  properties = {.current_utc_offset = 0, .ptp_timescale = false};
  const Duration midnight = kBuiltInLeapTable.end_time;
  auto& client = network.add_host(Role::kRadio, {0});
  client.config.parents.at(0).third_party.tai_offset_s = kUtcTimescale;
  client.config.leap_table = {{{midnight, 38}}, find_next_leap_time(midnight)};
  client.start_node();
  run_until_leap_time(-3s);
  ASSERT_TRUE(client.is_locked());
  const double error_ns = client.get_error_ns();
  EXPECT_FALSE(network.run_until([&] { return client.read_page().bound_ns > 1e6; }, 15s));
  EXPECT_TRUE(client.is_locked());
  EXPECT_NEAR(client.get_error_ns(), error_ns, 1000);
  EXPECT_EQ(client.record.value().time_properties.current_utc_offset, 38);
}

TEST_F(ThirdPartyTime, OneStepSyncIsNotConfirmedByAnAnnounceThatWasQueuedBeforeIt) {
  const auto& client = network.add_host(Role::kRadio, {0});
  Duration error{};
  bool is_announce_queued = false;
  edit_response = [&](const InFlightPacket&, Message& message) {
    if (message.type == MessageType::kSync) {
      message.two_step = false;
      message.timestamp = ReferenceTime{server.read_clocks().oscillator.time_since_epoch() + error};
      return true;
    }
    if (error == 0s) return message.type != MessageType::kFollowUp;
    return message.type == MessageType::kAnnounce && std::exchange(is_announce_queued, false);
  };
  network.run_for(kRelockTimeout);
  ASSERT_TRUE(client.is_locked());
  // After a pause, a client reads its whole event socket before its general socket.
  error = 20us;
  network.run_for(500ms);
  is_announce_queued = true;
  network.run_for(500ms);
  EXPECT_EQ(client.get_status().parents.at(0).oscillator_fault_count, 0);
}

TEST_F(ThirdPartyTime, HoldoverDoesNotStartFromAReplyThatNoAnnounceConfirmed) {
  auto& client = network.add_host(Role::kRadio, {0});
  client.config.parents.at(0).third_party.holdover_budget_ns = 3000;
  client.config.parents.at(0).third_party.clock = {1, 0, 1};
  client.start_node();
  bool has_replied = false;
  int announce_count = 0;
  edit_response = [&](const InFlightPacket&, Message& message) {
    has_replied |= client.get_status().parents.at(0).exchange_count > 0;
    if (has_replied) message.grandmaster.quality.clock_class = kClassGrandmasterHoldover;
    return message.type != MessageType::kAnnounce || announce_count++ == 0 || has_replied;
  };
  network.run_for(10s);
  EXPECT_GT(client.get_status().parents.at(0).bound_ns, 3000);
}

TEST_F(ThirdPartyTime, RepeatedAnnounceDoesNotRenewTheLease) {
  const auto& client = network.add_host(Role::kRadio, {0});
  std::uint16_t sequence_id = 0;
  edit_announces([&](const Message& announce) { sequence_id = announce.sequence_id; });
  network.run_for(kRelockTimeout);
  ASSERT_TRUE(client.is_locked());
  edit_announces([&](Message& announce) { announce.sequence_id = sequence_id; });
  network.run_for(2s);
  EXPECT_FALSE(network.run_until([&] { return client.is_locked(); }, kRelockTimeout));
  edit_announces([](const Message&) {});
  EXPECT_TRUE(network.wait_for_lock(client, server, kRelockTimeout));
}

// ptp4l 3.1.1 has one counter for all clients, which can have different rates.
TEST_F(ThirdPartyTime, SharedAnnounceCounterKeepsTheLockAndDelaysNoReferenceLoss) {
  const auto& client = network.add_host(Role::kRadio, {0});
  std::uint16_t sequence_id = 0;
  for (const std::vector<int>& increments :
       {std::vector{71}, {2, 102}, {70, 300, 70, 2000}, {5000}}) {
    SCOPED_TRACE(increments.back());
    std::size_t announce_count = 0;
    edit_announces([&](Message& announce) {
      sequence_id += increments[announce_count++ % increments.size()];
      announce.sequence_id = sequence_id;
    });
    network.run_for(kRelockTimeout);
    EXPECT_FALSE(network.run_until([&] { return !client.is_locked(); }, 10s));
    edit_announces([&](Message& announce) {
      announce.sequence_id = sequence_id += 20'000;
      announce.grandmaster.quality.clock_class = kClassGrandmasterOutOfSpecification;
    });
    EXPECT_TRUE(network.run_until([&] { return !client.is_locked(); }, 500ms));
  }
}

TEST_F(ThirdPartyTime, WidenedHoldoverBudgetRevokesTheBound) {
  auto& client = network.add_host(Role::kRadio, {0});
  ThirdPartyLimits& limits = client.config.parents.at(0).third_party;
  limits.holdover_budget_ns = 1500;
  limits.clock = {5000, 20, 100};
  client.config.oscillator = {};
  client.start_node();
  network.run_for(kRelockTimeout);
  const MonotonicTime loss_time = client.read_clocks().monotonic;
  edit_response = [&](const InFlightPacket&, Message& message) {
    const double age_s = to_seconds(client.read_clocks().monotonic - loss_time);
    message.timestamp += round_to_duration(15 * age_s * age_s / 2);  // A drift of 15 ppb/s.
    message.grandmaster.quality.clock_class = kClassGrandmasterHoldover;
    return true;
  };
  network.run_for(75s);
  ASSERT_GT(std::abs(client.get_error_ns()), client.read_page().bound_ns);
  limits.holdover_budget_ns = 500'000;
  client.start_node();
  network.run_for(5s);
  EXPECT_LE(std::abs(client.get_error_ns()), client.read_page().bound_ns);
}

TEST_F(ThirdPartyTime, OnlyAWeakerDeclarationCountsAsARevocation) {
  auto& client = network.add_host(Role::kRelay, {0});
  const auto count_revocations = [&](const ThirdPartyLimits& limits) {
    client.config.parents.at(0).third_party = limits;
    client.start_node();
    network.run_for(kRelockTimeout);
    EXPECT_TRUE(client.is_locked());
    return client.get_status().premises.revocation_time_ms;
  };
  const ThirdPartyLimits strict{
      .max_error_ns = 100, .no_synctree_ancestor = true, .holdover_budget_ns = 1500};
  std::array weaker{strict, strict, strict, strict};
  weaker[0].holdover_budget_ns = 1501;
  weaker[1].holdover_budget_ns.reset();
  weaker[2].no_synctree_ancestor = false;
  weaker[3].max_error_ns.reset();
  auto count = count_revocations(strict);
  for (const ThirdPartyLimits& limits : weaker) {
    const auto previous_count = std::exchange(count, count_revocations(limits));
    EXPECT_NE(count, previous_count);
    // A new `max_error_ns` widens the announced clockAccuracy.
    if (!limits.max_error_ns) break;
    EXPECT_EQ(count_revocations(strict), count);
  }
}

TEST_F(ThirdPartyTime, RelocksIfOnlyTheCounterOfSignedAnnouncesRestarts) {
  auto& client = network.add_host(Role::kRadio, {0});
  client.config.port.authentication = samples::make_authentication();
  client.start_node();
  // As in ptp4l, a counter starts at 0 with its grant.
  std::map<MessageType, std::uint16_t> sequence_ids;
  edit_request = [&](const Message& request) {
    if (request.has_action(NegotiationAction::kCancel)) sequence_ids.clear();
    return true;
  };
  network.packet_filter = [&, filter = network.packet_filter](InFlightPacket& packet) {
    Message message;
    if (!filter(packet) || !decode_message(packet.payload, message)) return false;
    if (packet.source != make_endpoint(0)) return true;
    if (message.type != MessageType::kDelayResp && message.type != MessageType::kSignaling)
      message.sequence_id = sequence_ids[message.type]++;
    packet.payload = samples::sign_as_third_party(message);
    return true;
  };
  network.run_for(kFirstLockTimeout);
  ASSERT_TRUE(network.holds_lock(client, server));
  sequence_ids[MessageType::kAnnounce] = 0;
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(client, server));
}

TEST_F(ThirdPartyTime, SignedStandbyIsUsableAgainAfterItsRestart) {
  network.add_host(Role::kGrandmaster);
  // As in ptp4l, a counter starts at 0 with its grant. The key is the server's host number.
  std::map<int, std::map<MessageType, std::uint16_t>> sequence_ids;
  int cancel_count = 0;
  network.message_filter = [&](const InFlightPacket& packet, Message& message) {
    message.session.reset();
    if (!message.has_action(NegotiationAction::kCancel)) return true;
    sequence_ids.erase(packet.destination.address.back());
    ++cancel_count;
    return true;
  };
  network.packet_filter = [&, filter = network.packet_filter](InFlightPacket& packet) {
    Message message;
    if (!filter(packet) || !decode_message(packet.payload, message)) return false;
    if (packet.source == make_endpoint(2)) return true;
    if (message.type != MessageType::kDelayResp && message.type != MessageType::kSignaling)
      message.sequence_id = sequence_ids[packet.source.address.back()][message.type]++;
    packet.payload = samples::sign_as_third_party(message);
    return true;
  };
  auto& client = network.add_host(Role::kRadio, {1, 0});
  client.config.port.authentication = samples::make_authentication();
  client.config.rate_hz = 8;
  client.start_node();
  const auto is_standby_usable = [&] {
    return client.get_status().parents.at(1).condition == SourceCondition::kUsable;
  };
  ASSERT_TRUE(network.run_until(is_standby_usable, kFirstLockTimeout));
  for (int restart_count = 0; restart_count < 30; ++restart_count) {
    network.run_for(10s);
    server.node.reset();
    network.run_for(8s + restart_count * 70ms);
    sequence_ids.erase(1);
    cancel_count = 0;
    server.start_node();
    ASSERT_TRUE(network.run_until(is_standby_usable, kRelockTimeout)) << restart_count;
    ASSERT_LE(cancel_count, 3) << "one CANCEL for each message type; restart " << restart_count;
  }
}

// As ptp4l does, the parent also lists the relay, and applies a CANCEL without a flag to both.
TEST_F(ThirdPartyTime, RelayThatRefusesItsParentAsAClientKeepsThatParentsService) {
  auto& relay = network.add_host(Role::kRelay, {0});
  int cancel_count = 0;
  edit_request = [&](const Message& message) {
    for (const NegotiationTlv& tlv : message.negotiations) {
      if (tlv.action != NegotiationAction::kCancel) continue;
      ++cancel_count;
      EXPECT_EQ(tlv.scope, CancelScope::kSendersService);
    }
    return true;
  };
  const auto send_as_client = [&](const NegotiationTlv& tlv) {
    network.inject_message(
        server, relay,
        {.type = MessageType::kSignaling, .target_port = kWildcardPort, .negotiations = {tlv}});
  };
  for (int index = 0; index < 80 && !relay.is_locked(); ++index) {
    send_as_client({NegotiationAction::kRequest, MessageType::kAnnounce, 0, 60});
    network.run_for(125ms);
  }
  EXPECT_GT(cancel_count, 0);
  ASSERT_TRUE(relay.is_locked());
  send_as_client(NegotiationTlv::make_cancel(MessageType::kSync, CancelScope::kReceiversService));
  EXPECT_TRUE(network.holds_lock(relay, server));
}

TEST_F(ThirdPartyTime, StepOfASingleRelayNeedsTheAdoptCommand) {
  auto& client = network.add_host(Role::kRadio, {0});
  ThirdPartyLimits& limits = client.config.parents.at(0).third_party;
  limits.max_error_ns = 100;
  limits.no_synctree_ancestor = true;
  limits.tai_offset_s = kTaiTimescale;
  client.start_node();
  Duration shift{};
  edit_response = [&](const InFlightPacket&, Message& message) {
    message.timestamp += shift;
    message.grandmaster.steps_removed = 1;
    return true;
  };
  network.run_for(kFirstLockTimeout);
  ASSERT_TRUE(network.holds_lock(client, server));
  shift = 1ms;
  network.run_for(5s);
  EXPECT_FALSE(network.run_until(
      [&] { return std::abs(client.get_error_ns()) > client.read_page().bound_ns; }, 120s));
  EXPECT_TRUE(client.node->adopt_suspect(client.read_clocks()));
  EXPECT_TRUE(network.wait_for_lock(client, server, kFirstLockTimeout));
}

TEST_F(ThirdPartyTime, ParentThatIsAWeekRolloverBehindIsRefused) {
  edit_response = make_shifted_parent(-1024 * 7 * 24h);
  const auto& client = network.add_host(Role::kRadio, {0});
  expect_refusal(client, "impossible_date");
  edit_response = make_shifted_parent(0s);
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(client, server));
}

TEST_F(ThirdPartyTime, SynchronizationUncertainPreventsAndEndsALock) {
  bool is_uncertain = true;
  edit_response = [&](const InFlightPacket&, Message& message) {
    message.synchronization_uncertain = is_uncertain;
    if (is_uncertain) message.timestamp += 20ms;
    return true;
  };
  const auto& relay = network.add_host(Role::kRelay, {0});
  const auto& client = network.add_host(Role::kRelay, {1});
  expect_refusal(relay, "synchronization_uncertain");
  is_uncertain = false;
  network.run_for(kRelockTimeout);
  ASSERT_TRUE(network.holds_lock(client, relay));

  bool is_relay_uncertain = false;
  edit_announces([](Message& announce) { announce.synchronization_uncertain = true; });
  network.message_filter = [&, filter = network.message_filter](auto& packet, Message& message) {
    if (packet.source == make_endpoint(1) && message.type == MessageType::kAnnounce) {
      is_relay_uncertain = message.synchronization_uncertain;
    }
    return filter(packet, message);
  };
  network.run_for(2s);
  EXPECT_FALSE(client.is_locked());
  expect_refusal(relay, "synchronization_uncertain");
  EXPECT_TRUE(is_relay_uncertain);
}

TEST_F(ThirdPartyTime, ClockAccuracyOverridesASmallerDeclaredError) {
  for (const std::uint8_t clock_accuracy : {0x2C, 0x30, 0x31}) {  // 25 ms, 10 s and more.
    edit_response = [=](const InFlightPacket&, Message& message) {
      message.grandmaster.quality.clock_accuracy = clock_accuracy;
      message.timestamp += 20ms;
      return true;
    };
    auto& client = network.add_host(Role::kRadio, {0});
    client.config.parents.at(0).third_party.max_error_ns = 100;
    client.start_node();
    EXPECT_FALSE(network.run_until([&] { return client.is_locked(); }, kRelockTimeout));
    EXPECT_GE(client.get_status().parents.at(0).bound_ns, 20e6);
  }
}

TEST_F(ThirdPartyTime, LockEndsWithinTwoSecondsOfTheLastAnnounceWithClass6) {
  const auto& relay = network.add_host(Role::kRelay, {0});
  const auto& radio = network.add_host(Role::kRadio, {1});
  for (const bool loses_announces : {false, true}) {
    for (Duration phase{}; phase < 1s; phase += 300ms) {
      edit_response = make_shifted_parent(0s);
      network.run_for(kRelockTimeout + phase);
      ASSERT_TRUE(radio.is_locked());
      edit_response = [=](const InFlightPacket&, Message& message) {
        message.grandmaster.quality.clock_class = kClassGrandmasterHoldover;
        return !loses_announces || message.type != MessageType::kAnnounce;
      };
      network.run_for(2s);
      EXPECT_FALSE(relay.is_locked() || radio.is_locked());
    }
  }
}

TEST_F(ThirdPartyTime, TimestampsAfterTheLastAnnounceDoNotMoveTheBound) {
  const auto& client = network.add_host(Role::kRadio, {0});
  network.run_for(kFirstLockTimeout);
  ASSERT_TRUE(client.is_locked());
  const OscillatorTime loss_time = server.read_clocks().oscillator;
  edit_response = [&](const InFlightPacket&, Message& message) {
    message.timestamp += (server.read_clocks().oscillator - loss_time) / 1'000'000;
    return message.type != MessageType::kAnnounce;
  };
  EXPECT_FALSE(network.run_until(
      [&] { return std::abs(client.get_error_ns()) > client.read_page().bound_ns; }, 10s));
  EXPECT_EQ(client.get_status().parents.at(0).oscillator_fault_count, 0);
}

TEST_F(ThirdPartyTime, LockSurvivesTheLossOfEveryOtherAnnounce) {
  const auto& client = network.add_host(Role::kRadio, {0});
  edit_response = [](const InFlightPacket&, const Message& message) {
    return message.type != MessageType::kAnnounce || message.sequence_id % 2 == 0;
  };
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(client, server, 120s));
}

TEST_F(ThirdPartyTime, LateAnnounceWithClass6DoesNotRenewTheLease) {
  const auto& client = network.add_host(Role::kRadio, {0});
  bool is_healthy = true;
  edit_response = [&](InFlightPacket& packet, Message& message) {
    if (message.type != MessageType::kAnnounce) return true;
    if (!is_healthy) message.grandmaster.quality.clock_class = kClassGrandmasterHoldover;
    if (message.sequence_id % 2 == 0) packet.delay += 1400ms;
    return true;
  };
  network.run_for(kRelockTimeout);
  ASSERT_TRUE(client.is_locked());
  is_healthy = false;
  network.run_for(500ms);
  EXPECT_FALSE(network.run_until(
      [&] {
        return client.get_status().parents.at(0).condition != SourceCondition::kReferenceLost;
      },
      2s));
}

TEST_F(ThirdPartyTime, OffsetThatRisesBeforeTheLeapFlagClearsCountsOnce) {
  constexpr ReferenceTime kMidnight{std::chrono::sys_days{2027y / 7 / 1}.time_since_epoch() + 37s};
  const auto& relay = network.add_host(Role::kRelay, {0});
  const auto& radio = network.add_host(Role::kRadio, {1});
  const OscillatorTime leap_time = server.read_clocks().oscillator + 100s;
  edit_response = [&](const InFlightPacket&, Message& message) {
    const Duration age = server.read_clocks().oscillator - leap_time;
    message.timestamp += kMidnight.time_since_epoch() - leap_time.time_since_epoch();
    message.grandmaster.time_properties = {.leap61 = age < 5s, .current_utc_offset_valid = true};
    if (age >= 0s) message.grandmaster.time_properties.current_utc_offset = 38;
    return true;
  };
  ASSERT_TRUE(network.wait_for_lock(radio, relay, kFirstLockTimeout));
  std::vector<std::int16_t> offsets_s{37};
  EXPECT_FALSE(network.run_until(
      [&] {
        const TimeProperties& properties = radio.record.value().time_properties;
        if (properties.current_utc_offset != offsets_s.back())
          offsets_s.push_back(properties.current_utc_offset);
        return !radio.is_locked() || !properties.current_utc_offset_valid;
      },
      200s));
  EXPECT_EQ(offsets_s, (std::vector<std::int16_t>{37, 38}));
}

TEST_F(ThirdPartyTime, LeapFlagInJanuaryIsNeverPublished) {
  edit_response = make_shifted_parent(0s, {.leap61 = true, .current_utc_offset_valid = true});
  const auto& client = network.add_host(Role::kRadio, {0});
  EXPECT_FALSE(network.run_until(
      [&] { return client.is_locked() && client.record.value().time_properties.leap61; },
      kRelockTimeout));
  EXPECT_TRUE(client.is_locked());
}

TEST_F(ThirdPartyTime, TwoParentsOutvoteTheUtcOffsetOfTheActiveOne) {
  network.add_host(Role::kGrandmaster);
  network.add_host(Role::kGrandmaster);
  const auto& client = network.add_host(Role::kRelay, {0, 1, 2});
  for (const std::int16_t wrong_offset_s : std::array<std::int16_t, 2>{51, 38}) {
    network.message_filter = [=](const InFlightPacket& packet, Message& message) {
      message.session.reset();
      TimeProperties& properties = message.grandmaster.time_properties;
      properties.current_utc_offset_valid = properties.time_traceable = true;
      if (packet.source == make_endpoint(0)) properties.current_utc_offset = wrong_offset_s;
      return true;
    };
    network.run_for(kFirstLockTimeout);
    ASSERT_TRUE(network.holds_lock(client, server));
    EXPECT_EQ(client.record.value().time_properties.current_utc_offset, 37);
    EXPECT_TRUE(client.record.value().time_properties.current_utc_offset_valid);
  }
}

/// A grandmaster whose clock keeps UTC, so that its TAI depends on the reported offset.
class ReferenceOffset : public testing::Test {
 protected:
  void report_offset(std::int16_t utc_offset_s, Duration duration) {
    grandmaster.has_reference = false;
    grandmaster.node->set_reference_lease(
        grandmaster.read_clocks(),
        {duration + 1min,
         (utc_offset_s - 37) * 1s,
         {.current_utc_offset = utc_offset_s, .current_utc_offset_valid = true}});
    network.run_for(duration);
  }

  MessageNetwork network{ExchangeMode::kShort};
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& relay = network.add_host(Role::kRelay, {0});
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {1});
};

TEST_F(ReferenceOffset, ImpossibleOffsetsAfterAColdBootAreNeverServed) {
  for (const std::int16_t utc_offset_s : std::array<std::int16_t, 2>{51, 18}) {
    report_offset(utc_offset_s, kRelockTimeout);
    EXPECT_STREQ(to_string(grandmaster.get_status().reason), "impossible_date");
    EXPECT_EQ(radio.read_page().state, ClockState::kFreeRunning);
  }
  report_offset(37, kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(radio, relay));
}

TEST_F(ReferenceOffset, CorrectionOfAPossibleOffsetWithdrawsTheTime) {
  report_offset(38, kFirstLockTimeout);
  ASSERT_TRUE(radio.is_locked());
  report_offset(37, 2s);
  EXPECT_TRUE(grandmaster.is_locked());
  for (const auto* host : {&grandmaster, &relay, &radio}) {
    EXPECT_LE(std::abs(host->get_error_ns()), host->read_page().bound_ns) << host->index;
  }
  // A step saves 10,000 s of slewing.
  for (auto* host : {&relay, &radio}) {
    host->node->clear_evidence();
    host->node->reset_clock(host->read_clocks());
    report_offset(37, kRelockTimeout);
  }
  EXPECT_TRUE(network.holds_lock(radio, relay));
}

}  // namespace
}  // namespace synctree::test
