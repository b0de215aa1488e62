#include "peer_probe.hpp"

#include <boost/asio/io_context.hpp>

namespace audit {
namespace {

// Limits the all-pairs traffic. The reference host gets a request in every round.
constexpr std::uint64_t kRoundsPerRequest = 4;

}  // namespace

PeerProbe::PeerProbe(boost::asio::io_context& context, PageSet& pages,
                     std::vector<Udp::endpoint> endpoints, std::uint32_t host_index,
                     const std::filesystem::path& output_path)
    : pages_(pages),
      endpoints_(std::move(endpoints)),
      host_index_(host_index),
      socket_(context, endpoints_.at(host_index)),
      arrivals_(output_path) {
  socket_.non_blocking(true);
  receive_message();
}

void PeerProbe::send_requests(std::uint64_t round_index) {
  arrivals_.flush_records();
  // The reference host is last, so that no other send delays the arrival of its reply.
  for (std::size_t peer_index = endpoints_.size(); peer_index-- > 0;) {
    if (peer_index == 0 || (round_index + peer_index) % kRoundsPerRequest == 0) {
      send_message(peer_index, read_clock_ns(CLOCK_MONOTONIC_RAW), /*is_reply=*/false);
    }
  }
}

void PeerProbe::receive_message() {
  socket_.async_receive(boost::asio::buffer(&incoming_, sizeof incoming_),
                        [this](boost::system::error_code error, std::size_t size) {
                          if (!error && size == sizeof incoming_) handle_message();
                          receive_message();
                        });
}

void PeerProbe::handle_message() {
  if (incoming_.host_index >= endpoints_.size()) return;
  arrivals_.append_record({incoming_, pages_.read_next_page()});
  if (incoming_.is_reply == 0) {
    send_message(incoming_.host_index, incoming_.request_ns, /*is_reply=*/true);
  }
}

void PeerProbe::send_message(std::size_t peer_index, std::int64_t request_ns, bool is_reply) {
  const Message message{.sent = pages_.read_next_page(),
                        .request_ns = request_ns,
                        .system_ns = read_clock_ns(CLOCK_REALTIME),
                        .host_index = host_index_,
                        .is_reply = is_reply};
  boost::system::error_code ignored_error;  // A failed send is recorded as a missing reply.
  socket_.send_to(boost::asio::buffer(&message, sizeof message), endpoints_[peer_index], 0,
                  ignored_error);
}

}  // namespace audit
