#include "linux/udp/steering_program.hpp"

#include <boost/endian/conversion.hpp>

#include "linux/udp/socket_address.hpp"

namespace synctree {
namespace {

using Program = std::vector<sock_filter>;

constexpr auto kIpHeaderOffset = static_cast<std::uint32_t>(SKF_NET_OFF);
// 2^32 divided by the golden ratio, which distributes consecutive addresses almost evenly.
constexpr std::uint32_t kHashMultiplier = 0x9E3779B1;
constexpr sock_filter kSelectNode = BPF_STMT(BPF_RET | BPF_K, 0);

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

}  // namespace synctree
