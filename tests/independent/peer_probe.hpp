// Exchanges readings with the readers of the other hosts. The arrivals show causality, which hosts
// can reach each other, and the offset of this host's clock from the reference host's.
#pragma once

// Boost 1.74 uses std::exchange without including its header.
// clang-format off
#include <utility>
#include <boost/asio/ip/udp.hpp>
// clang-format on

#include "page_set.hpp"

namespace audit {

using Udp = boost::asio::ip::udp;

class PeerProbe {
 public:
  /// `endpoints` has the reader of each host. The first is the reference host's.
  PeerProbe(boost::asio::io_context& context, PageSet& pages, std::vector<Udp::endpoint> endpoints,
            std::uint32_t host_index, const std::filesystem::path& output_path);

  void send_requests(std::uint64_t round_index);

 private:
  void receive_message();
  void handle_message();
  void send_message(std::size_t peer_index, std::int64_t request_ns, bool is_reply);

  PageSet& pages_;
  std::vector<Udp::endpoint> endpoints_;
  std::uint32_t host_index_;
  Udp::socket socket_;
  RecordFile<Arrival> arrivals_;
  Message incoming_;
};

}  // namespace audit
