#include "lab/hosts/bundle_codec.hpp"

#include <gmock/gmock.h>

#include <random>

#include "lab/model/byte_archive.hpp"
#include "lab/shared_state/bundle.hpp"

namespace synctree::lab {
namespace {

using Bytes = std::vector<std::uint8_t>;
using testing::Each;
using testing::Le;
using testing::SizeIs;

/// Each payload has `random_size` random bytes, and then zeros.
Bytes make_bundle(std::uint32_t packet_count, std::uint32_t payload_size, std::size_t random_size) {
  std::mt19937 generator(packet_count);
  Bytes bundle;
  for (NodeIndex node = 0; node < packet_count; ++node) {
    std::ranges::copy(
        serialize_values(PacketHeader{.source_node = node, .payload_size = payload_size}),
        std::back_inserter(bundle));
    std::generate_n(std::back_inserter(bundle), random_size, std::ref(generator));
    bundle.resize(bundle.size() + payload_size - random_size);
  }
  return bundle;
}

/// Also checks that each block by itself gives whole packets, and that all give `bundle`.
std::vector<Bytes> compress_and_verify(const Bytes& bundle, std::size_t max_block_size) {
  std::vector<Bytes> blocks;
  BundleCodec().compress_bundle(
      bundle, max_block_size, [&](auto block) { blocks.emplace_back(block.begin(), block.end()); });
  Bytes packets;
  for (const Bytes& block : blocks) {
    BundleCodec codec;
    auto part = codec.decompress_block(block).value();
    while (const auto packet = take_packet(part)) {
      std::ranges::copy(packet->bytes, std::back_inserter(packets));
    }
  }
  EXPECT_EQ(packets, bundle);
  return blocks;
}

TEST(BundleCodec, PaddedPacketsShareOneSmallBlock) {
  EXPECT_THAT(compress_and_verify(make_bundle(12, 368, 40), 1400), SizeIs(1));
}

TEST(BundleCodec, BlocksFitTheLimitWhateverTheContent) {
  for (const std::size_t random_size : {0, 40, 368}) {
    for (const std::size_t max_block_size : {500, 1400, 16'000}) {
      EXPECT_THAT(compress_and_verify(make_bundle(1000, 368, random_size), max_block_size),
                  Each(SizeIs(Le(max_block_size))));
    }
  }
}

TEST(BundleCodec, PacketOverTheLimitGetsItsOwnBlock) {
  EXPECT_THAT(compress_and_verify(make_bundle(3, kMaxPayloadSize, kMaxPayloadSize), 1400),
              SizeIs(3));
}

TEST(BundleCodec, EmptyBundleHasNoBlock) { EXPECT_THAT(compress_and_verify({}, 1400), SizeIs(0)); }

TEST(BundleCodec, RefusesTruncatedAndOversizedBlocks) {
  BundleCodec codec;
  const Bytes valid_block = compress_and_verify(make_bundle(5, 368, 40), 1400).at(0);
  for (std::size_t size = 1; size < valid_block.size(); ++size) {
    EXPECT_FALSE(codec.decompress_block(std::span(valid_block).first(size))) << size;
  }
  const Bytes zeros(kMaxCrossingBundleSize + 1);
  Bytes oversized_block(100);
  oversized_block.resize(
      ZSTD_compress(oversized_block.data(), oversized_block.size(), zeros.data(), zeros.size(), 1));
  EXPECT_FALSE(codec.decompress_block(oversized_block));
  EXPECT_TRUE(codec.decompress_block(valid_block));
}

}  // namespace
}  // namespace synctree::lab
