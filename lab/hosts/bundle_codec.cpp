#include "lab/hosts/bundle_codec.hpp"

#include <stdexcept>
#include <string>

#include "lab/shared_state/bundle.hpp"

namespace synctree::lab {
namespace {

constexpr int kCompressionLevel = 1;
/// A smaller part compresses less, so the next attempt aims at this share of the block's limit.
constexpr double kTargetFillRatio = 0.7;

/// Returns the size of the most leading packets that fit `max_size`, and at least of the first.
std::size_t measure_leading_packets(std::span<const std::uint8_t> bundle, std::size_t max_size) {
  std::size_t size = 0;
  while (const auto packet = take_packet(bundle)) {
    if (size > 0 && size + packet->bytes.size() > max_size) break;
    size += packet->bytes.size();
  }
  return size;
}

}  // namespace

void BundleCodec::compress_bundle(std::span<const std::uint8_t> bundle, std::size_t max_block_size,
                                  const BlockHandler& handle) {
  std::size_t max_part_size = kMaxCrossingBundleSize;
  while (const std::size_t part_size = measure_leading_packets(bundle, max_part_size)) {
    const std::size_t block_size =
        ZSTD_compressCCtx(compressor_.get(), buffer_.data(), buffer_.size(), bundle.data(),
                          part_size, kCompressionLevel);
    if (ZSTD_isError(block_size) != 0) {
      throw std::runtime_error(std::string("ZSTD_compressCCtx: ") + ZSTD_getErrorName(block_size));
    }
    if (block_size > max_block_size && part_size > measure_leading_packets(bundle, 0)) {
      max_part_size =
          static_cast<std::size_t>(kTargetFillRatio * part_size * max_block_size / block_size);
      continue;
    }
    handle(std::span(buffer_).first(block_size));
    bundle = bundle.subspan(part_size);
  }
}

std::optional<std::span<const std::uint8_t>> BundleCodec::decompress_block(
    std::span<const std::uint8_t> block) {
  // This call uses the output as its window, so no header can make it allocate one.
  const std::size_t size = ZSTD_decompressDCtx(decompressor_.get(), buffer_.data(),
                                               kMaxCrossingBundleSize, block.data(), block.size());
  if (ZSTD_isError(size) != 0) return std::nullopt;
  return std::span(buffer_).first(size);
}

}  // namespace synctree::lab
