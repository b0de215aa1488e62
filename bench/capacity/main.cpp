// synctree-load: offers PTP or NTP load to a server on this machine, and prints one JSON result.
#include <CLI/CLI.hpp>
#include <boost/endian/conversion.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "core/text_format.hpp"
#include "daemon/config/command_line.hpp"
#include "daemon/config/sa_file.hpp"
#include "linux/udp/socket_address.hpp"
#include "load_worker.hpp"
#include "ptp/wire/link_keys.hpp"
#include "util/quantile.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree::bench {
namespace {

nlohmann::json summarize_result(const LoadConfig& config, const LoadResult& result) {
  const double round_count = config.get_measured_round_count();
  const bool has_grants = result.granted_count > 0;
  return {{"granted_count", result.granted_count},
          {"denial_count", result.denial_count},
          {"cancelled_count", result.cancelled_count},
          {"invalid_reply_count", result.invalid_reply_count},
          {"flood_request_count", result.flood_request_count},
          {"exchange_ratio",
           has_grants ? result.exchange_count / round_count / result.granted_count : 0},
          {"min_client_ratio", has_grants ? result.min_client_exchange_count / round_count : 0},
          {"generator_cores", result.cpu_time_s / (config.warmup_s + config.duration_s)},
          {"max_schedule_lag_s", result.max_schedule_lag_s},
          {"sync_delay_p1_us", compute_quantile(result.sync_delays_us, 0.01)},
          {"sync_delay_p50_us", compute_quantile(result.sync_delays_us, 0.5)},
          {"sync_delay_p99_us", compute_quantile(result.sync_delays_us, 0.99)},
          {"latency_p50_ms", compute_quantile(result.latencies_ms, 0.5)},
          {"latency_p99_ms", compute_quantile(result.latencies_ms, 0.99)},
          {"latency_p999_ms", compute_quantile(result.latencies_ms, 0.999)}};
}

AuthenticationConfig load_authentication(const std::string& path) {
  constexpr std::size_t kMaxFileSize = 1 << 20;
  const SecurityAssociation association =
      parse_sa_file(read_input_file(path, kMaxFileSize), path).at(0);
  return {association, association.link_keys ? association.link_keys->active_key_id
                                             : association.keys.at(0).key_id};
}

int run_command(int argc, char** argv) {
  LoadConfig config;
  std::string server_address;
  std::string first_address;
  CLI::App app(
      "Offers PTP or NTP load, up to 16 exchanges per second and client, and checks every reply.");
  app.add_option("--server", server_address, "Server address")->required()->check(CLI::ValidIPV4);
  app.add_option("--first-address", first_address, "First client address, in a local route")
      ->required()
      ->check(CLI::ValidIPV4);
  app.add_option("--clients", config.client_count, "Client count")
      ->required()
      ->check(CLI::Range(1, 500'000));
  app.add_option("--standby-clients", config.standby_count,
                 "Clients that are standby during the warm-up");
  app.add_option("--flood-rate-hz", config.flood_rate_hz, "Further grant requests per second");
  const std::map<std::string, Protocol> protocols{{"standard", Protocol::kStandardExchange},
                                                  {"short", Protocol::kShortExchange},
                                                  {"sptp", Protocol::kSptp},
                                                  {"ntp", Protocol::kInterleavedNtp}};
  app.add_option_function<std::string>(
         "--protocol", [&](const std::string& name) { config.protocol = protocols.at(name); },
         "The clients' exchange, on port 319; standard by default")
      ->check(CLI::IsMember(protocols));
  app.add_flag("--random-intervals", config.random_intervals, "Draw a new phase for each request");
  app.add_option("--threads", config.thread_count, "Thread count")->check(CLI::Range(1, 256));
  app.add_option("--warmup-s", config.warmup_s, "Unmeasured seconds")->check(CLI::Range(2, 60));
  app.add_option("--duration-s", config.duration_s, "Measured seconds")->check(CLI::Range(1, 3600));
  app.add_option("--seed", config.seed, "Seed of the clients' phases");
  app.add_option_function<std::string>(
      "--sa-file",
      [&](const std::string& path) { config.port.authentication = load_authentication(path); },
      "Sign messages with the first key of this file, or with the keys that its server derives");
  app.callback([&] {
    config.server.address = parse_address(server_address).value();
    config.first_address = boost::endian::load_big_u32(
        &parse_address(first_address).value()[kIpv4MappedPrefix.size()]);
    std::cout << summarize_result(config, generate_load(config)) << '\n';
  });
  return run_command_line(app, argc, argv);
}

}  // namespace
}  // namespace synctree::bench

int main(int argc, char** argv) { return synctree::bench::run_command(argc, argv); }
