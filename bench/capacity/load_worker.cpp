#include "load_worker.hpp"

#include <deque>
#include <future>
#include <random>
#include <thread>

#include "linux/phc/realtime_converter.hpp"
#include "linux/posix_clock.hpp"
#include "load_sockets.hpp"
#include "ntp_client.hpp"
#include "ptp/wire/link_key_table.hpp"
#include "ptp_client.hpp"
#include "sptp_client.hpp"

namespace synctree::bench {
namespace {

constexpr Duration kPollInterval = 200us;
// Further rounds collect the replies and transmit timestamps of the last measured round.
constexpr int kTrailingRoundCount = 10;
constexpr std::uint32_t kFloodAddressCount = 1U << 18;
constexpr ClockIdentity kFirstIdentity = 0x0A00'00FF'FE00'0000;

/// Returns the keys of the client at `client_index`, which the server derives from `server_keys`.
std::shared_ptr<const LinkKeys> derive_client_keys(
    const LoadConfig& config, const std::shared_ptr<const LinkKeys>& server_keys,
    std::uint32_t client_index) {
  const LinkKey& server_key = server_keys->keys.at(0);
  const DerivedSecret secret = LinkKeyTable(server_keys, server_key)
                                   .derive_client_secret(config.get_client_address(client_index));
  const LinkKey key{.key_id = server_key.key_id,
                    .peer_secrets = {{config.server.address, {secret.begin(), secret.end()}}}};
  return std::make_shared<LinkKeys>(LinkKeys{.keys = {key}});
}

PortConfig make_port_config(const LoadConfig& config, std::uint32_t client_index) {
  PortConfig port_config = config.port;
  port_config.identity = kFirstIdentity + client_index;
  if (port_config.authentication) {
    auto& keys = port_config.authentication->association.link_keys;
    if (keys) keys = derive_client_keys(config, keys, client_index);
  }
  return port_config;
}

class LoadWorker {
 public:
  LoadWorker(const LoadConfig& config, std::uint32_t thread_index)
      : context_{config},
        sockets_(config, thread_index),
        flood_port_(make_port_config(config, config.client_count), sockets_),
        random_(config.seed * config.thread_count + thread_index) {
    for (auto index = thread_index; index < config.client_count; index += config.thread_count) {
      clients_.push_back(create_client(index));
      schedule_.emplace_back(0, index);
    }
    draw_phases();
    const std::size_t sample_count = clients_.size() * config.get_measured_round_count();
    context_.result.latencies_ms.reserve(sample_count);
    context_.result.sync_delays_us.reserve(sample_count + clients_.size());
  }

  LoadResult run_clients(Duration start_time) {
    const LoadConfig& config = context_.config;
    const int round_count =
        config.get_first_measured_round() + config.get_measured_round_count() + kTrailingRoundCount;
    context_.start_time = start_time;
    const LoadSockets::PacketCallback callback = std::bind_front(&LoadWorker::handle_packet, this);
    while (!schedule_.empty() && round_ < round_count) {
      const CrossTimestamp now = read_cross_timestamp();
      context_.raw_offset = now.raw_time.time_since_epoch() - now.realtime;
      const bool has_backlog = start_due_exchanges(now.realtime) || send_flood(now.realtime);
      for (const Channel channel : {Channel::kEvent, Channel::kGeneral})
        sockets_.flush_packets(channel);
      for (const Channel channel : {Channel::kEvent, Channel::kGeneral})
        sockets_.receive_packets(channel, callback);
      if (!has_backlog) std::this_thread::sleep_for(kPollInterval);
    }
    for (const auto& client : clients_) client->add_to_result();
    return std::move(context_.result);
  }

 private:
  std::unique_ptr<LoadClient> create_client(std::uint32_t index) {
    const LoadConfig& config = context_.config;
    const PortConfig port_config = make_port_config(config, index);
    switch (config.protocol) {
      case Protocol::kInterleavedNtp:
        return std::make_unique<NtpClient>(context_, sockets_);
      case Protocol::kSptp:
        return std::make_unique<SptpClient>(context_, port_config.identity, sockets_);
      default:
        return std::make_unique<PtpClient>(context_, port_config, sockets_,
                                           index < config.standby_count);
    }
  }

  void draw_phases() {
    std::uniform_int_distribution<std::int64_t> phase_ns(0, kRoundDuration.count() - 1);
    for (auto& [phase, client_index] : schedule_) phase = Duration{phase_ns(random_)};
    std::ranges::sort(schedule_);
  }

  /// Starts at most one batch. Returns true if more may be due.
  bool start_due_exchanges(Duration now) {
    for (std::size_t count = 0; count < kBatchCapacity; ++count) {
      const auto [phase, client_index] = schedule_[schedule_index_];
      const double lag_s =
          to_seconds(now - (context_.start_time + round_ * kRoundDuration + phase));
      if (lag_s < 0) return false;
      context_.result.max_schedule_lag_s = std::max(context_.result.max_schedule_lag_s, lag_s);
      sockets_.select_client(client_index);
      get_client(client_index).start_round(round_, now);
      schedule_index_ = (schedule_index_ + 1) % schedule_.size();
      if (schedule_index_ != 0) continue;
      ++round_;
      if (context_.config.random_intervals) draw_phases();
    }
    return true;
  }

  /// Sends at most one batch. Returns true if more may be due.
  bool send_flood(Duration now) {
    const LoadConfig& config = context_.config;
    const double elapsed_s = to_seconds(now - context_.start_time) - config.warmup_s;
    const double due_count = elapsed_s * config.flood_rate_hz / config.thread_count;
    for (std::size_t count = 0; count < kBatchCapacity; ++count) {
      if (context_.result.flood_request_count >= due_count) return false;
      ++context_.result.flood_request_count;
      sockets_.select_client(config.client_count + random_() % kFloodAddressCount);
      flood_port_.send_message(config.server,
                               make_grant_request(config.uses_short_exchange(), false));
    }
    return true;
  }

  void handle_packet(std::uint32_t client_index, const IncomingPacket& packet,
                     Duration receive_time) {
    if (client_index >= context_.config.client_count) return;  // An answer to the flood.
    get_client(client_index).handle_packet(packet, receive_time);
  }

  LoadClient& get_client(std::uint32_t client_index) {
    return *clients_[client_index / context_.config.thread_count];
  }

  LoadContext context_;
  LoadSockets sockets_;
  MessagePort flood_port_;
  std::mt19937_64 random_;
  std::vector<std::unique_ptr<LoadClient>> clients_;
  std::vector<std::pair<Duration, std::uint32_t>> schedule_;  ///< Phase and client index.
  std::size_t schedule_index_ = 0;
  int round_ = 0;
};

}  // namespace

LoadResult generate_load(const LoadConfig& config) {
  std::deque<LoadWorker> workers;
  for (std::uint32_t index = 0; index < config.thread_count; ++index)
    workers.emplace_back(config, index);
  const Duration start_time = read_clock(CLOCK_REALTIME);
  std::vector<std::future<LoadResult>> results;
  results.reserve(workers.size());
  for (LoadWorker& worker : workers) {
    results.push_back(
        std::async(std::launch::async, &LoadWorker::run_clients, &worker, start_time));
  }
  LoadResult total;
  for (auto& result : results) total.merge_result(result.get());
  total.cpu_time_s = to_seconds(read_clock(CLOCK_PROCESS_CPUTIME_ID));
  return total;
}

}  // namespace synctree::bench
