#include "ntp_client.hpp"

#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <utility>

namespace synctree::bench {
namespace {

// No leap second, version 4, and the mode.
constexpr std::uint8_t kClientHeader = 0x23;
constexpr std::uint8_t kServerHeader = 0x24;
constexpr int kFractionBitCount = 32;
constexpr std::chrono::seconds kUnixEpoch{2'208'988'800};
// A response repeats the request's receive timestamp if it is interleaved, and otherwise its
// transmit timestamp. Each has the round as its seconds, and one of these as its fraction.
constexpr std::uint32_t kInterleavedTag = 1;
constexpr std::uint32_t kBasicTag = 2;

struct NtpPacket {
  std::uint8_t header;
  std::array<std::uint8_t, 23> server_state;
  boost::endian::big_uint64_t origin_timestamp;
  boost::endian::big_uint64_t receive_timestamp;
  boost::endian::big_uint64_t transmit_timestamp;
};

Duration to_unix_time(std::uint64_t timestamp) {
  // Unsigned arithmetic continues past the end of NTP's first era.
  const auto seconds =
      static_cast<std::uint32_t>((timestamp >> kFractionBitCount) - kUnixEpoch.count());
  return std::chrono::seconds{seconds} +
         Duration{(timestamp & UINT32_MAX) * std::nano::den >> kFractionBitCount};
}

}  // namespace

void NtpClient::start_round(int round, Duration now) {
  requests_[round % kWindowSize] = {now, newest_response_};
  const std::uint64_t seconds = static_cast<std::uint64_t>(round) << kFractionBitCount;
  const NtpPacket request{.header = kClientHeader,
                          .origin_timestamp = newest_response_.server_receive_timestamp,
                          .receive_timestamp = seconds | kInterleavedTag,
                          .transmit_timestamp = seconds | kBasicTag};
  sink_.send_packet({context_.config.server, Channel::kEvent,
                     std::bit_cast<std::array<std::uint8_t, sizeof(request)>>(request)});
}

void NtpClient::handle_packet(const IncomingPacket& packet, Duration receive_time) {
  if (!handle_response(packet.payload, receive_time)) ++context_.result.invalid_reply_count;
}

bool NtpClient::handle_response(std::span<const std::uint8_t> payload, Duration receive_time) {
  NtpPacket response{};
  if (payload.size() != sizeof(response)) return false;
  std::memcpy(&response, payload.data(), sizeof(response));
  const auto round = static_cast<std::uint32_t>(response.origin_timestamp >> kFractionBitCount);
  const auto& [send_time, previous] = requests_[round % kWindowSize];
  if (response.header != kServerHeader ||
      !is_causal(send_time, to_unix_time(response.receive_timestamp), receive_time)) {
    return false;
  }
  newest_response_ = {round, response.receive_timestamp, receive_time};
  if (context_.config.is_measured(round)) context_.result.add_latency(receive_time - send_time);
  if ((response.origin_timestamp & UINT32_MAX) != kInterleavedTag) return true;

  const Duration transmit_time = to_unix_time(response.transmit_timestamp);
  if (!is_causal(to_unix_time(previous.server_receive_timestamp), transmit_time,
                 previous.receive_time)) {
    return false;
  }
  if (std::exchange(completed_round_, previous.round) != previous.round &&
      context_.config.is_measured(previous.round)) {
    ++exchange_count_;
    context_.result.add_sync_delay(previous.receive_time - transmit_time);
  }
  return true;
}

}  // namespace synctree::bench
