// Fuzzes the lab's bundles between hosts: the input as a received block, and as a bundle to send.
#include <algorithm>
#include <cstdlib>

#include "lab/hosts/bundle_codec.hpp"
#include "lab/shared_state/bundle.hpp"

namespace synctree::lab {
namespace {

/// Each packet of `bundle` must arrive unchanged and in order.
void check_round_trip(std::span<const std::uint8_t> bundle, std::size_t max_block_size) {
  static BundleCodec sender;
  static BundleCodec receiver;
  sender.compress_bundle(bundle, max_block_size, [&](auto block) {
    auto part = receiver.decompress_block(block);
    if (!part) std::abort();
    while (const auto packet = take_packet(*part)) {
      const auto expected = take_packet(bundle);
      if (!expected || !std::ranges::equal(packet->bytes, expected->bytes)) std::abort();
    }
  });
  if (take_packet(bundle)) std::abort();
}

void check_block(std::span<const std::uint8_t> input) {
  static BundleCodec codec;
  // The library has no coverage feedback, so the fuzzer would rarely find a frame's magic number.
  std::vector<std::uint8_t> block{0x28, 0xB5, 0x2F, 0xFD};
  block.insert(block.end(), input.begin(), input.end());
  const auto bundle = codec.decompress_block(block);
  if (!bundle) return;
  if (bundle->size() > kMaxCrossingBundleSize) std::abort();
  check_round_trip(*bundle, input.size());
}

}  // namespace
}  // namespace synctree::lab

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  synctree::lab::check_round_trip({data, size}, size / 4);
  synctree::lab::check_block({data, size});
  return 0;
}
