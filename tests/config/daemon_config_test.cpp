#include "daemon/config/daemon_config.hpp"

#include <gmock/gmock.h>

#include "core/text_format.hpp"
#include "daemon/config/config_reload.hpp"
#include "daemon/config/lock_feasibility.hpp"

namespace synctree {
namespace {

const std::string kRadio = "role = 'radio'\nparent = [{address = '192.0.2.1'}]\n";
const std::string kRelay = "role = 'relay'\nparent = [{address = '192.0.2.1'}]\n";
const std::string kGrandmaster = "role = 'grandmaster'\nserver.allowed_networks = []\n";

DaemonConfig parse_text(const std::string& text) { return parse_config(text, "etc/a.toml"); }

TEST(DaemonConfig, DefaultsOpenNoListenerAndDeclareNoPathLimit) {
  const DaemonConfig config = parse_text(kRadio);
  EXPECT_FALSE(config.metrics_endpoint);
  EXPECT_TRUE(config.node.server.allowed_networks.empty());
  EXPECT_EQ(config.node.parents.at(0).path, PathLimits{});
  EXPECT_EQ(config.node.parents.at(0).name, "192.0.2.1:319");
  EXPECT_EQ(format_endpoint(*parse_text(kRadio + "metrics.port = 9319").metrics_endpoint),
            "127.0.0.1:9319");
}

TEST(DaemonConfig, HealthyHoldoverIsTheDefaultAndAtMostTheHoldoverBudget) {
  const std::string text =
      kGrandmaster + "[reference]\nsource = 'lease'\nhealthy_holdover_ns = 900\n";
  EXPECT_EQ(parse_text(text).node.holdover_budget_ns, 900);
  EXPECT_EQ(parse_text(text + "holdover_budget_ns = 1500").node.holdover_budget_ns, 1500);
  EXPECT_THAT([&] { parse_text(text + "holdover_budget_ns = 400"); },
              testing::ThrowsMessage<std::exception>(
                  testing::HasSubstr("must be at most holdover_budget_ns = 400, got 900")));
}

TEST(DaemonConfig, ReadsARelay) {
  const DaemonConfig config = parse_text(R"(
    role = "relay"
    clock_identity = "00:11:22:ff:fe:33:44:55"
    network = { interface = "eth0", timestamping = "hardware", port = 10319, event_dscp = 48 }
    oscillator.max_wander_ppb = 0.5
    server.allowed_networks = ["198.51.100.0/24", "2001:db8::/32", "192.0.2.9"]
    paths = { clock_page = "page", control_socket = "/tmp/control" }
    [[parent]]
    address = "2001:db8::1"
    max_asymmetry_ns = 40
    min_round_trip_ns = 9000
    floor_window_s = 600
    max_round_trip_change_ns = 450
    max_correction_error_ppm = 4.6
    delay_asymmetry_ns = -7
    third_party = { max_error_ns = 300, max_wander_ppb = 9 })");
  EXPECT_EQ(format_identity(config.node.port.identity), "001122.fffe.334455");
  EXPECT_EQ(config.node.rate_hz, 32);
  EXPECT_EQ(config.node.oscillator.max_wander_ppb, 0.5);
  EXPECT_EQ(config.runtime.timestamp_mode, TimestampMode::kHardware);
  EXPECT_EQ(config.runtime.event_dscp, 48);
  EXPECT_EQ(config.runtime.page_path, "etc/page");
  EXPECT_EQ(config.control_socket_path, "/tmp/control");
  EXPECT_THAT(config.node.server.allowed_networks,
              testing::ElementsAre(IpNetwork{*parse_address("198.51.100.0"), 120},
                                   IpNetwork{*parse_address("2001:db8::"), 32},
                                   IpNetwork{*parse_address("::ffff:192.0.2.9"), 128}));
  const ParentConfig& parent = config.node.parents.at(0);
  EXPECT_EQ(parent.name, "[2001:db8::1]:319");
  EXPECT_EQ(parent.path, (PathLimits{40, 9000, 600, 4.6, std::nullopt, 450}));
  EXPECT_EQ(parent.delay_asymmetry_ns, -7);
  EXPECT_EQ(parent.third_party.max_error_ns, 300);
  EXPECT_EQ(parent.third_party.clock.max_wander_ppb, 9);
}

TEST(DaemonConfig, ConvertsATaiOffsetToATimescale) {
  for (const auto& [text, expected] : {std::pair{"timescale = 'gps'", kGpsTimescale},
                                       {"timescale = 'utc'", kUtcTimescale},
                                       {"tai_offset_s = 0", kTaiTimescale},
                                       {"tai_offset_s = 33", 33},
                                       {"tai_offset_s = 38", kUtcTimescale}}) {
    const DaemonConfig config =
        parse_text(std::string("role = 'radio'\n[[parent]]\naddress = '::1'\nthird_party.") + text);
    EXPECT_EQ(config.node.parents.at(0).third_party.tai_offset_s, expected) << text;
  }
}

TEST(DaemonConfig, DefaultIdentityIsStableAndDependsOnThePort) {
  const ClockIdentity identity = parse_text(kRadio).node.port.identity;
  EXPECT_EQ(parse_text(kRadio + "rate_hz = 8").node.port.identity, identity);
  EXPECT_NE(parse_text(kRadio + "network.port = 321").node.port.identity, identity);
}

TEST(DaemonConfig, ErrorsNameTheLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "1: role is required"},
      {"role = 'radio'\n[[parent]]\naddress = '::1'\nthird_party = {timescale = 'tai', "
       "tai_offset_s = 0}",
       "4: parent[0].third_party.tai_offset_s cannot be combined"},
      {kGrandmaster + "network = {interface = 'eth0', timestamping = 'hardware'}\n"
                      "reference = {source = 'lease', timescale = 'utc'}",
       "4: reference.timescale must be"},
      {"role = 'radio'", "1: parent must have 1 to 16"},
      {"role = 'radio'\n[[parent]]\naddress = 'abcd'", "3: parent[0].address must be a numeric"},
      {"role = 'radio'\nparent = [{address = '::1'},\n{address = '0::1'}]",
       "3: parent[1].address duplicates parent[0]"},
      {"role = 'radio'\nparent = [{address = '224.0.1.129'}]",
       "2: parent[0].address must be a unicast address"},
      {"role = 'radio'\nparent = [{address = 'ff0e::181'}]",
       "2: parent[0].address must be a unicast address"},
      {"role = 'radio'\nparent = [{address = '0.0.0.0'}]",
       "2: parent[0].address must be a unicast address"},
      {"role = 'radio'\nparent = [{address = '::1', max_asymmetry_ns = 40}]",
       "2: parent[0].max_asymmetry_ns requires min_round_trip_ns or floor_window_s"},
      {"role = 'radio'\nparent = [{address = '::1', floor_window_s = 9, cooling_allowance_ns = 9}]",
       "2: parent[0].cooling_allowance_ns requires min_round_trip_ns and floor_window_s"},
      {kRadio + "network.address = '::1'", "2: parent[0].address must have the IP version"},
      {kRadio + "network.address = '192.0.2.1'", "2: parent[0].address and port are this node's"},
      {kRadio + "rate = 1", "3: unknown key rate"},
      {kRadio + "rate_hz = 0", "3: rate_hz must be >= 1, got 0"},
      {kRadio + "accepted_clock_classes = [7]", "3: accepted_clock_classes must include 6"},
      {kRadio + "accepted_clock_classes = [6, 256]", "3: accepted_clock_classes[1] must be <= 255"},
      {kRadio + "clock_identity = '12'", "3: clock_identity must be 16 hexadecimal digits"},
      {kRadio + "network.port = 65535", "3: network.port must be <= 65534"},
      {kRadio + "network.timestamping = 'hardware'", "3: network.interface is required"},
      {"role = 'radio'\nparent = [{address = 'fe80::1'}]", "2: parent[0].interface is required"},
      {"role = 'radio'\nparent = [{address = 'fd00::1', interface = 'eth1'}]\n"
       "network.address = 'fd00::2'",
       "2: parent[0].interface cannot be enforced"},
      {kRadio + "server.max_clients = 1", "3: server is not allowed"},
      {kRadio + "paths.state_file = 'a.toml'", "3: paths.state_file must be a file of its own"},
      {kRadio + "paths.state_file = '/proc/self/cwd/etc/a.toml'",
       "3: paths.state_file must be a file"},
      {kRadio + "network.address = '224.0.1.129'", "3: network.address must not be a multicast"},
      {kRadio + "paths.control_socket = '" + std::string(200, 'x') + "'",
       "3: paths.control_socket must be at most 107 bytes"},
      {kRelay, "1: server.allowed_networks is required"},
      {kRelay + "server = {allowed_networks = [], fast_path = true}",
       "3: server.fast_path requires network.interface"},
      {kRelay + "server.allowed_networks = ['10.0.0.0/33']", "3: server.allowed_networks[0] must"},
      {kRelay + "server.allowed_networks = ['100.64.0.0/2']",
       R"(3: server.allowed_networks[0] must have no host bits set, got "100.64.0.0/2", a prefix )"
       "that starts at 64.0.0.0"},
      {kRelay + "server.allowed_networks = ['::/0', '0.0.0.0/0', '2001:db8::1/127']",
       "3: server.allowed_networks[2] must have no host bits set"},
      {kRelay + "server.allowed_networks = ['::ffff:10.0.0.0/8']",
       "3: server.allowed_networks[0] must have no host bits set"},
      {kGrandmaster, "1: reference.source is required"},
      {kGrandmaster + "reference.source = 'kernel'", "3: reference.max_error_ns is required"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT(
        [&] { parse_text(test_case.first); },
        testing::ThrowsMessage<InputError>(testing::StartsWith("etc/a.toml:" + test_case.second)));
  }
}

TEST(DaemonConfig, EachClockPageHasItsOwnDefaultStateFile) {
  EXPECT_EQ(parse_text(kRadio).state_file_path, "/var/lib/synctree/state.json");
  EXPECT_EQ(parse_text(kRadio + "paths.clock_page = 'page'").state_file_path, "etc/page.state");
}

TEST(LockFeasibility, NamesTheLimitThatExceedsTheBudget) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {kRadio + "phase_budget_ns = 400", "network.max_timestamp_error_ns (500)"},
      {"role = 'radio'\nparent = [{address = '::1', third_party.max_error_ns = 4600}]",
       "parent[0].third_party.max_error_ns (4600)"},
      {kGrandmaster + "reference = {source = 'lease', max_error_ns = 5000}",
       "reference.max_error_ns (5000)"},
      {kGrandmaster + "reference = {source = 'kernel', max_error_ns = 1000}", "the kernel's"}};
  for (const auto& [text, expected_cause] : cases) {
    EXPECT_THAT(check_lock_feasibility(parse_text(text)).error,
                testing::Optional(testing::HasSubstr(expected_cause)));
  }
}

TEST(LockFeasibility, OnlyWarnsWhileAnotherParentCanGiveALock) {
  const LockFeasibility result = check_lock_feasibility(parse_text(R"(
    role = "radio"
    parent = [{address = "::1", max_asymmetry_ns = 9000, min_round_trip_ns = 90000},
              {address = "::2", max_asymmetry_ns = 100, min_round_trip_ns = 90000}])"));
  EXPECT_EQ(result.error, std::nullopt);
  EXPECT_THAT(result.warnings, testing::ElementsAre(testing::HasSubstr("lock to parent[0]")));
}

TEST(DaemonConfig, NamesTheChangeThatNeedsARestart) {
  const auto reload_with = [](const std::string& line) {
    return prepare_reload(parse_text(kRadio), parse_text(kRadio + line), "a.toml");
  };
  EXPECT_EQ(reload_with("phase_budget_ns = 1500").node.phase_budget_ns, 1500);
  EXPECT_EQ(reload_with("limits_edit_time_ms = 1799586000123").node.limits_edit_time_ms,
            1'799'586'000'123);
  for (const std::string key : {"domain", "network.port", "oscillator.max_wander_ppb"}) {
    EXPECT_THAT(
        [&] { reload_with(key + " = 1"); },
        testing::ThrowsMessage<InputError>("a.toml: a change of " + key + " requires a restart"));
  }
}

TEST(DaemonConfig, GrandmasterOnTheSystemClockCannotFeedChronyd) {
  const std::string text = kGrandmaster + "output.chrony_socket = 'chrony'\n";
  EXPECT_THROW(parse_text(text + "reference = {source = 'kernel', max_error_ns = 3e6}"),
               InputError);
  EXPECT_THROW(parse_text(text + "reference.source = 'lease'"), InputError);
  EXPECT_NO_THROW(parse_text(
      text +
      "reference.source = 'lease'\nnetwork = {interface = 'eth0', timestamping = 'hardware'}"));
}

}  // namespace
}  // namespace synctree
