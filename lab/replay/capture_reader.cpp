#include "lab/replay/capture_reader.hpp"

#include <fmt/format.h>
#include <linux/if_ether.h>
#include <pcap/pcap.h>
#include <pcap/sll.h>

#include <algorithm>
#include <memory>

#include "core/text_format.hpp"
#include "lab/replay/captured_frame.hpp"
#include "ptp/session/exchange_matcher.hpp"
#include "ptp/wire/codec.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

using Capture = std::unique_ptr<pcap_t, decltype(&pcap_close)>;

/// Two seconds of requests at the highest rate of the profile.
constexpr std::size_t kPendingRequestCount = 256;

/// Identifies the sender and receiver of event messages.
struct Flow {
  PortIdentity port;
  std::uint8_t domain = 0;
  IpAddress source{};
  IpAddress destination{};

  friend bool operator==(const Flow&, const Flow&) = default;
};

std::string format_flow(const Flow& flow) {
  std::string port = fmt::format("{}-{} in domain {}", format_identity(flow.port.clock_identity),
                                 flow.port.port_number, flow.domain);
  if (flow.source == IpAddress{}) return port;
  return fmt::format("{} to {} ({})", format_address(flow.source), format_address(flow.destination),
                     port);
}

void require_single_flow(std::optional<Flow>& first, const Flow& flow, std::string_view type_name) {
  if (!first) first = flow;
  if (*first == flow) return;
  throw InputError(
      fmt::format("the capture has {} from {} and from {}; select one link with --filter, such as "
                  "\"host ADDRESS\"",
                  type_name, format_flow(*first), format_flow(flow)));
}

/// Matches the messages of one link as its client would, with the capture's times as its own.
class LinkAssembler {
 public:
  LinkAssembler() { matcher_.reserve_requests(kPendingRequestCount); }

  void add_message(const CapturedMessage& captured, Duration capture_time) {
    Message message;
    if (!decode_message(captured.payload, message)) return;
    const Flow flow{message.source_port, message.domain, captured.source, captured.destination};
    const Instant now{OscillatorTime{capture_time}, MonotonicTime{capture_time}};
    if (message.type == MessageType::kDelayReq) {
      require_single_flow(client_, flow, "Delay_Req");
      matcher_.add_request(now.monotonic, message.sequence_id);
      return add_samples(matcher_.add_transmit_time(message.sequence_id, now.oscillator));
    }
    if (message.type == MessageType::kSync) require_single_flow(parent_, flow, "Sync");
    if (!parent_ || parent_->port != flow.port || parent_->domain != flow.domain) return;
    const bool is_response =
        message.type == MessageType::kDelayResp && client_ && message.target_port == client_->port;
    if (is_response || message.reply) {
      if (!matcher_.find_unanswered_request(message.sequence_id)) return;
      add_samples(matcher_.add_reply(message, now.oscillator));
    } else if (flow == parent_ &&
               (message.type == MessageType::kSync || message.type == MessageType::kFollowUp)) {
      add_samples(matcher_.add_sync(now.monotonic, message, now.oscillator));
    }
  }

  [[nodiscard]] std::vector<RecordedExchange> pair_samples() {
    std::vector<Sample>& syncs = samples_[kDownstream];
    if (syncs.empty() || samples_[kUpstream].empty()) {
      throw InputError(fmt::format(
          "the capture has {} Sync with a transmit time and {} answered Delay_Req; replay needs "
          "both, as untruncated PTPv2 over Ethernet or UDP ports 319 and 320",
          syncs.size(), samples_[kUpstream].size()));
    }
    std::ranges::sort(syncs, {}, &Sample::local_time);
    std::vector<RecordedExchange> exchanges;
    for (const Sample& request : samples_[kUpstream]) {
      const OscillatorTime time = request.local_time;
      auto sync =
          std::ranges::lower_bound(syncs.begin(), syncs.end() - 1, time, {}, &Sample::local_time);
      if (sync != syncs.begin() && time - (sync - 1)->local_time < sync->local_time - time) --sync;
      exchanges.push_back({*sync, request});
    }
    return exchanges;
  }

 private:
  void add_samples(const SampleList& samples) {
    for (const Sample& sample : samples) samples_[sample.direction].push_back(sample);
  }

  ExchangeMatcher matcher_;
  std::optional<Flow> client_;
  std::optional<Flow> parent_;
  PerDirection<std::vector<Sample>> samples_;
};

Capture open_capture(const std::string& path, const std::string& filter) {
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  Capture capture(pcap_open_offline_with_tstamp_precision(path.c_str(), PCAP_TSTAMP_PRECISION_NANO,
                                                          error.data()),
                  &pcap_close);
  if (!capture) throw InputError(error.data());
  bpf_program program{};
  const bool is_applied =
      pcap_compile(capture.get(), &program, filter.c_str(), 1, PCAP_NETMASK_UNKNOWN) == 0 &&
      pcap_setfilter(capture.get(), &program) == 0;
  pcap_freecode(&program);
  if (!is_applied) throw InputError(fmt::format("--filter: {}", pcap_geterr(capture.get())));
  return capture;
}

LinkLayer get_link_layer(int link_type) {
  if (link_type == DLT_EN10MB) return {offsetof(ethhdr, h_proto), ETH_HLEN};
  if (link_type == DLT_LINUX_SLL) return {offsetof(sll_header, sll_protocol), SLL_HDR_LEN};
  if (link_type == DLT_LINUX_SLL2) return {offsetof(sll2_header, sll2_protocol), SLL2_HDR_LEN};
  throw InputError(fmt::format("the link type must be Ethernet or Linux cooked, got {}",
                               pcap_datalink_val_to_description_or_dlt(link_type)));
}

struct Frame {
  Duration time;
  std::vector<std::uint8_t> bytes;
};

std::vector<Frame> read_ptp_frames(const Capture& capture, LinkLayer link_layer) {
  std::vector<Frame> frames;
  pcap_pkthdr* header = nullptr;
  const std::uint8_t* bytes = nullptr;
  for (std::size_t frame_number = 1;; ++frame_number) {
    const int status = pcap_next_ex(capture.get(), &header, &bytes);
    if (status == PCAP_ERROR_BREAK) return frames;
    if (status != 1) {
      throw InputError(fmt::format("frame {}: {}", frame_number, pcap_geterr(capture.get())));
    }
    if (!find_ptp_message({bytes, header->caplen}, link_layer)) continue;
    if (header->ts.tv_sec < 0 || header->ts.tv_sec >= kMaxWireTime / 1s) {
      throw InputError(fmt::format("frame {}: the time must be 0 to {} s, got {}", frame_number,
                                   kMaxWireTime / 1s, header->ts.tv_sec));
    }
    // `tv_usec` holds nanoseconds at the precision that `open_capture` requests.
    const Duration time = header->ts.tv_sec * 1s + Duration{header->ts.tv_usec};
    frames.push_back({time, {bytes, bytes + header->caplen}});
  }
}

std::vector<RecordedExchange> read_packets(const Capture& capture) {
  const LinkLayer link_layer = get_link_layer(pcap_datalink(capture.get()));
  std::vector<Frame> frames = read_ptp_frames(capture, link_layer);
  // A capture of several interfaces holds each one's frames in batches.
  std::ranges::stable_sort(frames, {}, &Frame::time);
  LinkAssembler assembler;
  for (const Frame& frame : frames) {
    for (CapturedMessage message = find_ptp_message(frame.bytes, link_layer).value();
         !message.payload.empty(); message.skip_message()) {
      assembler.add_message(message, frame.time);
    }
  }
  return assembler.pair_samples();
}

}  // namespace

std::vector<RecordedExchange> read_capture(const std::string& path, const std::string& filter) {
  reject_special_file(path);
  try {
    return read_packets(open_capture(path, filter));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path, error.what()));
  }
}

}  // namespace synctree::lab
