#include "lab/device/socket_filter.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <optional>

namespace synctree::lab {
namespace {

constexpr auto kAncillaryOffset = static_cast<std::uint32_t>(SKF_AD_OFF);

bool is_supported_instruction(const sock_filter& instruction) {
  const unsigned code = instruction.code;
  if (BPF_CLASS(code) == BPF_LD) return BPF_MODE(code) == BPF_ABS;
  if (BPF_CLASS(code) == BPF_JMP) return BPF_SRC(code) == BPF_K && BPF_OP(code) <= BPF_JSET;
  return code == (BPF_ALU | BPF_AND) || code == BPF_RET;
}

/// Returns nothing for a load beyond `packet`. No frame has a VLAN tag or a mark.
std::optional<std::uint32_t> load_value(const sock_filter& load,
                                        std::span<const std::uint8_t> packet,
                                        const sockaddr_ll& source) {
  if (load.k == kAncillaryOffset + SKF_AD_PKTTYPE) return source.sll_pkttype;
  if (load.k == kAncillaryOffset + SKF_AD_IFINDEX) return source.sll_ifindex;
  if (load.k == kAncillaryOffset + SKF_AD_PROTOCOL) return ntohs(source.sll_protocol);
  if (load.k >= kAncillaryOffset) return 0;
  const std::size_t size = 4U >> (BPF_SIZE(load.code) / BPF_H);
  if (load.k + size > packet.size()) return std::nullopt;
  std::uint32_t value = 0;
  for (const std::uint8_t byte : packet.subspan(load.k, size)) value = value << 8U | byte;
  return value;
}

std::uint32_t compute_jump(const sock_filter& jump, std::uint32_t accumulator) {
  switch (BPF_OP(jump.code)) {
    case BPF_JEQ:
      return accumulator == jump.k ? jump.jt : jump.jf;
    case BPF_JGT:
      return accumulator > jump.k ? jump.jt : jump.jf;
    case BPF_JGE:
      return accumulator >= jump.k ? jump.jt : jump.jf;
    case BPF_JSET:
      return (accumulator & jump.k) != 0 ? jump.jt : jump.jf;
    default:
      return jump.k;
  }
}

}  // namespace

bool is_supported_filter(std::span<const sock_filter> program) {
  return std::ranges::all_of(program, is_supported_instruction);
}

bool passes_filter(std::span<const sock_filter> program, std::span<const std::uint8_t> packet,
                   const sockaddr_ll& source) {
  std::uint32_t accumulator = 0;
  for (std::size_t index = 0; index < program.size(); ++index) {
    const sock_filter& instruction = program[index];
    if (instruction.code == BPF_RET) return instruction.k != 0;
    if (BPF_CLASS(instruction.code) == BPF_JMP) {
      index += compute_jump(instruction, accumulator);
    } else if (BPF_CLASS(instruction.code) == BPF_ALU) {
      accumulator &= instruction.k;
    } else if (const auto value = load_value(instruction, packet, source)) {
      accumulator = *value;
    } else {
      return false;
    }
  }
  return program.empty();
}

}  // namespace synctree::lab
