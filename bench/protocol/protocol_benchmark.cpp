// The CPU time and memory of the codec and the server, without sockets.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include <random>

#include "ptp/responder/server.hpp"
#include "tests/wire/sample_link_keys.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

void measure_encoding(benchmark::State& state, const std::string& name) {
  const Message message = make_messages().at(name);
  MessageBuffer buffer;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(encode_message(message, buffer));
  }
}

void measure_decoding(benchmark::State& state, const std::string& name) {
  const Bytes bytes = encode_bytes(make_messages().at(name));
  for ([[maybe_unused]] auto iteration : state) {
    Message message;
    if (!decode_message(bytes, message)) throw std::logic_error("the sample is malformed");
    benchmark::DoNotOptimize(&message);
  }
}

std::size_t get_heap_size() {
  const auto usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

/// Selects link keys. The lower IDs are the shared keys of `make_authentication`.
constexpr std::uint32_t kLinkKeyId = 5;
constexpr std::size_t kBatchSize = 32;

/// A server whose clients hold short-exchange grants. Key 0 disables authentication.
class LoadedServer {
 public:
  LoadedServer(std::uint32_t client_count, std::uint32_t key_id)
      : port_(make_port_config(client_count + 1, key_id, true), sink_, 1),
        server_({.max_clients = client_count,
                 .allowed_networks = {{.prefix_length = 0}},
                 .max_reply_dither = {}},
                port_, 1) {
    server_.set_snapshot({.serving = true, .status = make_status()});
    for (std::uint32_t index = 1; index <= client_count; ++index) {
      clients_.push_back(
          {make_endpoint(index),
           std::make_unique<MessagePort>(make_port_config(index, key_id, false), sink_, index)});
      // The client receives the challenge, if there is one, outside the measured allocations.
      clients_.back().port->send_message({}, {.type = MessageType::kDelayReq});
      deliver_packet(make_endpoint(index), Bytes(sink_.payload));
      Message challenge;
      std::ignore = clients_.back().port->receive_message({.payload = sink_.payload}, challenge);
    }
    const std::size_t initial_heap_size = get_heap_size();
    for (const Client& client : clients_) {
      client.port->send_message({}, make_signaling(NegotiationAction::kRequest,
                                                   SessionTlv{.short_exchange = true}, -4, 1000));
      deliver_packet(client.endpoint, Bytes(sink_.payload));
    }
    table_size_ = get_heap_size() - initial_heap_size;
    std::shuffle(clients_.begin(), clients_.end(), std::mt19937(1));
  }

  void prepare_requests() {
    now_.monotonic += 4ms;
    ++sequence_id_;
    for (Client& client : clients_) {
      client.port->send_message({}, {.type = MessageType::kDelayReq, .sequence_id = sequence_id_});
      client.request = sink_.payload;
    }
  }

  void serve_requests() {
    for (std::size_t index = 0; index < clients_.size(); ++index) {
      if (index % kBatchSize == 0) prefetch_batch(index);
      const Client& client = clients_[index];
      deliver_packet(client.endpoint, client.request);
      if (sink_.token == 0) throw std::logic_error("a request got no stamped reply");
      server_.handle_timestamp(std::exchange(sink_.token, 0), now_.oscillator);
    }
  }

  [[nodiscard]] std::size_t get_table_size() const { return table_size_; }

 private:
  struct Client {
    Endpoint endpoint;
    std::unique_ptr<MessagePort> port;
    Bytes request;
  };

  static PortConfig make_port_config(ClockIdentity identity, std::uint32_t key_id, bool is_server) {
    PortConfig config{.identity = identity};
    if (key_id == kLinkKeyId) {
      const LinkKey key{.key_id = key_id, .server_secret = Bytes(32, 1)};
      const IpAddress address = make_endpoint(static_cast<std::uint32_t>(identity)).address;
      config.authentication = make_link_authentication(
          {{is_server ? key
                      : LinkKey{.key_id = key_id,
                                .peer_secrets = {{{}, derive_client_secret(key, address)}}}}});
    } else if (key_id != 0) {
      config.authentication = make_authentication(key_id);
      auto& keys = config.authentication->association.keys;
      keys = {keys.at(key_id - 1)};
    }
    return config;
  }

  /// As the transport does for each batch that it receives.
  void prefetch_batch(std::size_t first_index) const {
    std::array<Endpoint, kBatchSize> sources;
    const std::size_t count = std::min(kBatchSize, clients_.size() - first_index);
    for (std::size_t index = 0; index < count; ++index)
      sources[index] = clients_[first_index + index].endpoint;
    server_.prefetch_clients(std::span(sources).first(count));
  }

  void deliver_packet(const Endpoint& source, const Bytes& payload) {
    const IncomingPacket packet{source, Channel::kEvent, payload, now_.oscillator};
    Message message;
    if (port_.receive_message(packet, message)) server_.handle_message(now_, packet, message);
  }

  LastPacketSink sink_;
  MessagePort port_;
  Server server_;
  std::vector<Client> clients_;
  Instant now_;
  std::uint16_t sequence_id_ = 0;
  std::size_t table_size_ = 0;
};

void measure_short_exchange(benchmark::State& state) {
  const auto client_count = static_cast<std::uint32_t>(state.range(0));
  LoadedServer server(client_count, static_cast<std::uint32_t>(state.range(1)));
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    server.prepare_requests();
    state.ResumeTiming();
    server.serve_requests();
  }
  using benchmark::Counter;
  state.counters["exchange_time"] =
      Counter(client_count, Counter::kIsIterationInvariantRate | Counter::kInvert);
  state.counters["bytes_per_client"] = static_cast<double>(server.get_table_size()) / client_count;
}

BENCHMARK_CAPTURE(measure_encoding, delay_req, "delay_req");
BENCHMARK_CAPTURE(measure_decoding, delay_req, "delay_req");
BENCHMARK_CAPTURE(measure_encoding, short_reply, "short_reply");
BENCHMARK_CAPTURE(measure_decoding, short_reply, "short_reply");
BENCHMARK(measure_short_exchange)
    ->ArgNames({"clients", "key_id"})
    ->ArgsProduct({{4096}, {0, 1, 2, 3, 4, kLinkKeyId}})
    ->ArgsProduct({{30'000}, {0, 1, kLinkKeyId}})
    ->Iterations(100);

}  // namespace
}  // namespace synctree::samples
