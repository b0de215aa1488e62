// Compresses the bundles that cross between hosts. See journal/nation-live.md.
#pragma once

#include <zstd.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

namespace synctree::lab {

/// The limit on a bundle between hosts, before compression.
inline constexpr std::size_t kMaxCrossingBundleSize = 64'000;

/// Each block is independent, so the loss of one affects no other.
class BundleCodec {
 public:
  using BlockHandler = std::function<void(std::span<const std::uint8_t>)>;

  /// Splits `bundle` between its packets, and passes each compressed part to `handle`, in order.
  /// Only the block of a single packet can exceed `max_block_size`.
  void compress_bundle(std::span<const std::uint8_t> bundle, std::size_t max_block_size,
                       const BlockHandler& handle);
  /// Returns nothing if `block` is malformed or expands beyond `kMaxCrossingBundleSize`. The result
  /// is valid until the next call of either method.
  [[nodiscard]] std::optional<std::span<const std::uint8_t>> decompress_block(
      std::span<const std::uint8_t> block);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_{ZSTD_createCCtx(),
                                                                   ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor_{ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx};
  std::vector<std::uint8_t> buffer_ =
      std::vector<std::uint8_t>(ZSTD_compressBound(kMaxCrossingBundleSize));
};

}  // namespace synctree::lab
