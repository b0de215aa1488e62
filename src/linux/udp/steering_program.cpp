#include "linux/udp/steering_program.hpp"

#include <linux/if_packet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <boost/endian/conversion.hpp>

#include "linux/udp/socket_address.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {
namespace {

using Program = std::vector<sock_filter>;

constexpr auto kIpHeaderOffset = static_cast<std::uint32_t>(SKF_NET_OFF);
// 2^32 divided by the golden ratio, which distributes consecutive addresses almost evenly.
constexpr std::uint32_t kHashMultiplier = 0x9E3779B1;
constexpr sock_filter kSelectNode = BPF_STMT(BPF_RET | BPF_K, 0);
constexpr sock_filter kDropPacket = BPF_STMT(BPF_RET | BPF_K, 0);
constexpr sock_filter kPassPacket = BPF_STMT(BPF_RET | BPF_K, UINT32_MAX);

/// The position of the source address in an IP header.
struct SourceField {
  sa_family_t family;
  std::uint32_t offset;
  std::uint32_t word_count;

  [[nodiscard]] sock_filter load_word(std::uint32_t index) const {
    return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIpHeaderOffset + offset + 4 * index);
  }
};

void append_parent_match(Program& program, const SourceField& field, const IpAddress& address) {
  const auto bytes = std::span(address).last(std::size_t{4} * field.word_count);
  for (std::uint32_t index = 0; index < field.word_count; ++index) {
    const std::uint32_t word = boost::endian::load_big_u32(&bytes[std::size_t{4} * index]);
    const auto mismatch_jump = static_cast<std::uint8_t>(2 * (field.word_count - index) - 1);
    program.insert(program.end(), {field.load_word(index),
                                   BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, word, 0, mismatch_jump)});
  }
  program.push_back(kSelectNode);
}

Program build_family_program(const SourceField& field, std::uint32_t worker_count,
                             std::span<const IpAddress> parent_addresses) {
  Program program;
  for (const IpAddress& address : parent_addresses) {
    if (get_address_family(address) == field.family) append_parent_match(program, field, address);
  }
  program.push_back(BPF_STMT(BPF_LDX | BPF_IMM, 0));
  for (std::uint32_t index = 0; index < field.word_count; ++index) {
    program.insert(program.end(), {field.load_word(index), BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
                                   BPF_STMT(BPF_MISC | BPF_TAX, 0)});
  }
  // Only the sum is multiplied: the multiplier's powers distribute consecutive values unevenly.
  program.push_back(BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kHashMultiplier));
  // The index is the upper 16 bits of the hash, scaled to [0, worker_count).
  program.insert(
      program.end(),
      {BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16), BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, worker_count),
       BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16), BPF_STMT(BPF_RET | BPF_A, 0)});
  return program;
}

/// The program goes on if the field of `size` at `offset` has `value` in the bits of `mask`.
void append_field_match(Program& program, sock_filter mismatch_action, std::uint16_t size,
                        std::uint32_t offset, std::uint32_t value,
                        std::uint32_t mask = UINT32_MAX) {
  program.push_back(BPF_STMT(BPF_LD | size | BPF_ABS, offset));
  if (mask != UINT32_MAX) program.push_back(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, mask));
  program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 1, 0));
  program.push_back(mismatch_action);
}

/// The program goes on for a Delay_Req to `endpoint` that a ring can take.
Program build_request_match(const Endpoint& endpoint, sock_filter mismatch_action) {
  Program program;
  const auto require = [&](std::uint16_t size, std::uint32_t offset, auto... values) {
    append_field_match(program, mismatch_action, size, kIpHeaderOffset + offset, values...);
  };
  const bool is_ipv4 = get_address_family(endpoint.address) == AF_INET;
  if (is_ipv4) {
    require(BPF_B, 0, IPVERSION << 4U | sizeof(iphdr) / 4);
    require(BPF_H, offsetof(iphdr, frag_off), 0, IP_MF | IP_OFFMASK);
  }
  require(BPF_B, is_ipv4 ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt), IPPROTO_UDP);
  const std::uint32_t udp_offset = is_ipv4 ? sizeof(iphdr) : sizeof(ip6_hdr);
  // Both IP headers end with the destination address.
  for (std::uint32_t size = is_ipv4 ? sizeof(in_addr) : sizeof(in6_addr); size > 0; size -= 4) {
    require(BPF_W, udp_offset - size,
            boost::endian::load_big_u32(std::span(endpoint.address).last(size).data()));
  }
  require(BPF_H, udp_offset + offsetof(udphdr, dest), endpoint.event_port);
  require(BPF_B, udp_offset + sizeof(udphdr), static_cast<std::uint32_t>(MessageType::kDelayReq),
          0x0F);
  const std::uint32_t size_offset = kIpHeaderOffset + udp_offset + offsetof(udphdr, len);
  program.insert(program.end(),
                 {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, size_offset),
                  BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, sizeof(udphdr) + kMaxRawRequestSize, 0, 1),
                  mismatch_action});
  // Leaves one sequenceId in `kFilteredRequestPeriod` to the UDP socket, and so to the firewall.
  constexpr std::uint32_t kSequenceIdOffset = sizeof(udphdr) + 30;
  program.insert(
      program.end(),
      {BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kSequenceIdOffset + 2, 0, 4),
       BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kIpHeaderOffset + udp_offset + kSequenceIdOffset),
       BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, kFilteredRequestPeriod),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kFilteredRequestPeriod - 1, 0, 1), mismatch_action});
  return program;
}

}  // namespace

Program build_steering_program(std::uint32_t worker_count,
                               std::span<const IpAddress> parent_addresses) {
  const Program ipv4 = build_family_program({AF_INET, 12, 1}, worker_count, parent_addresses);
  const Program ipv6 = build_family_program({AF_INET6, 8, 4}, worker_count, parent_addresses);
  Program program{
      // The high nibble of the IP header is its version.
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIpHeaderOffset),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 4, 1, 0),
      BPF_STMT(BPF_JMP | BPF_JA, static_cast<std::uint32_t>(ipv4.size())),
  };
  program.insert(program.end(), ipv4.begin(), ipv4.end());
  program.insert(program.end(), ipv6.begin(), ipv6.end());
  return program;
}

Program build_ring_filter(const Endpoint& endpoint, std::uint32_t interface_index,
                          std::span<const sock_filter> steering_program,
                          std::uint32_t worker_index) {
  Program program = build_request_match(endpoint, kDropPacket);
  // The socket also sees the frames of its interface's VLANs, and those for other hosts.
  append_field_match(program, kDropPacket, BPF_W, SKF_AD_OFF + SKF_AD_IFINDEX, interface_index);
  append_field_match(program, kDropPacket, BPF_W, SKF_AD_OFF + SKF_AD_PKTTYPE, PACKET_HOST);
  const std::size_t end_index = program.size() + steering_program.size();
  for (sock_filter instruction : steering_program) {
    if (instruction.code == (BPF_RET | BPF_K)) {
      instruction = instruction.k == worker_index ? kPassPacket : kDropPacket;
    } else if (instruction.code == (BPF_RET | BPF_A)) {
      instruction =
          BPF_STMT(BPF_JMP | BPF_JA, static_cast<std::uint32_t>(end_index - program.size() - 1));
    }
    program.push_back(instruction);
  }
  program.insert(program.end(), {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, worker_index, 0, 1),
                                 kPassPacket, kDropPacket});
  return program;
}

Program build_udp_filter(const Endpoint& endpoint) {
  Program program = build_request_match(endpoint, kPassPacket);
  program.push_back(kDropPacket);
  return program;
}

}  // namespace synctree
